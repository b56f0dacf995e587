#include "roles/manager/menus/menu_controller.h"

#include <filesystem>
#include <utility>

#include "base/log.h"
#include "ledger/selection_version.h"

namespace talvik {
namespace {

// Filters drop out of the sums without a message, when they fall silent.
constexpr Duration kUpdateInterval = 1s;
// A draining run waits this long for a filter that can run its selection.
constexpr Duration kUnrunnableTimeout = 10s;

}  // namespace

MenuController::MenuController(const MenuRequest& file_menu, const Membership& members,
                               const LedgerState& ledger, FilterPool& filters, Transport& transport,
                               const LogHead& head, Time now)
    : file_menu_(file_menu),
      file_settings_hash_(file_menu.compute_settings_hash()),
      file_generation_(file_settings_hash_ ^ compute_crc64(view_text(file_menu.code.library))),
      file_id_(file_menu.code.compute_id(file_settings_hash_)),
      members_(members),
      ledger_(ledger),
      filters_(filters),
      monitor_(members, filters, transport),
      epoch_(head.epoch),
      manager_{Role::kManager, head.manager},
      start_time_(now),
      update_time_(now) {
  update(std::nullopt, now);
}

void MenuController::handle_status(uint16_t filter, SelectionStatus status) {
  if (filter >= filters_.get_size()) return;
  monitor_.handle_status(filter, std::move(status));
  update_exclusion(filter);
  is_stale_ = true;
}

bool MenuController::handle_description(SelectionDescription description) {
  is_stale_ = true;
  return monitor_.handle_description(std::move(description));
}

void MenuController::handle_disconnect(uint16_t filter) {
  monitor_.handle_disconnect(filter);
  is_stale_ = true;
}

void MenuController::update(std::optional<uint32_t> next_luminosity_block, Time now) {
  next_luminosity_block_ = next_luminosity_block;
  read_ledger();
  if (!std::exchange(is_stale_, false) && now < update_time_ + kUpdateInterval) return;
  update_time_ = now;
  uses_file_ = latest_menu_.paths.empty() || (is_file_newer() && has_file_majority());
  can_extend_baselines_ = !uses_file_ && !ledger_.settings_baselines.empty() &&
                          create_edit_detector().can_extend_baselines();
  next_run_ = uses_file_ ? prepare_file_menu(now) : prepare_latest_menu(now);
  if (candidate_request_)
    candidate_ = prepare_request(*candidate_request_, candidate_generation_, now);
  update_selections(now);
  for (size_t filter = 0; filter < filters_.get_size(); ++filter) update_exclusion(filter);
}

void MenuController::read_ledger() {
  const std::pair revision(ledger_.menus.revision, ledger_.state);
  if (std::exchange(revision_, revision) == revision) return;
  latest_menu_ = ledger_.menus.get_latest_menu();
  latest_description_id_ = describe_selection(latest_menu_).compute_id();
  const Menu& run_menu = ledger_.menus.run_menu.menu;
  run_selection_ = {run_menu.code.compute_id(ledger_.run_menu_generation),
                    describe_selection(run_menu).compute_id()};
  is_stale_ = true;
}

EditDetector MenuController::create_edit_detector() const {
  std::vector<NodeSettings> baselines = ledger_.settings_baselines;
  const MenuOrigin& origin = ledger_.menus.origin;
  // A file's menu from before ledger version 5 shows the settings, but not whose they were.
  if (baselines.empty() && !latest_menu_.paths.empty() && !origin.is_configured) {
    baselines = {
        {kTriggerId, origin.settings_hash ^ compute_crc64(view_text(latest_menu_.code.library))}};
  }
  return create_edit_detector(std::move(baselines));
}

EditDetector MenuController::create_edit_detector(std::vector<NodeSettings> baselines) const {
  std::erase_if(baselines, [this](NodeSettings entry) { return members_.is_retired(entry.node); });
  return {baselines, {manager_, file_generation_}, monitor_.list_settings(), filters_.get_size()};
}

bool MenuController::is_file_newer() const {
  if (!ledger_.menus.origin.is_configured) {
    if (has_other_settings() || latest_menu_.code.digest != file_menu_.code.digest) return true;
  } else if (ledger_.settings_baselines.empty()) {  // From before ledger version 5.
    return has_other_settings();
  }
  return create_edit_detector().is_edited(has_other_settings());
}

bool MenuController::has_file_majority() const {
  return monitor_.has_majority(file_settings_hash_, file_menu_.code.compute_id(), update_time_);
}

// Before ledger version 5, a configured menu did not record the directory of the file's library. So
// a `configure` to another release and a later edit of the file to one leave the same state.
bool MenuController::has_ambiguous_release() const {
  const std::filesystem::path configured = latest_menu_.code.library;
  const std::filesystem::path from_file = file_menu_.code.library;
  return ledger_.menus.origin.is_configured && ledger_.settings_baselines.empty() &&
         !has_other_settings() && configured != from_file &&
         configured.filename() == from_file.filename();
}

// The menu takes the version and the dependencies that most filters have, so a library or a
// calibration can be upgraded between runs.
MenuController::Preparation MenuController::prepare_latest_menu(Time now) {
  if (has_ambiguous_release()) {
    return {.path_error =
                fmt::format("an earlier build did not record whether the configured library={} or "
                            "selection.plugin={} came last; choose one with `talvik ctl configure`",
                            latest_menu_.code.library, file_menu_.code.library)};
  }
  const uint64_t selection_id = latest_menu_.code.compute_id(ledger_.latest_menu_generation);
  Preparation unchanged{latest_menu_,
                        monitor_.summarize_selection(selection_id, latest_description_id_, now)};
  if (unchanged.describe_failure().empty()) return unchanged;
  Preparation changed{.farm = monitor_.summarize_selection(selection_id, std::nullopt, now)};
  if (!changed.describe_failure().empty()) return unchanged;
  const SelectionDescription* description =
      monitor_.fetch_description(selection_id, changed.farm, now);
  if (description == nullptr) return changed;
  if (description->path_names != describe_selection(latest_menu_).path_names) return unchanged;
  changed.menu.emplace(latest_menu_).version = description->version;
  return changed;
}

MenuController::Preparation MenuController::prepare_request(const MenuRequest& request,
                                                            uint64_t generation, Time now) {
  const uint64_t selection_id = request.code.compute_id(generation);
  Preparation preparation{.farm = monitor_.summarize_selection(selection_id, std::nullopt, now)};
  const SelectionDescription* description =
      monitor_.fetch_description(selection_id, preparation.farm, now);
  try {
    if (description != nullptr) preparation.menu = resolve_menu(request, *description);
  } catch (const InputError& error) {
    preparation.path_error = fmt::format("selection.path: {}", error.what());
  }
  return preparation;
}

std::string MenuController::Preparation::describe_failure() const {
  const size_t other_count = farm.ready_filters.size() + farm.preparing_count;
  if (farm.failed_count <= other_count) return path_error;
  return fmt::format("{} of {} filters cannot run the selection; {}", farm.failed_count,
                     farm.failed_count + other_count, farm.error);
}

void MenuController::update_selections(Time now) {
  SelectionRequest request{
      .epoch = epoch_, .retained_id = latest_menu_.code.compute_id(ledger_.latest_menu_generation)};
  const auto add_selection = [&](const SelectionCode& code, uint64_t generation,
                                 uint64_t description_id) {
    // Menus before ledger version 5 have the generation 0.
    const bool is_from_file = generation == file_generation_ ||
                              (generation == 0 && code.library == file_menu_.code.library);
    request.selections.push_back({code, is_from_file, generation, description_id});
  };
  if (has_run_menu()) {
    add_selection(ledger_.menus.run_menu.menu.code, ledger_.run_menu_generation,
                  run_selection_.description_id);
    const auto farm = monitor_.summarize_selection(run_selection_.selection_id,
                                                   run_selection_.description_id, now);
    if (ledger_.state != RunState::kDraining || farm.failed_count == 0 ||
        farm.ready_filters.size() + farm.preparing_count > 0) {
      unrunnable_time_.reset();
    } else if (!unrunnable_time_) {
      unrunnable_time_ = now;
    }
  }
  add_selection(uses_file_ ? file_menu_.code : latest_menu_.code, get_next_generation(),
                next_run_.farm.description_id);
  if (candidate_request_) add_selection(candidate_request_->code, candidate_generation_, 0);
  // A run that a release without menus began has no selection that is known to be its own.
  request.stores_unselected = has_run_menu()
                                  ? now >= unrunnable_time_.value_or(now) + kUnrunnableTimeout
                                  : ledger_.is_run_open();
  if (!std::exchange(stores_unselected_, request.stores_unselected) && stores_unselected_) {
    spdlog::warn("no filter can run the selection of run={}; its last events get selection_error",
                 ledger_.run);
  }
  request.is_run_open = ledger_.is_run_open();
  monitor_.send_request(request);
}

void MenuController::update_exclusion(uint16_t filter) {
  const SelectionStatus* status = monitor_.find_status(filter);
  const bool is_excluded =
      status != nullptr && ledger_.is_run_open() && !stores_unselected_ &&
      !status->is_ready(run_selection_.selection_id, run_selection_.description_id);
  const auto set_excluded = [&](Exclusion reason, bool applies) {
    if (filters_.get_filter(filter).is_excluded(reason) != applies)
      filters_.set_excluded(filter, reason, applies);
  };
  set_excluded(Exclusion::kMenuMismatch, is_excluded);
  set_excluded(Exclusion::kRetired, members_.is_retired({Role::kFilter, filter}));
}

void MenuController::fill_cluster_status(ClusterStatus& status) const {
  const MenuState& menus = ledger_.menus;
  const Menu& run_menu = menus.run_menu.menu;
  const Menu unresolved{file_menu_.code};
  const Menu& menu = has_run_menu() ? run_menu : next_run_.menu ? *next_run_.menu : unresolved;
  status.menu = {.name = menu.name,
                 .version = parse_selection_version(menu.version).plugin_version,
                 .library = menu.code.library,
                 .sha256 = menu.code.library.empty() ? "" : format_digest(menu.code.digest),
                 .is_configured = get_next_origin().is_configured,
                 .next_run_error = next_run_.describe_failure(),
                 .is_next_run_prepared = next_run_.menu && next_run_.farm.ready_filters.size() >=
                                                               next_run_.farm.preparing_count,
                 .ignores_cluster_file = !uses_file_ && !has_file_majority() &&
                                         (has_other_settings() || is_file_newer())};
  for (size_t path = 0; path < run_menu.paths.size(); ++path) {
    const PathCount count = path < menus.counts.size() ? menus.counts[path] : PathCount{};
    status.paths.push_back(
        {run_menu.paths[path].name, run_menu.paths[path].prescale, count.fired, count.kept});
  }
  const uint64_t selection_id =
      menu.code.compute_id(has_run_menu() ? ledger_.run_menu_generation : get_next_generation());
  const uint64_t description_id =
      has_run_menu() ? run_selection_.description_id : next_run_.farm.description_id;
  for (size_t filter = 0; filter < status.filters.size(); ++filter) {
    const SelectionStatus* reported = monitor_.find_status(filter);
    if (reported == nullptr || !is_reporting(status.filters[filter])) continue;
    if (members_.is_retired({Role::kFilter, static_cast<uint16_t>(filter)})) continue;
    const SelectionState state = reported->get_state(selection_id);
    FilterReport& report = status.filters[filter];
    report.preparing = state.phase == SelectionState::kPreparing;
    report.menu_error = describe_mismatch(state, description_id);
    report.has_other_settings = reported->settings_hash != file_settings_hash_;
  }
}

}  // namespace talvik
