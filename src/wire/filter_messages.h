// The messages between the active manager and a filter. An attempt is one filter's work on one
// block. The filter ends each event of it once: as rejected, as stored, or by returning it.
#pragma once

#include "ledger/records.h"
#include "wire/message_types.h"
#include "wire/pull_counters.h"

namespace talvik {

/// Unique in a cluster: its upper bits are the epoch.
using AttemptId = uint64_t;

/// A filter may always pull this many blocks. The second keeps its link busy while the first ends.
inline constexpr uint32_t kMinBuildCredits = 2;
/// The longest time between two FilterStatus messages. An idle filter answers each ManagerStatus,
/// and those come more often.
inline constexpr Duration kIdleStatusTimeout = 1250ms;

/// A source that answers a filter `lag_ms` later than the punctual ones.
struct LateSource {
  /// As `source`: even the fastest source takes `lag_ms`.
  static constexpr SourceId kAllSources = UINT16_MAX;
  SourceId source = 0;
  uint16_t lag_ms = 0;
  TALVIK_FIELDS(source, lag_ms)
};

/// Filter to the active manager, as part of a report: its capacity and health. When the manager or
/// the connection is new, its HeldBlock messages and its unconfirmed outcomes follow.
struct FilterStatus {
  static constexpr MessageType kType = MessageType::kFilterStatus;
  uint32_t slot_count = 0;
  uint64_t byte_credits = 0;
  /// Every slot has been in one event for much longer than usual.
  bool is_selection_stalled = false;
  std::optional<NodeId> blocked_on;  ///< A readout or storage node whose answer is overdue.
  uint16_t blocking_node_count = 0;  ///< Of that role.
  std::vector<LateSource> late_sources;
  uint32_t block_count = 0;
  /// Blocks that wait for a slow source and hold almost no memory. They use no build credit.
  uint32_t waiting_block_count = 0;
  uint64_t held_bytes = 0;
  uint64_t peak_bytes = 0;
  NodeCounters counters;
  uint64_t worker_bytes = 0;  ///< This and the next field are the pool's WorkerUsage.
  uint64_t lost_worker_count = 0;
  PullCounters pull;
  /// It cannot reach two storage domains. `blocked_on` also names a node that only has a backlog.
  bool is_storage_unreachable = false;
  TALVIK_FIELDS(slot_count, byte_credits, is_selection_stalled, blocked_on, blocking_node_count,
                late_sources, block_count, waiting_block_count, held_bytes, peak_bytes, counters,
                worker_bytes, lost_worker_count, pull, is_storage_unreachable)
};

/// Manager to filter, when it begins or ceases to exclude it for its failing selection. A filter
/// that is excluded sends it back when the manager or the connection is new.
struct FilterExclusion {
  static constexpr MessageType kType = MessageType::kFilterExclusion;
  uint64_t epoch = 0;
  RunNumber run = 0;      ///< 0 if the filter is not excluded.
  uint64_t sequence = 0;  ///< Of the ledger when it began. A later FilterChange ends it.
  TALVIK_FIELDS(epoch, run, sequence)
};

/// When a filter reports. It always does so when it has ended all events of a block.
struct ReportPolicy {
  /// Verdicts and heartbeats wait until the previous report is this old.
  Duration report_interval{};
  /// A block that lasts this long reports the verdicts that it has so far, once.
  Duration max_hold_time{};
  /// The manager is out of build credit, so the end of the next build is reported at once.
  bool awaits_build = false;
  TALVIK_FIELDS(report_interval, max_hold_time, awaits_build)
};

/// Filter to manager, after the messages of one report, which all travel in one write. It is also
/// the heartbeat.
struct ReportEnd {
  static constexpr MessageType kType = MessageType::kReportEnd;
  /// The `send_time` of the manager's latest message, plus the time since it arrived.
  Duration manager_time{};
  TALVIK_FIELDS(manager_time)
};

/// Manager to filter.
struct Assignment {
  static constexpr MessageType kType = MessageType::kAssignment;
  uint64_t epoch = 0;
  RunNumber run = 0;
  EventRange events;
  uint64_t estimated_bytes = 0;
  std::vector<SourceId> masked_sources;
  EventNumber decided_below = 0;
  uint64_t trigger_incarnation = 0;  ///< Of the last TriggerReservation.
  AttemptId attempt = 0;
  /// The stamp of each event's trigger. It is negative, or absent, if the trigger's record is lost.
  std::vector<Duration> trigger_times;
  uint64_t menu_id = 0;  ///< Of the last MenuAnnouncement.
  Duration send_time{};  ///< On the manager's clock.
  ReportPolicy report_policy;
  uint32_t luminosity_block = 0;           ///< Of all `events`.
  std::vector<TriggerType> trigger_types;  ///< By event. Empty if all are 0.
  TALVIK_FIELDS(epoch, run, events, estimated_bytes, masked_sources, decided_below,
                trigger_incarnation, attempt, trigger_times, menu_id, send_time, report_policy,
                luminosity_block, trigger_types)
};

/// Manager to filter: the events that are left of the attempt are no longer needed.
struct Cancellation {
  static constexpr MessageType kType = MessageType::kCancellation;
  uint64_t epoch = 0;
  RunNumber run = 0;
  AttemptId attempt = 0;
  TALVIK_FIELDS(epoch, run, attempt)
};

enum class EventStage : uint8_t {
  kUnselected,  ///< It uses a slot credit.
  kStoring,
  kEnded,
};

/// Filter to a manager that does not know the attempt.
struct HeldBlock {
  static constexpr MessageType kType = MessageType::kHeldBlock;
  RunNumber run = 0;
  AttemptId attempt = 0;
  EventRange events;
  uint64_t estimated_bytes = 0;
  bool is_built = false;
  std::vector<EventStage> stages;  ///< One for each of `events`.
  Duration report_interval{};      ///< The one that the filter is using.
  TALVIK_FIELDS(run, attempt, events, estimated_bytes, is_built, stages, report_interval)
};

struct BuildTimes {
  Duration total{};         ///< From the arrival of the assignment.
  Duration transfer{};      ///< Without the wait for memory and for slow sources.
  uint64_t byte_count = 0;  ///< Transferred, with the fragment headers.
  TALVIK_FIELDS(total, transfer, byte_count)
  bool has_transfer() const { return byte_count > 0 && transfer > 0ns; }
};

/// Sums over the events that a filter has selected since its previous report.
struct SelectionTimes {
  uint32_t event_count = 0;
  Duration slot_wait{};
  Duration selection{};
  /// Of each selection time in seconds, capped at the latency limit, and of its square.
  float capped_sum = 0;
  float capped_square_sum = 0;
  /// The occupancy of all slots in that period. It includes the events that still run, so that the
  /// first verdicts, which are the fastest, do not make the selection look faster than it is.
  Duration busy{};
  TALVIK_FIELDS(event_count, slot_wait, selection, capped_sum, capped_square_sum, busy)
};

/// A version that the selection has reported for the verdicts of a report.
struct ReportedConditions {
  uint32_t luminosity_block = 0;
  std::string version;
  TALVIK_FIELDS(luminosity_block, version)
  auto operator<=>(const ReportedConditions&) const = default;
};

struct RejectedEvent {
  uint32_t index = 0;  ///< In the block.
  uint32_t payload_bytes = 0;
  PathList fired_paths;  ///< Their prescales have removed them all.
  TALVIK_FIELDS(index, payload_bytes, fired_paths)
};

/// Filter to manager: what has happened in an attempt since its previous report.
struct ProgressReport {
  static constexpr MessageType kType = MessageType::kProgressReport;
  RunNumber run = 0;  ///< This and the next four fields repeat the Assignment.
  AttemptId attempt = 0;
  EventRange events;
  uint64_t trigger_incarnation = 0;
  std::vector<SourceId> masked_sources;
  std::optional<BuildTimes> build;  ///< Set in the attempt's first report.
  SelectionTimes times;
  std::vector<RejectedEvent> rejected;
  std::vector<uint32_t> storing_indices;  ///< An OutcomeReport will cover these events.
  uint64_t menu_id = 0;
  uint32_t incomplete_count = 0;  ///< With `build`: the events that are stored without a selection.
  std::vector<ReportedConditions> conditions;  ///< Of `rejected`, distinct.
  /// Those of `masked_sources` that do not answer the trigger type of the events in `rejected`, and
  /// so are not missing.
  std::vector<SourceId> exempt_sources;
  TALVIK_FIELDS(run, attempt, events, trigger_incarnation, masked_sources, build, times, rejected,
                storing_indices, menu_id, incomplete_count, conditions, exempt_sources)
};

/// Filter to manager, after two storage nodes have synced a batch of consecutive kept events.
struct OutcomeReport {
  static constexpr MessageType kType = MessageType::kOutcomeReport;
  BlockOutcome outcome;
  std::array<uint64_t, 2> storage_incarnations{};
  Duration storage_time{};
  /// The kGap records that explain its losses. The readout may not live to report them itself.
  std::vector<SourceChange> gaps;
  uint64_t trigger_incarnation = 0;  ///< Of the Assignment.
  AttemptId attempt = 0;
  uint64_t menu_id = 0;
  std::vector<PathList> fired_paths;           ///< Of each kept event, before prescales.
  std::vector<ReportedConditions> conditions;  ///< Of the kept events, distinct.
  std::vector<SourceId> exempt_sources;        ///< As in ProgressReport.
  TALVIK_FIELDS(outcome, storage_incarnations, storage_time, gaps, trigger_incarnation, attempt,
                menu_id, fired_paths, conditions, exempt_sources)
};

/// Filter to manager: it abandons those of `events` that it has not ended in this attempt.
struct BlockReturn {
  static constexpr MessageType kType = MessageType::kBlockReturn;
  enum Reason : uint8_t { kStale, kOversized, kFailed };
  RunNumber run = 0;
  AttemptId attempt = 0;
  EventRange events;
  Reason reason = kFailed;
  TALVIK_FIELDS(run, attempt, events, reason)
};

}  // namespace talvik
