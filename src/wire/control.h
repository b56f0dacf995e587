// What a manager reports to operators and the launcher.
#pragma once

#include <functional>

#include "wire/command.h"
#include "wire/etcd_health.h"
#include "wire/farm_statistics.h"
#include "wire/filter_messages.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// A node whose last report is older than this is unreachable.
inline constexpr Duration kReportTimeout = 3s;

template <class Status>
struct NodeReport {
  bool connected = false;
  std::optional<Duration> age;  ///< Of `status`; unset if the node has not reported.
  Status status;
  bool retired = false;  ///< Listed in `cluster.retired`, so its absence is no fault.
};

template <class Status>
bool is_reporting(const NodeReport<Status>& report) {
  return report.connected && report.age && *report.age < kReportTimeout;
}

/// Returns the indices of the `reports` that satisfy `predicate`, which sees each once, in order.
template <class Report, class Predicate>
std::vector<uint16_t> find_nodes_if(const std::vector<Report>& reports, Predicate predicate) {
  std::vector<uint16_t> indices;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (predicate(reports[index])) indices.push_back(index);
  }
  return indices;
}

/// The committed events that lack the fragment of a source that was neither down nor masked.
struct MissingFragments {
  uint64_t lost = 0;
  uint64_t corrupt = 0;
  uint64_t desynchronized = 0;
  uint64_t get_total() const { return lost + corrupt + desynchronized; }
};

struct ReadoutReport : NodeReport<ReadoutStatus> {
  bool down = false;
  bool masked = false;
  Duration fragment_lag{};   ///< How much later than the other readouts it has its fragments.
  Duration response_lag{};   ///< How much later than the other sources it answers filters.
  MissingFragments missing;  ///< In this run and epoch.
  bool is_masked_automatically = false;  ///< The manager unmasks it once it has proved healthy.
  bool is_desynchronized =
      false;                   ///< That is why it holds the trigger, or was masked automatically.
  bool holds_trigger = false;  ///< It has failed, and is not masked.
};

struct FilterReport : NodeReport<FilterStatus> {
  bool draining = false;
  uint64_t assigned_events = 0;
  uint64_t decided_events = 0;
  uint64_t selection_errors = 0;    ///< Committed in this run and epoch.
  bool failing = false;             ///< It gets no events because its selection fails.
  bool preparing = false;           ///< It is starting the selection of the MenuReport.
  std::string menu_error;           ///< Why it cannot run that selection, if it cannot.
  bool has_other_settings = false;  ///< Its [selection] table differs from the manager's.
  bool is_building = false;         ///< It holds a block.
};

inline bool is_available(const FilterReport& filter) {
  return is_reporting(filter) && !filter.draining && filter.menu_error.empty();
}

/// True if `filter` is available and reaches every readout that events need.
inline bool is_ready(const FilterReport& filter) {
  const std::optional<NodeId>& peer = filter.status.blocked_on;
  return is_available(filter) && !(peer && peer->role == Role::kReadout);
}

struct StorageReport : NodeReport<StorageStatus> {
  bool up = false;
  bool is_retirement_deferred = false;  ///< Listed in `cluster.retired`, but still in service.
  /// It lacks entries that the outcome log no longer has, so only a peer can continue its archive.
  bool lacks_trimmed_entries = false;
  bool is_new = false;          ///< Not yet in the ledger, and not silent for kReportTimeout.
  uint64_t reserved_bytes = 0;  ///< It stops writing when only this much is free.
};

/// True if the counts of `storage` are complete, and reflect the latest StorageChange.
inline bool has_checked_copies(const StorageReport& storage, uint64_t storage_change_sequence) {
  return is_reporting(storage) && storage.status.disk_health == DiskHealth::kWorking &&
         storage.status.checked_sequence >= std::max<uint64_t>(storage_change_sequence, 1);
}

/// True if `storage` has proved that each of its batches is readable there and on a node that is
/// up.
inline bool has_two_copies_of_all(const StorageReport& storage, uint64_t storage_change_sequence) {
  return storage.up && has_checked_copies(storage, storage_change_sequence) &&
         storage.status.missing_batch_count == 0 && storage.status.single_copy_batch_count == 0;
}

