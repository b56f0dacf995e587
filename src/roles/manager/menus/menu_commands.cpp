// The part of the MenuController that carries out `start`, `configure` and `prescale`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "ledger/selection_version.h"
#include "roles/manager/menus/menu_controller.h"

namespace talvik {
namespace {

// Each one is part of every checkpoint until its luminosity block is decided.
constexpr size_t kMaxPendingChanges = 64;
constexpr const char* kStaleFileError =
    "this manager's [selection] differs from the last menu, and most filters are absent, so it may "
    "be a stale file; start the filters, or choose the menu with `talvik ctl configure`";

std::string add_selection_description(const std::string& plugins, const Menu& menu) {
  using nlohmann::json;
  json document = json::parse(plugins);
  const SelectionVersion version = parse_selection_version(menu.version);
  json& selection =
      document["selection"] = {{"name", menu.name}, {"version", version.plugin_version}};
  if (!version.dependencies.empty()) selection["dependencies"] = version.dependencies;
  if (!menu.code.library.empty()) selection["sha256"] = format_digest(menu.code.digest);
  for (const MenuPath& path : menu.paths) {
    selection["paths"].push_back(
        {{"name", path.name}, {"prescale", path.prescale}, {"streams", path.streams}});
  }
  return document.dump(-1, ' ', false, json::error_handler_t::replace);
}

/// Ignores those of `changes` that name no path of `menu`.
Menu change_prescales(Menu menu, std::span<const MenuPath> changes) {
  for (MenuPath& path : menu.paths) {
    const auto change = std::ranges::find(changes, path.name, &MenuPath::name);
    if (change != changes.end()) path.prescale = change->prescale;
  }
  return menu;
}

}  // namespace

bool MenuController::prepare_command(const Command& command) {
  if (command.kind == Command::kConfigure) return prepare_candidate(command);
  if (command.kind == Command::kPrescale && ledger_.is_run_open()) {
    // Only the filters' reports show whether an edit precedes the command.
    return next_luminosity_block_ && !is_stale_ && (has_cluster_majority() || has_filter_reports());
  }
  const bool needs_menu = command.kind == Command::kStart || command.kind == Command::kPrescale;
  return !needs_menu || ledger_.is_run_open() || !command.refusal_reason.empty() ||
         (!is_awaiting_menu(next_run_) && (has_filter_reports() || !may_have_stale_file()));
}

// Commands take turns, because files may have changed between two with the same menu.
bool MenuController::prepare_candidate(const Command& command) {
  // It might exceed the frame limit, so translate_configure refuses it before any filter gets it.
  if (check_menu_size(encode(command.menu).size())) return true;
  const uint64_t generation =
      combine_seeds(combine_seeds(epoch_, command.request_id), command.unix_time_ns);
  if (candidate_request_ && generation != candidate_generation_) {
    if (!is_candidate_prepared_) return false;
    clear_candidate();
  }
  if (!candidate_request_) {
    candidate_request_ = command.menu;
    candidate_generation_ = generation;
    is_stale_ = true;
  }
  is_candidate_prepared_ = !candidate_.describe_failure().empty() ||
                           (!is_stale_ && candidate_.farm.preparing_count == 0 &&
                            !is_awaiting_menu(candidate_) && has_filter_reports());
  return is_candidate_prepared_;
}

bool MenuController::has_filter_reports() const {
  return monitor_.count_filters() >= members_.count_filters_in_service() ||
         update_time_ >= start_time_ + kReportTimeout;
}

bool MenuController::is_awaiting_menu(const Preparation& preparation) const {
  if (preparation.menu || !preparation.path_error.empty()) return false;
  return preparation.farm.ready_filters.size() + preparation.farm.preparing_count > 0 ||
         update_time_ < start_time_ + kReportTimeout;
}

void MenuController::clear_candidate() {
  if (!candidate_request_) return;
  candidate_request_.reset();
  candidate_ = {};
  is_stale_ = true;
}

std::string MenuController::Preparation::describe_missing_menu() const {
  const std::string failure = describe_failure();
  return failure.empty() ? "no filter has loaded the selection" : failure;
}

bool MenuController::has_cluster_majority() const {
  return 2 * monitor_.count_equal_files(file_settings_hash_, file_menu_.code.compute_id()) >
         members_.count_filters_in_service();
}

// A host that has missed an edit looks like a new edit while the other filters restart.
bool MenuController::may_have_stale_file() const {
  return uses_file_ && !latest_menu_.paths.empty() && !has_cluster_majority() &&
         !create_edit_detector().has_changed_baselines();
}

MenuController::Records MenuController::change_next_prescales(
    std::span<const MenuPath> paths) const {
  return {MenuRecord{0, get_next_origin(), change_prescales(next_run_.menu.value(), paths)},
          create_next_generation(0)};
}

// `file_id_` omits the library's directory, in which hosts may differ.
bool MenuController::has_file_of_pending_edit() const {
  return ledger_.pending_edit.file_id == file_id_ &&
         !create_edit_detector(ledger_.pending_edit.baselines).is_edited(false);
}

// Returns the PendingEdit for this manager's file, which the caller knows not to be stale.
PendingEdit MenuController::create_pending_edit() const {
  const PendingEdit& edit = ledger_.pending_edit;
  if (has_file_of_pending_edit())
    return {file_id_, create_edit_detector(edit.baselines).extend_baselines(), edit.prescales};
  if (!uses_file_ || !ledger_.is_run_open()) return {};
  return {file_id_, create_next_generation(0).baselines};
}

MenuController::Preparation MenuController::prepare_file_menu(Time now) {
  Preparation preparation = prepare_request(file_menu_, file_generation_, now);
  if (!preparation.menu || !has_file_of_pending_edit()) return preparation;
  const std::vector<MenuPath>& run_paths = ledger_.menus.run_menu.menu.paths;
  std::vector<MenuPath> changes;
  for (const auto& [path, prescale] : ledger_.pending_edit.prescales) {
    if (path < run_paths.size()) changes.push_back({run_paths[path].name, prescale});
  }
  preparation.menu = change_prescales(std::move(*preparation.menu), changes);
  return preparation;
}

MenuOrigin MenuController::get_next_origin() const {
  return uses_file_ ? MenuOrigin{false, file_settings_hash_} : ledger_.menus.origin;
}

MenuGeneration MenuController::create_next_generation(RunNumber run) const {
  // A node that has changed since the pending edit must still count toward a further one.
  if (uses_file_ && has_file_of_pending_edit()) {
    return {run, file_generation_,
            create_edit_detector(ledger_.pending_edit.baselines).extend_baselines()};
  }
  const EditDetector detector = create_edit_detector();
  if (uses_file_ && detector.is_edited(has_other_settings()))
    return {run, file_generation_, detector.replace_baselines()};
  const bool keeps_baselines = !uses_file_ && !ledger_.settings_baselines.empty();
  return {run, get_next_generation(),
          keeps_baselines ? detector.extend_baselines() : detector.update_baselines()};
}

// No operator has asked for this record, so absent filters count against it: a stale host must not
// replace the menu while the others restart.
bool MenuController::collect_edit(Records& records) const {
  if (can_extend_baselines_ && !is_stale_ && create_edit_detector().can_extend_baselines()) {
    records.emplace_back(create_next_generation(0));
    return true;
  }
  if ((!uses_file_ && ledger_.pending_edit.file_id == 0) || is_stale_ ||
      latest_menu_.paths.empty() || !has_filter_reports() || !has_cluster_majority()) {
    return false;
  }
  if (uses_file_ && next_run_.menu && next_run_.describe_failure().empty()) {
    std::ranges::move(change_next_prescales({}), std::back_inserter(records));
    return true;
  }
  PendingEdit edit = create_pending_edit();
  if (encode(edit) == encode(ledger_.pending_edit)) return false;
  records.emplace_back(std::move(edit));
  return true;
}

MenuController::Translation MenuController::translate_start(RunStart start) const {
  if (!next_run_.menu) return next_run_.describe_missing_menu();
  if (may_have_stale_file()) return kStaleFileError;
  start.plugins = add_selection_description(start.plugins, *next_run_.menu);
  return Records{start, MenuRecord{start.run, get_next_origin(), *next_run_.menu},
                 create_next_generation(start.run)};
}

MenuController::Translation MenuController::translate_configure(const Command& command) const {
  if (const auto error = check_menu_size(encode(command.menu).size())) return *error;
  if (encode(command.menu) != encode(candidate_request_.value()))
    return "the filters were preparing another menu";
  if (!candidate_.menu || !candidate_.describe_failure().empty())
    return candidate_.describe_missing_menu();
  // The file that most filters have must not look like a later edit to another manager.
  return Records{
      MenuRecord{0, {true, monitor_.find_common_settings(file_settings_hash_)}, *candidate_.menu},
      MenuGeneration{0, candidate_generation_, create_edit_detector().update_baselines()}};
}

MenuController::Translation MenuController::translate_prescale(const Command& command) const {
  if (!ledger_.is_run_open() && !next_run_.menu) return next_run_.describe_missing_menu();
  if (!ledger_.is_run_open() && may_have_stale_file()) return kStaleFileError;
  const RunMenu menus = ledger_.is_run_open() ? ledger_.menus.run_menu : RunMenu{*next_run_.menu};
  PrescaleChange change{.run = ledger_.run};
  std::vector<MenuPath> paths;
  try {
    const SelectionDescription selection = describe_selection(menus.menu);
    paths = parse_prescales(command.argument, selection.path_names);
    for (const uint16_t index : find_paths(selection, paths)) {
      change.prescales.push_back({index, paths[change.prescales.size()].prescale});
    }
  } catch (const InputError& error) {
    return error.what();
  }
  if (!ledger_.is_run_open()) return change_next_prescales(paths);
  if (menus.changes.size() >= kMaxPendingChanges) {
    return fmt::format("{} changes wait for their luminosity block; one command can set many paths",
                       menus.changes.size());
  }
  change.luminosity_block =
      std::max(next_luminosity_block_.value(),
               menus.changes.empty() ? 0 : menus.changes.back().luminosity_block);
  Records records{change};
  // An edit during the run has replaced the menu that would inherit `change`, or is about to.
  if (ledger_.menus.next_menu && !ledger_.menus.origin.is_configured) {
    records.emplace_back(
        MenuRecord{0, ledger_.menus.origin, change_prescales(*ledger_.menus.next_menu, paths)});
    records.emplace_back(
        MenuGeneration{0, ledger_.latest_menu_generation, ledger_.settings_baselines});
  }
  // A manager that lacks a pending edit keeps its prescales current for one that has it.
  PendingEdit edit =
      uses_file_ && !may_have_stale_file() ? create_pending_edit() : ledger_.pending_edit;
  if (edit.file_id == 0) return records;
  for (const PathPrescale& next : change.prescales) {
    std::erase_if(edit.prescales, [&](PathPrescale old) { return old.path == next.path; });
    edit.prescales.push_back(next);
  }
  records.emplace_back(std::move(edit));
  return records;
}

}  // namespace talvik
