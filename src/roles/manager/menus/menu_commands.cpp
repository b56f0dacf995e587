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

MenuController::Translation create_menu_records(MenuRecord record,
                                                std::span<const MenuPath> prescales,
                                                uint64_t generation) {
  set_prescales(record, prescales);
  size_t size = encode(record.menu).size();
  for (const MenuPath& path : record.origin.absent_paths.value) size += encode(path).size();
  if (const auto error = check_menu_size(size)) return *error;
  return MenuController::Records{std::move(record), MenuGeneration{0, generation}};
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

std::optional<MenuRequest> MenuController::create_candidate_request(const Command& command) const {
  if (command.kind == Command::kConfigure) return command.menu;
  if (!keeps_settings(command) || !get_next_origin().is_configured) {
    if (command.menu.compute_settings_hash() != get_file_hash()) return std::nullopt;
    return command.menu;
  }
  MenuRequest request = create_menu_request(latest_menu_);
  if (request.code.library != command.menu.code.library) return std::nullopt;
  request.code.digest = command.menu.code.digest;
  request.library_target = command.menu.library_target;
  return request;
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
    candidate_request_ = create_candidate_request(command);
    if (!candidate_request_) return true;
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
  const std::optional<MenuRequest> request = create_candidate_request(command);
  if (!request || !candidate_request_ || encode(*request) != encode(*candidate_request_))
    return kConcurrentChangeError;
  if (!candidate_.menu || !candidate_.describe_failure().empty())
    return candidate_.describe_missing_menu();
  if (keeps_settings(command)) {
    return create_menu_records({0, get_next_origin(), *candidate_.menu}, latest_menu_.paths,
                               candidate_generation_);
  }
  MenuOrigin origin{command.kind == Command::kConfigure, get_file_hash()};
  if (origin.is_configured && ledger_.is_run_open()) origin.configured_run.value = ledger_.run;
  return create_menu_records({0, origin, *candidate_.menu}, {}, candidate_generation_);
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
  if (!ledger_.is_run_open())
    return create_menu_records({0, get_next_origin(), menus.menu}, paths,
                               next_selection_.generation);
  if (menus.changes.size() >= kMaxPendingChanges) {
    return fmt::format("{} changes wait for their luminosity block; one command can set many paths",
                       menus.changes.size());
  }
  if (!ledger_.menus.next_menu || ledger_.menus.origin.configured_run.value == ledger_.run)
    return Records{change};
  // An `apply` during the run has replaced the menu that would inherit `change`.
  Translation translation = create_menu_records({0, get_next_origin(), *ledger_.menus.next_menu},
                                                paths, next_selection_.generation);
  if (auto* records = std::get_if<Records>(&translation))
    records->emplace(records->begin(), change);
  return translation;
}

}  // namespace talvik
