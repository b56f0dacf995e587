#pragma once

#include <deque>
#include <functional>

#include "ledger/ledger_state.h"
#include "roles/manager/manager_settings.h"
#include "roles/manager/menus/menu_controller.h"
#include "roles/manager/restarts/upgrade_commands.h"
#include "roles/manager/sources/mask_start_finder.h"
#include "roles/manager/sources/unmask_handshake.h"
#include "wire/command.h"

namespace talvik {

/// Turns operator commands into ledger records, one command per entry.
class CommandQueue {
 public:
  using Callback = std::function<void(CommandResult)>;

  /// The references must outlive the queue.
  CommandQueue(const ManagerSettings& settings, SourceMonitor& sources, const LedgerState& ledger,
               MenuController& menus, const ProcessDirectory& processes, HangPredicate is_hung);

  void submit(const Command& command, Callback callback);
  /// Adds the records of the next valid command, which must be the only ones in their entry that
  /// decide events or change masks or the run state. Returns false if there is no command, and once
  /// after each that it has added, so that a queue of commands does not hold up outcomes.
  bool collect_records(const TriggerStatus& trigger, std::vector<LedgerRecord>& records, Time now);
  const UnmaskHandshake& get_unmask_handshake() const { return unmask_; }
  /// True if a command waits for nothing but the log. It need not wait for `commit_interval`.
  bool has_pending_command() const { return !pending_.empty(); }
  /// Confirms the command of the last collect_records call, if there was one. If it has committed
  /// after its Command::deadline, a later entry gets a Notice::kDeletion.
  void handle_commit(Time now);
  /// Answers every command with CommandResult::kNotActive.
  void abandon_commands();

 private:
  struct Pending {
    Command command;
    Callback callback;
    bool is_committed = false;  // A `prescale` that waits for its luminosity block.
    bool is_prepared = false;   // An entry has announced this deletion.
    Time first_attempt_time = kNever;
    std::unique_ptr<MaskStartFinder> start_finder;  // Of a mask without `from_event`.
    std::optional<EventNumber> mask_start;          // Its latest result.
  };
  struct Refusal {
    uint64_t request_id = 0;
    CommandResult result;
  };
  using Records = MenuController::Records;
  using Translation = MenuController::Translation;

  Translation validate_and_translate(const Command& command, EventNumber triggered_end,
                                     Time now) const;
  Translation translate_command(const Command& command, EventNumber triggered_end, Time now) const;
  Translation change_state(std::initializer_list<RunState> allowed, RunState next) const;
  Translation change_mask(const Command& command, EventNumber triggered_end) const;
  Translation change_drain(const Command& command) const;
  std::optional<std::string> check_mask_target(const Command& command) const;
  bool awaits_mask_start(Pending& pending, const TriggerStatus& trigger, Time now);
  Pending* find_request(uint64_t request_id);
  void defer_first();
  void refuse_first(const std::string& reason);
  void answer_first(const CommandResult& result);

  const ManagerSettings& settings_;
  SourceMonitor& sources_;
  const LedgerState& ledger_;
  MenuController& menus_;
  const ProcessDirectory& processes_;
  HangPredicate is_hung_;
  UnmaskHandshake unmask_{ledger_};
  std::deque<Pending> pending_;
  std::vector<Pending> deferred_;  // They wait for other nodes, and later commands pass them.
  std::deque<Refusal> refusals_;   // The latest ones of commands with Command::epoch.
  bool yields_next_entry_ = false;
  bool is_first_in_flight_ = false;
};

}  // namespace talvik
