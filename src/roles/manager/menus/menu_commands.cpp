// The part of the MenuController that carries out `start`, `configure`, `apply` and `prescale`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "ledger/selection_version.h"
#include "roles/manager/menus/menu_controller.h"

namespace talvik {
namespace {

// Each one is part of every checkpoint until its luminosity block is decided.
constexpr size_t kMaxPendingChanges = 64;
constexpr const char* kConcurrentChangeError =
    "the menu or the cluster file has changed meanwhile; repeat the command";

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
  if (command.sets_menu()) return prepare_candidate(command) && !ledger_.pending_prescales;
  const bool needs_menu = command.kind == Command::kStart || command.kind == Command::kPrescale;
  return !needs_menu || ledger_.is_run_open() || !command.refusal_reason.empty() ||
         !is_awaiting_menu(next_run_);
}

// Without an edit, `apply` must not undo the commands since the last one.
bool MenuController::keeps_settings(const Command& command) const {
  return command.kind == Command::kApply && has_recorded_menu() && !has_unapplied_edit();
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
    candidate_request_ = keeps_settings(command) ? create_menu_request(latest_menu_) : command.menu;
    candidate_request_->code.digest = command.menu.code.digest;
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

MenuController::Translation MenuController::translate_start(RunStart start) const {
  if (!next_run_.menu) return next_run_.describe_missing_menu();
  start.plugins = add_selection_description(start.plugins, *next_run_.menu);
  return Records{start, MenuRecord{start.run, get_next_origin(), *next_run_.menu},
                 MenuGeneration{start.run, next_selection_.generation}};
}

MenuController::Translation MenuController::translate_configure(const Command& command) const {
  if (const auto error = check_menu_size(encode(command.menu).size())) return *error;
  if (!candidate_.menu || !candidate_.describe_failure().empty())
    return candidate_.describe_missing_menu();
  MenuRecord record{0, {command.kind == Command::kConfigure, get_file_hash()}, *candidate_.menu};
  MenuRequest expected = command.menu;
  if (keeps_settings(command)) {
    expected = create_menu_request(latest_menu_);
    expected.code.library = command.menu.code.library;
    expected.code.digest = command.menu.code.digest;
    const SelectionDescription selection = describe_selection(record.menu);
    record.origin = get_next_origin();
    try {
      record.menu = resolve_menu(create_menu_request(latest_menu_, selection), selection);
    } catch (const InputError& error) {
      return error.what();
    }
    record.menu.code = expected.code;
  } else if (command.kind == Command::kApply &&
             expected.compute_settings_hash() != get_file_hash()) {
    return kConcurrentChangeError;
  }
  if (encode(expected) != encode(candidate_request_.value())) return kConcurrentChangeError;
  return Records{record, MenuGeneration{0, candidate_generation_}};
}

MenuController::Translation MenuController::translate_prescale(const Command& command) const {
  if (!ledger_.is_run_open() && !next_run_.menu) return next_run_.describe_missing_menu();
  const RunMenu menus = ledger_.is_run_open() ? ledger_.menus.run_menu : RunMenu{*next_run_.menu};
  PrescaleRequest change{ledger_.run, command.request_id};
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
  if (!ledger_.is_run_open()) {
    return Records{MenuRecord{0, get_next_origin(), change_prescales(menus.menu, paths)},
                   MenuGeneration{0, next_selection_.generation}};
  }
  if (menus.changes.size() >= kMaxPendingChanges) {
    return fmt::format("{} changes wait for their luminosity block; one command can set many paths",
                       menus.changes.size());
  }
  Records records{change};
  // An `apply` during the run has replaced the menu that would inherit `change`.
  if (ledger_.menus.next_menu && !ledger_.menus.origin.is_configured) {
    records.emplace_back(
        MenuRecord{0, ledger_.menus.origin, change_prescales(*ledger_.menus.next_menu, paths)});
  }
  return records;
}

}  // namespace talvik
