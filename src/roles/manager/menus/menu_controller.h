#pragma once

#include "ledger/ledger_state.h"
#include "ledger/outcome_log.h"
#include "roles/manager/menus/edit_detector.h"
#include "roles/manager/menus/selection_monitor.h"
#include "wire/control.h"

namespace talvik {

/// Decides which menu the next run gets, has the filters prepare it, and excludes the filters that
/// cannot run the menu of the open run.
///
/// The next run inherits the latest menu of the ledger. The manager's cluster file replaces that
/// one only if it has changed since, and most filters have started with the same file and library.
/// So one host with a stale file changes nothing, even if its manager becomes active.
///
/// Each `configure` command has a new generation, and a file's follows from its settings. So either
/// change starts new workers, and a failover or a further run does not.
class MenuController {
 public:
  using Records = std::vector<LedgerRecord>;
  /// The records that carry out a command, or the reason to refuse it.
  using Translation = std::variant<Records, std::string>;

  /// The references must outlive it.
  MenuController(const MenuRequest& file_menu, const Membership& members, const LedgerState& ledger,
                 FilterPool& filters, Transport& transport, const LogHead& head, Time now);

  void handle_status(uint16_t filter, SelectionStatus status);
  [[nodiscard]] bool handle_description(SelectionDescription description);
  void handle_disconnect(uint16_t filter);
  void handle_membership_change() { is_stale_ = true; }
  /// Call it periodically, and after each commit. `next_luminosity_block` is the first one of the
  /// open run that has not begun, if the trigger has reported.
  void update(std::optional<uint32_t> next_luminosity_block, Time now);

  /// Returns false while `command` must wait, as for the filters to prepare its menu.
  bool prepare_command(const Command& command);
  /// Ends the preparation of a `configure` command. Call it once none is left.
  void clear_candidate();
  /// Follows `start` with the menu of its run, which it also describes in RunStart::plugins.
  Translation translate_start(RunStart start) const;
  Translation translate_configure(const Command& command) const;
  Translation translate_prescale(const Command& command) const;
  /// Appends the menu of an edited cluster file, so that the ledger orders edits and commands.
  /// Else it appends a changed PendingEdit, or the baselines of nodes that have got the last edit
  /// since. Returns false if there is nothing to record.
  bool collect_edit(Records& records) const;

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
  EditDetector create_edit_detector() const;
  EditDetector create_edit_detector(std::vector<NodeSettings> baselines) const;
  bool has_other_settings() const {
    return ledger_.menus.origin.settings_hash != file_settings_hash_;
  }
  bool is_file_newer() const;
  bool has_file_majority() const;
  bool has_ambiguous_release() const;
  uint64_t get_next_generation() const {
    return uses_file_ ? file_generation_ : ledger_.latest_menu_generation;
  }
  void read_ledger();
  Preparation prepare_latest_menu(Time now);
  Preparation prepare_request(const MenuRequest& request, uint64_t generation, Time now);
  void update_selections(Time now);
  void update_exclusion(uint16_t filter);

  // In menu_commands.cpp.
  bool prepare_candidate(const Command& command);
  bool has_filter_reports() const;
  bool is_awaiting_menu(const Preparation& preparation) const;
  bool has_cluster_majority() const;
  bool may_have_stale_file() const;
  Records change_next_prescales(std::span<const MenuPath> paths) const;
  bool has_file_of_pending_edit() const;
  PendingEdit create_pending_edit() const;
  Preparation prepare_file_menu(Time now);
  MenuOrigin get_next_origin() const;
  MenuGeneration create_next_generation(RunNumber run) const;

  const MenuRequest& file_menu_;
  uint64_t file_settings_hash_;
  uint64_t file_generation_;
  uint64_t file_id_;  // See PendingEdit.
  const Membership& members_;
  const LedgerState& ledger_;
  FilterPool& filters_;
  SelectionMonitor monitor_;
  uint64_t epoch_;
  NodeId manager_;
  Time start_time_;
  Time update_time_;
  bool is_stale_ = true;
  std::optional<uint32_t> next_luminosity_block_;

  std::optional<std::pair<uint64_t, RunState>> revision_;  // Of the ledger, for the next three.
  Menu latest_menu_;
  uint64_t latest_description_id_ = 0;
  CompactMenu run_selection_;  // Without prescales.

  bool uses_file_ = false;  // For the next run.
  bool can_extend_baselines_ = false;
  Preparation next_run_;
  std::optional<MenuRequest> candidate_request_;  // Of a waiting `configure` command.
  uint64_t candidate_generation_ = 0;
  Preparation candidate_;
  bool is_candidate_prepared_ = false;  // Its command has stopped waiting.
  // Since when the run has been draining without a filter that can, or might soon, run its menu.
  std::optional<Time> unrunnable_time_;
  bool stores_unselected_ = false;
};

}  // namespace talvik