/// True if `storage` lacks a file of the trigger record that the storage node `node` may have.
inline bool awaits_trigger_files(const StorageReport& storage, uint16_t node) {
  return storage.up && std::ranges::count(storage.status.trigger_copy.awaited_nodes, node) > 0;
}

/// True if `reports` in two failure `domains` have every file of the trigger record that the
/// retired `node` has. A node beyond `domains` does not count.
inline bool is_trigger_record_replaced(const std::vector<StorageReport>& reports,
                                       const std::vector<uint16_t>& domains, uint16_t node,
                                       uint64_t storage_change_sequence) {
  std::optional<uint16_t> first_domain;
  for (size_t index = 0; index < std::min(reports.size(), domains.size()); ++index) {
    const StorageReport& other = reports[index];
    if (!other.up || !is_reporting(other) || awaits_trigger_files(other, node) ||
        other.status.trigger_copy.sequence < storage_change_sequence) {
      continue;
    }
    if (first_domain && first_domain != domains[index]) return !reports[node].up;
    first_domain = domains[index];
  }
  return false;
}

/// The menu of the open run, or else of the next one.
struct MenuReport {
  std::string name;  ///< Empty until a filter has loaded the plug-in.
  std::string version;
  std::string library;
  std::string sha256;
  bool is_configured = false;  ///< The next run's menu is from a `configure` command.
  std::string next_run_error;  ///< Why the farm cannot run that menu, if it cannot.
  bool is_next_run_prepared = true;
  bool ignores_cluster_file = false;  ///< Its [selection] differs from the last applied one.
  bool is_recorded = false;           ///< The ledger has a menu.
  std::string selection_hash;         ///< Of that table in the manager's cluster file.
  std::string next_library;           ///< This and the next two are of the next run's menu.
  std::string next_sha256;
  std::vector<std::string> next_files;  ///< As in SelectionVersion::dependencies.
  std::string conditions_conflict;      ///< See ConditionsRecorder::get_conflict.
};

inline bool is_writable(const StorageReport& storage) {
  return is_reporting(storage) && storage.up && storage.status.writable;
}

/// One trigger path, with its committed counts of this run before and after the prescale.
struct PathReport {
  std::string name;
  double prescale = 1;
  uint64_t fired = 0;
  uint64_t kept = 0;
  std::optional<double> cpu_seconds;  ///< In ClusterStatus::histogram_events, if it is timed.
};

/// The closed luminosity blocks that no transfer has confirmed.
struct TransferReport {
  RunNumber run = 0;  ///< Of the oldest one; 0 if there is none.
  bool is_followed =
      false;  ///< A transfer has declared that it follows that run, or else the last.
  uint64_t backlog_bytes = 0;
  Duration start_unix_time{};  ///< When the oldest one ended.
  Duration backlog_age{};      ///< The control server sets this and the next.
  Duration max_backlog_age{};
  std::vector<TransferBacklog::Span> spans;  ///< Of all runs, for BacklogClock. Not in the API.
};

/// The connected processes that run one build.
struct BuildReport {
  Build build;
  std::string nodes;  ///< Such as "readout:0-7 filter:3".
};

/// The latest `talvik ctl restart`; see NodeRestart.
struct RestartProgress {
  uint64_t id = 0;
  std::string remaining_nodes;  ///< Empty once it has succeeded.
  std::string current_nodes;    ///< Those of the step that is in progress.
  std::string wait_reason;      ///< While it is in progress.
  std::string error;
};

