#pragma once

#include "ledger/ledger_state.h"
#include "ledger/outcome_log.h"
#include "roles/manager/manager_settings.h"
#include "roles/manager/menus/selection_monitor.h"
#include "wire/control.h"

namespace talvik {

/// Has the filters prepare the menus of the ledger, excludes those that cannot run the menu of the
/// open run, and carries out the commands that change a menu.
///
/// The next run inherits the latest menu of the ledger, and only a command changes that one. The
/// manager's cluster file gives the menu only while the ledger has none
/// (journal/menu-by-command.md).
///
/// Each `configure` and `apply` has a new generation, so it starts new workers. A failover or a
/// further run does not.
class MenuController {
 public:
  using Records = std::vector<LedgerRecord>;
  /// The records that carry out a command, or the reason to refuse it.
  using Translation = std::variant<Records, std::string>;

  /// The references must outlive it.
  MenuController(const ManagerSettings& settings, const LedgerState& ledger, FilterTable& filters,
                 Transport& transport, uint64_t epoch, Time now);

  void handle_status(uint16_t filter, SelectionStatus status);
  [[nodiscard]] bool handle_description(SelectionDescription description);
  void handle_disconnect(uint16_t filter);
  void handle_membership_change() { is_stale_ = true; }
  /// Call it periodically, and after each commit.
  void update(Time now);

  /// Returns false while `command` must wait, as for the filters to prepare its menu.
  bool prepare_command(const Command& command);
  /// Ends the preparation of a `configure` or `apply` command. Call it once none is left.
  void clear_candidate();
  /// Follows `start` with the menu of its run, which it also describes in RunStart::plugins.
  Translation translate_start(RunStart start) const;
  /// Also for `apply`.
  Translation translate_configure(const Command& command) const;
  Translation translate_prescale(const Command& command) const;

  /// Needs ClusterStatus::filters.
  void fill_cluster_status(ClusterStatus& status) const;

 private:
  // A menu, and how far the farm is from running it.
  struct Preparation {
    std::optional<Menu> menu;  // Unset until a filter has described the plug-in.
    SelectionMonitor::Summary farm;
    std::string path_error;

    // Empty unless the menu is invalid, or most filters cannot run it.
    std::string describe_failure() const;
    std::string describe_missing_menu() const;
  };

  bool has_run_menu() const {
    return ledger_.is_run_open() && !ledger_.menus.run_menu.menu.paths.empty();
  }
  bool has_recorded_menu() const { return !latest_menu_.paths.empty(); }
  uint64_t get_file_hash() const { return settings_.selection_table.hash; }
  MenuOrigin get_next_origin() const;
  bool has_unapplied_edit() const { return get_file_hash() != get_next_origin().settings_hash; }
  void read_ledger();
  Preparation prepare_request(const MenuRequest& request, uint64_t generation, Time now);
  void add_dependency_checksums(Time now);
  void update_selections(Time now);
  void update_exclusion(uint16_t filter);

  // In menu_commands.cpp.
  bool prepare_candidate(const Command& command);
  bool has_filter_reports() const;
  bool is_awaiting_menu(const Preparation& preparation) const;
  bool keeps_settings(const Command& command) const;
  // Returns `std::nullopt` if the menu or the cluster file has changed since `command` was made.
  std::optional<MenuRequest> create_candidate_request(const Command& command) const;

  const ManagerSettings& settings_;
  uint64_t seed_hash_;  // Of `settings_.menu`.
  const Membership& members_;
  const LedgerState& ledger_;
  FilterTable& filters_;
  SelectionMonitor monitor_;
  uint64_t epoch_;
  Time start_time_;
  Time update_time_;
  bool is_stale_ = true;

  std::optional<std::pair<uint64_t, RunState>> revision_;  // Of the ledger, for the next three.
  Menu latest_menu_;
  RequestedSelection next_selection_;
  CompactMenu run_selection_;  // Without prescales.

  Preparation next_run_;
  std::optional<MenuRequest> candidate_request_;  // Of a waiting `configure` or `apply` command.
  uint64_t candidate_generation_ = 0;
  Preparation candidate_;
  bool is_candidate_prepared_ = false;  // Its command has stopped waiting.
  // Since when the run has been draining without a filter that can, or might soon, run its menu.
  std::optional<Time> unrunnable_time_;
  bool stores_unselected_ = false;
};

}  // namespace talvik
