// The messages between the active manager and a filter. An attempt is one filter's work on one
// block. The filter ends each event of it once: as rejected, as stored, or by returning it.
#pragma once

#include <bit>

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
  std::optional<ListenAddress> address;
  /// Names its slot pool by one member. Unset if it is alone, or most of the slots are silent.
  std::optional<uint16_t> pool;
  std::optional<uint32_t> reachable_slot_count;  ///< Of the pool, while some of them are silent.
  uint32_t guest_count = 0;                      ///< The events of other builders in its slots.
  bool may_lend = false;                         ///< Of its latest PoolLayout.
  bool is_dispatching = false;
  /// The filter that is selecting the oldest event of its pooled blocks.
  std::optional<uint16_t> oldest_slot_owner;
  TALVIK_FIELDS(slot_count, byte_credits, is_selection_stalled, blocked_on, blocking_node_count,
                late_sources, block_count, waiting_block_count, held_bytes, peak_bytes, counters,
                worker_bytes, lost_worker_count, pull, is_storage_unreachable, address, pool,
                reachable_slot_count, guest_count, may_lend, is_dispatching, oldest_slot_owner)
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
  /// The manager is out of build credit, so the end of the next build is reported at once.
  bool awaits_build = false;
  TALVIK_FIELDS(report_interval, awaits_build)
};

/// Filter to manager, after the messages of one report, which all travel in one write. It is also
/// the heartbeat.
struct ReportEnd {
  static constexpr MessageType kType = MessageType::kReportEnd;
  /// The `send_time` of the manager's latest message, plus the time since it arrived.
  Duration manager_time{};
  TALVIK_FIELDS(manager_time)
};

/// The verdict of an event that is kept.
struct KeptVerdict {
  uint16_t index = 0;    ///< In the block.
  PathList fired_paths;  ///< Before prescales. Empty if it is unselected, or the selection failed.
  uint32_t products_checksum = 0;  ///< The CRC32C of the products that came with `fired_paths`.
  Duration trigger_time = -1ns;    ///< As in the Assignment of the attempt that gave it.
  TALVIK_FIELDS(index, fired_paths, products_checksum, trigger_time)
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
  Duration run_time{};                     ///< `send_time` on the run clock.
  bool is_pooled = false;                  ///< The events may use every slot of the filter's pool.
  /// Of earlier attempts, by ascending index. They replace the paths that fire in this one.
  std::vector<KeptVerdict> kept_verdicts;
  /// The lower events precede a resync, so the counter of a front end may have been wrong.
  EventNumber resync_event = 0;
  TALVIK_FIELDS(epoch, run, events, estimated_bytes, masked_sources, decided_below,
                trigger_incarnation, attempt, trigger_times, menu_id, send_time, report_policy,
                luminosity_block, trigger_types, run_time, is_pooled, kept_verdicts, resync_event)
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
  Duration total{};               ///< From the arrival of the assignment.
  Duration transfer{};            ///< Without the wait for memory and for slow sources.
  uint64_t byte_count = 0;        ///< Transferred, with the fragment headers.
  uint32_t incomplete_count = 0;  ///< The events that are stored without a selection.
  TALVIK_FIELDS(total, transfer, byte_count, incomplete_count)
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
  uint16_t filter = 0;  ///< The first whose slot has given such a verdict.
  TALVIK_FIELDS(luminosity_block, version, filter)
};

/// What all events of an attempt share of their stages.
struct AttemptTimes {
  Duration assignment{};  ///< The `run_time` of the Assignment.
  Microseconds build = 0;
  SourceId last_source = 0;
  TALVIK_FIELDS(assignment, build, last_source)
};

/// Both are 0 for an event that is stored without a selection.
struct SlotTimes {
  Microseconds wait = 0;
  Microseconds selection = 0;
  TALVIK_FIELDS(wait, selection)
};

/// A duration in 2 bytes: a 5-bit shift and an 11-bit mantissa. It is rounded down by under 0.1%.
struct CompactDuration {
  static constexpr int kMantissaBits = 11;
  uint16_t bits = 0;
  TALVIK_FIELDS(bits)

  static constexpr CompactDuration from_microseconds(Microseconds time) {
    const int shift = std::bit_width(time >> kMantissaBits);
    return {static_cast<uint16_t>(shift << kMantissaBits | time >> shift)};
  }
  constexpr Microseconds get_microseconds() const {
    return Microseconds{bits % (1U << kMantissaBits)} << (bits >> kMantissaBits);
  }
};

/// The stages of a rejected event that was already late at its verdict.
struct LateVerdict {
  uint16_t index = 0;  ///< In the block.
  AttemptTimes attempt;
  SlotTimes slot;
  TALVIK_FIELDS(index, attempt, slot)
};

/// The filter whose slot gave a verdict.
struct SlotOwner {
  uint16_t filter = 0;
  bool is_repeated = false;  ///< Another filter of the pool had the event first, and failed.
  TALVIK_FIELDS(filter, is_repeated)
  auto operator<=>(const SlotOwner&) const = default;
};

/// Its size limits the rate that the manager's link can carry (journal/overhead.md).
struct RejectedEvent {
  uint16_t index = 0;  ///< In the block.
  uint32_t payload_bytes = 0;
  PathList fired_paths;  ///< Their prescales have removed them all.
  CompactDuration selection_time;
  TALVIK_FIELDS(index, payload_bytes, fired_paths, selection_time)
};

/// What has happened in an attempt since its previous report.
struct AttemptProgress {
  AttemptId attempt = 0;
  EventRange events;
  std::optional<BuildTimes> build;  ///< Set in the attempt's first report.
  std::vector<RejectedEvent> rejected;
  std::vector<KeptVerdict> storing;            ///< An OutcomeReport will cover these events.
  std::vector<ReportedConditions> conditions;  ///< Of `rejected`, distinct.
  std::vector<LateVerdict> late_verdicts;      ///< Of some of `rejected`.
  std::vector<SlotOwner> owners;  ///< Of each of `rejected`. Empty unless the attempt is pooled.
  TALVIK_FIELDS(attempt, events, build, rejected, storing, conditions, late_verdicts, owners)
};

/// Filter to manager: the progress of the attempts that share the first five fields.
struct ProgressReport {
  static constexpr MessageType kType = MessageType::kProgressReport;
  RunNumber run = 0;  ///< This and the next three fields repeat the Assignments.
  uint64_t trigger_incarnation = 0;
  std::vector<SourceId> masked_sources;
  uint64_t menu_id = 0;
  /// Those of `masked_sources` that do not answer the trigger type of the rejected events, and so
  /// are not missing.
  std::vector<SourceId> exempt_sources;
  std::optional<SelectionTimes> times;
  std::vector<AttemptProgress> attempts;
  TALVIK_FIELDS(run, trigger_incarnation, masked_sources, menu_id, exempt_sources, times, attempts)
};

/// Filter to manager, after two storage nodes have synced a batch.
struct OutcomeReport {
  static constexpr MessageType kType = MessageType::kOutcomeReport;
  BlockOutcome outcome;  ///< Only its kept events are decided; see KeptEvents.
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
  AttemptTimes attempt_times;
  std::vector<SlotTimes> slot_times;  ///< Of each kept event, or empty.
  /// Of each kept event without a KeptEvent::filter. Unset means the sender.
  std::optional<SlotOwner> owner;
  TALVIK_FIELDS(outcome, storage_incarnations, storage_time, gaps, trigger_incarnation, attempt,
                menu_id, fired_paths, conditions, exempt_sources, attempt_times, slot_times, owner)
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
