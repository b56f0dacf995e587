// What operators and the launcher can ask of a manager, and what it reports.
#pragma once

#include <functional>

#include "wire/filter_messages.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

struct Command {
  enum Kind : uint8_t { kStart, kPause, kResume, kStop, kMask, kUnmask, kDrain, kUndrain, kPrune };
  Kind kind = kStart;
  NodeId target;  ///< A readout for kMask and kUnmask; a filter for kDrain and kUndrain.
  std::optional<EventNumber> from_event;  ///< kMask, kUnmask. Default: as early as possible.
  Duration duration{};                    ///< kStart. 0 means until kStop.
  RunNumber run = 0;                      ///< kPrune.
  uint64_t request_id = 0;  ///< If not 0, a repetition of a recent command succeeds with no effect.
  int64_t unix_time_ns = 0;
  std::string user;
  std::string comment;
};

struct CommandResult {
  enum Status : uint8_t {
    kCommitted,
    kRefused,    ///< Invalid in the current state; `message` says why.
    kNotActive,  ///< Repeat it on the active manager, with the same `request_id`.
  };
  Status status = kCommitted;
  std::string message;
  RunNumber run = 0;
  EventNumber event = 0;  ///< kMask, kUnmask: the recorded event number.
};

template <class Status>
struct NodeReport {
  bool connected = false;
  std::optional<Duration> age;  ///< Of `status`; unset if the node has not reported.
  Status status;
};

struct ReadoutReport : NodeReport<ReadoutStatus> {
  bool down = false;
  bool masked = false;
  Duration fragment_lag{};  ///< How much later than the median readout it has its fragments.
  Duration response_lag{};  ///< How much later than the other sources it answers filters.
};

struct FilterReport : NodeReport<FilterStatus> {
  bool draining = false;
  uint64_t assigned_events = 0;
  uint64_t decided_events = 0;
};

struct StorageReport : NodeReport<StorageStatus> {
  bool up = false;
};

/// A standby fills only the fields up to `counts`.
struct ClusterStatus {
  bool active = false;
  uint16_t active_manager = 0;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  std::string refusal;  ///< Why this manager refuses the outcome log; empty if it does not.
  RunNumber run = 0;
  RunState state = RunState::kReady;
  EventNumber first_event = 0;
  EventNumber decided_below = 0;
  uint32_t luminosity_block_count = 0;
  OutcomeCounts counts;  ///< Committed in this run.

  uint64_t triggered = 0;  ///< The events beyond `counts` are in flight.
  uint64_t vetoed = 0;
  Duration run_time{};
  std::vector<DeadTime> dead_times;
  std::optional<NodeId> busy_cause;
  NodeId bottleneck;
  Duration oldest_event_age{};  ///< Of the oldest undecided event.
  Duration mean_latency{};      ///< Of the oldest event of each block committed in the last second.
  Duration max_latency{};       ///< Likewise.
  Duration commit_age{};        ///< Since the last successful write to the outcome log.
  uint64_t hedge_count = 0;
  uint64_t run_stop_sequence = 0;  ///< The entry that stopped the last run.
  /// The trigger, every source that is not down or masked, a filter and two storage nodes report.
  bool ready = false;
  /// No run is in progress, readout buffers are empty, and every connected storage node (at least
  /// two) has archived the ledger and published its batches, with two copies of each.
  bool settled = false;
  NodeCounters counters;  ///< The manager's own.
  NodeReport<TriggerStatus> trigger;
  std::vector<ReadoutReport> readouts;
  std::vector<FilterReport> filters;
  std::vector<StorageReport> storage_nodes;
  std::vector<uint16_t> disconnected_managers;
  std::vector<uint16_t> absent_etcd_members;  ///< Set by the control server, from EtcdMonitor.
};

/// Implemented by the manager. Call it only on the manager's thread.
class ControlTarget {
 public:
  virtual ~ControlTarget() = default;
  virtual ClusterStatus get_cluster_status(Time now) const = 0;
  /// Calls `callback` once, now or later. It is not called while the log is unavailable.
  virtual void submit_command(const Command& command, std::function<void(CommandResult)> callback,
                              Time now) = 0;
};

}  // namespace talvik