/// A standby fills only the fields up to `counts`, and those about managers and etcd.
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
  uint64_t masked_rejected_count = 0;  ///< The part of `counts.rejected` that lacks a source.
  Duration run_time{};                 ///< Includes `paused_time`.
  Duration paused_time{};
  std::vector<DeadTime> dead_times;
  /// After `run_time`, and not paused. It counts as dead until the trigger reports it.
  Duration unreported_time{};
  /// The parts of `run_time`, `dead_times` and `vetoed` that the ledger lacks. A restart of the
  /// trigger, or a pause that it has yet to hear of, can revoke them.
  Duration provisional_time{};
  Duration provisional_dead_time{};
  uint64_t provisional_vetoed = 0;
  Duration uncounted_time{};  ///< The part of `dead_times` in which no vetoes were counted.
  bool is_count_lower_bound =
      false;  ///< The run has ended, and more than `triggered` may have fired.
  std::optional<BusyCause> busy_cause;
  BusyCause bottleneck;  ///< What the oldest undecided event waits for.
  /// The late events that are being decided behind fresh ones. 0 in a stall or an overload.
  uint64_t draining_event_count = 0;
  Duration oldest_event_age{};  ///< Of the oldest undecided event.
  Duration mean_latency{};      ///< Of the oldest event of each block committed in the last second.
  Duration max_latency{};       ///< Likewise.
  std::array<Duration, 4> overhead{};  ///< The Quantiles of the last second, or zeros.
  Duration commit_age{};               ///< Since the last successful write to the outcome log.
  /// No other manager had taken over at this time: the last successful write was sent after it.
  Time confirmation_time = kNever;
  bool is_unconfirmed = false;  ///< A standby's timeout may have expired since `confirmation_time`.
  Time trigger_reading_time = kNever;  ///< The trigger has reported the events up to this time.
  uint64_t hedge_count = 0;
  uint32_t resync_count = 0;
  bool is_resyncing = false;
  FarmStatistics farm;
  PullCounters pull_totals;        ///< Of all filters, since their first reports to this manager.
  uint64_t run_stop_sequence = 0;  ///< The entry that stopped the last run.
  Duration epoch_age{};            ///< Since this manager became active.
  /// The same, or since it was last paused or cut off. Before that, no silence is a node's fault.
  Duration listening_time = Duration::max();
  std::vector<std::string> unmet_start_conditions;  ///< Why a start needs Command::force.
  /// The start conditions are met, and a filter has connected to all its peers.
  bool ready = false;
  /// No run is in progress, readout buffers are empty, every storage node that is up (at least two)
  /// has archived the ledger and published its batches, and each batch is on two such nodes.
  bool settled = false;
  NodeCounters counters;  ///< The manager's own.
  NodeReport<TriggerStatus> trigger;
  std::vector<ReadoutReport> readouts;
  std::vector<FilterReport> filters;
  std::vector<StorageReport> storage_nodes;
  bool has_storage_pair = true;  ///< Two storage nodes in different failure domains can write.
  std::vector<PathReport> paths;
  /// The events of this run from which `paths` are counted, except the incomplete ones of earlier
  /// epochs.
  uint64_t selected_events = 0;
  std::optional<uint64_t> histogram_events;  ///< Those of this run that its histograms cover.
  std::string entry_defect;                  ///< See LogReplica::get_entry_defect.
  uint16_t manager_count = 0;
  std::vector<uint16_t> unreachable_managers;
  std::vector<uint16_t> cut_off_standbys;  ///< They lack a node that reports to this manager.
  EtcdHealth etcd;
  std::vector<Notice> open_alarms;  ///< According to the ledger.
  std::vector<RefusedPeer> refused_nodes;
  std::vector<RefusedPeer> absent_disks;  ///< The nodes whose directory is not their disk.
  std::vector<NodeId> foreign_nodes;      ///< They hold another ledger, and are ignored.
  uint64_t storage_change_sequence = 0;   ///< The last entry that marked a storage node up or down.
  MenuReport menu;
  TransferReport transfer;
  uint16_t cluster_version = 0;
  std::vector<BuildReport> builds;
  RestartProgress restart;
  RunNumber playback_run = 0;  ///< The run that the cluster plays back, or 0.
};

/// Returns the number of batches whose holders are both down.
inline uint64_t count_unavailable_batches(const ClusterStatus& status) {
  uint64_t count = 0;
  for (const StorageReport& node : status.storage_nodes) {
    // The count of a node whose disk has failed may be out of date.
    if (!is_reporting(node) || node.status.disk_health != DiskHealth::kWorking) continue;
    count = std::max(count, node.status.unavailable_batch_count);
  }
  return count;
}

/// True if a storage node reports whose archive the outcome log continues.
inline bool has_ledger_archive(const ClusterStatus& status) {
  return std::ranges::any_of(status.storage_nodes, [](const StorageReport& node) {
    return is_reporting(node) && !node.lacks_trimmed_entries;
  });
}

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
