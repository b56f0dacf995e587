#include "roles/manager/menus/menu_controller.h"

#include <utility>

#include "base/log.h"
#include "ledger/released_checkpoint.h"
#include "ledger/selection_version.h"

namespace talvik {
namespace {

// Filters drop out of the sums without a message, when they fall silent.
constexpr Duration kUpdateInterval = 1s;
// A draining run waits this long for a filter that can run its selection.
constexpr Duration kUnrunnableTimeout = 10s;

}  // namespace

MenuController::MenuController(const ManagerSettings& settings, const LedgerState& ledger,
                               FilterTable& filters, Transport& transport, uint64_t epoch, Time now)
    : settings_(settings),
      seed_hash_(settings.menu.compute_settings_hash()),
      members_(settings.members),
      ledger_(ledger),
      filters_(filters),
      monitor_(members_, filters, transport),
      epoch_(epoch),
      start_time_(now),
      update_time_(now) {
  update(now);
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

void MenuController::update(Time now) {
  read_ledger();
  if (!std::exchange(is_stale_, false) && now < update_time_ + kUpdateInterval) return;
  update_time_ = now;
  if (has_recorded_menu()) {
    add_dependency_checksums(now);
    next_run_ = {latest_menu_, monitor_.summarize_selection(next_selection_.compute_id(),
                                                            next_selection_.description_id, now)};
  } else {
    next_run_ = prepare_request(settings_.menu, seed_hash_, now);
    next_selection_ = {settings_.menu.code,  seed_hash_, next_run_.farm.description_id,
                       settings_.menu.files, false,      settings_.menu.library_target};
  }
  if (candidate_request_)
    candidate_ = prepare_request(*candidate_request_, candidate_generation_, now);
  update_selections(now);
  for (size_t filter = 0; filter < filters_.get_size(); ++filter) update_exclusion(filter);
}

MenuOrigin MenuController::get_next_origin() const {
  if (!has_recorded_menu()) return {false, seed_hash_};
  MenuOrigin origin = ledger_.menus.origin;
  if (is_released_origin(origin, latest_menu_.code.library, settings_.selection_table))
    origin.settings_hash = get_file_hash();
  return origin;
}

// Ledger version 5 has only build ids. The next run takes the checksums of those builds.
void MenuController::add_dependency_checksums(Time now) {
  if (latest_menu_.version != remove_dependency_checksums(latest_menu_.version)) return;
  const uint64_t id = next_selection_.compute_id();
  const auto farm = monitor_.summarize_selection(id, std::nullopt, now);
  if (farm.description_id == next_selection_.description_id) return;
  const SelectionDescription* description = monitor_.fetch_description(id, farm, now);
  if (description == nullptr ||
      remove_dependency_checksums(description->version) != latest_menu_.version)
    return;
  latest_menu_.version = description->version;
  next_selection_.description_id = describe_selection(latest_menu_).compute_id();
}

void MenuController::read_ledger() {
  const std::pair revision(ledger_.menus.revision, ledger_.state);
  if (std::exchange(revision_, revision) == revision) return;
  latest_menu_ = ledger_.menus.get_latest_menu();
  next_selection_ = {latest_menu_.code,
                     ledger_.latest_menu_generation,
                     describe_selection(latest_menu_).compute_id(),
                     list_selection_files(latest_menu_.version),
                     false,
                     latest_menu_.library_target};
  const Menu& run_menu = ledger_.menus.run_menu.menu;
  run_selection_ = {run_menu.code.compute_id(ledger_.run_menu_generation),
                    describe_selection(run_menu).compute_id()};
  is_stale_ = true;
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
  SelectionRequest request{.epoch = epoch_, .retained_id = next_selection_.compute_id()};
  if (has_run_menu()) {
    const Menu& menu = ledger_.menus.run_menu.menu;
    request.selections.push_back({menu.code, ledger_.run_menu_generation,
                                  run_selection_.description_id, list_selection_files(menu.version),
                                  false, menu.library_target});
    const auto farm = monitor_.summarize_selection(run_selection_.selection_id,
                                                   run_selection_.description_id, now);
    if (ledger_.state != RunState::kDraining || farm.failed_count == 0 ||
        farm.ready_filters.size() + farm.preparing_count > 0) {
      unrunnable_time_.reset();
    } else if (!unrunnable_time_) {
      unrunnable_time_ = now;
    }
  }
  // After a restart with an edit, the filters need no memory for the selection that it replaces.
  if (!candidate_request_ || !has_unapplied_edit()) request.selections.push_back(next_selection_);
  if (candidate_request_) {
    request.selections.push_back({candidate_request_->code, candidate_generation_, 0,
                                  candidate_request_->files, true,
                                  candidate_request_->library_target});
  }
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
  const Menu unresolved{next_selection_.code};
  const Menu& next_menu = next_run_.menu ? *next_run_.menu : unresolved;
  const Menu& menu = has_run_menu() ? run_menu : next_menu;
  const auto format_sha256 = [](const SelectionCode& code) {
    return code.library.empty() ? "" : format_digest(code.digest);
  };
  status.menu = {.name = menu.name,
                 .version = parse_selection_version(menu.version).plugin_version,
                 .library = menu.code.library,
                 .sha256 = format_sha256(menu.code),
                 .is_configured = get_next_origin().is_configured,
                 .next_run_error = next_run_.describe_failure(),
                 .is_next_run_prepared = next_run_.menu && next_run_.farm.ready_filters.size() >=
                                                               next_run_.farm.preparing_count,
                 .ignores_cluster_file = has_unapplied_edit(),
                 .is_recorded = has_recorded_menu(),
                 .selection_hash = format_selection_hash(get_file_hash()),
                 .next_library = next_menu.code.library,
                 .next_sha256 = format_sha256(next_menu.code),
                 .next_files = parse_selection_version(next_menu.version).dependencies};
  // An earlier release has recorded the target of a symbolic link.
  if (!status.menu.is_configured && !status.menu.ignores_cluster_file)
    status.menu.next_library = settings_.selection_table.library;
  if (has_recorded_menu() && !status.menu.next_run_error.empty())
    status.menu.next_run_error += "; `talvik ctl apply` takes the files as they are now";
  std::erase_if(status.menu.next_files, [](auto& name) { return !name.starts_with('/'); });
  for (size_t path = 0; path < run_menu.paths.size(); ++path) {
    const PathCount count = path < menus.counts.size() ? menus.counts[path] : PathCount{};
    status.paths.push_back(
        {run_menu.paths[path].name, run_menu.paths[path].prescale, count.fired, count.kept});
  }
  const uint64_t selection_id =
      has_run_menu() ? run_selection_.selection_id : next_selection_.compute_id();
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
    report.has_other_settings = reported->settings_hash != get_file_hash();
  }
}

}  // namespace talvik
