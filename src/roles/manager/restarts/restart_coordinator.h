#pragma once

#include "ledger/ledger_state.h"
#include "roles/manager/restarts/restart_steps.h"

namespace talvik {

/// Carries out the NodeRestart of the ledger, and commits it again after each step. A request is
/// idempotent, so a new manager just repeats the step that its predecessor had not finished.
class RestartCoordinator {
 public:
  /// The references must outlive it.
  RestartCoordinator(const ManagerSettings& settings, const LedgerState& ledger,
                     ProcessDirectory& processes, Time now)
      : settings_(settings),
        ledger_(ledger),
        processes_(processes),
        step_{.start_time = now, .is_inherited = true} {}

  /// True if `advance` is to be called.
  bool is_due(Time now) const;
  void advance(const ClusterStatus& status, Time now);
  void collect_records(std::vector<LedgerRecord>& records) const;
  void handle_commit(const LedgerEntry& entry, Time now);

  /// The filters or storage nodes that are to get no new work.
  const std::vector<NodeId>& get_drained_nodes() const { return step_.drained_nodes; }
  /// Returns the sources whose readout may be between two processes on a manager's request. Their
  /// buffers survive, so the timeout of the step replaces `source_timeout`.
  std::vector<SourceId> list_restarting_sources() const;
  RestartProgress get_progress() const;

 private:
  enum class Phase : uint8_t { kChecking, kAwaitingSubstitutes, kDraining, kRestarting };
  struct Step {
    Time start_time;
    bool is_inherited = false;  // The previous manager may have requested restarts.
    Phase phase = Phase::kChecking;
    std::vector<NodeId> nodes;
    std::vector<NodeId> drained_nodes;
    Time phase_time;
    Time settle_start_time = kNever;
    std::pair<RunNumber, EventNumber> fired_end;  // At the end of the settling time.
    uint64_t missing_fragment_count = 0;
    std::string wait_reason = "the next step";
    std::optional<NodeRestart> result;  // Until it is committed.
  };

  /// True unless the latest report of `node` is from a process that the restart has checked or
  /// started.
  bool is_unchecked(NodeId node) const;
  /// Returns true if it has removed a node that has left the cluster from the restart.
  bool remove_former_members();

  // Each returns what the step waits for, or an empty string once its phase is complete.
  std::string check_programs(const RestartView& view);
  std::string await_substitutes(const RestartView& view);
  std::string drain_nodes(const RestartView& view);
  std::string restart_nodes(const RestartView& view);
  std::string await_health(const RestartView& view, const std::vector<NodeId>& nodes);
  /// True once `duration` has passed since `settle_start_time`, and the events until then are
  /// decided.
  bool has_settled(const RestartView& view, Duration duration);

  void enter_phase(Phase phase, Time now);
  void send_requests(std::span<const NodeId> nodes, RestartRequest::Action action, Time now);
  void finish_step();
  void fail_restart(std::string error);

  const ManagerSettings& settings_;
  const LedgerState& ledger_;
  ProcessDirectory& processes_;
  Step step_;
  Time poll_time_;
};

}  // namespace talvik
