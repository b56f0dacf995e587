// The messages between roles. Those between two storage nodes are in storage/peer_messages.h.
#pragma once

#include <algorithm>

#include "protocol/ledger_file.h"
#include "protocol/node.h"

namespace talvik {

enum class MessageType : uint16_t {
  kHello = 1,  // The transport's handshake.
  kManagerStatus,
  kWitness,
  kTriggerBatch,
  kTriggerCredit,
  kTriggerStatus,
  kReadoutStatus,
  kFragmentRequest,
  kFragmentResponse,
  kFilterStatus,
  kAssignment,
  kCancellation,
  kOutcomeReport,
  kBlockReturn,
  kBatchWrite,
  kBatchWriteResult,
  kStorageStatus,
  kLedgerEntries,
  kRelocationRequest,
  kRelayRequest,
  kRelayResponse,
  kFirstStoragePeerMessage = 100,
};

/// The largest block.
inline constexpr uint32_t kMaxBlockEvents = 16384;

struct EventRange {
  EventNumber first = 0;
  uint32_t count = 0;
  TALVIK_FIELDS(first, count)
  EventNumber get_end() const { return first + count; }
  bool is_valid() const { return count > 0 && count <= kMaxBlockEvents && get_end() > first; }
  bool operator==(const EventRange&) const = default;
};

/// Counters of the current process.
struct NodeCounters {
  uint64_t malformed_frames = 0;
  uint64_t other_run_messages = 0;
  uint64_t discarded_fragments = 0;
  TALVIK_FIELDS(malformed_frames, other_run_messages, discarded_fragments)
};

/// Active manager to every other node, on connection, on each change of state and periodically.
/// It states only committed facts. A node follows the sender with the highest epoch.
struct ManagerStatus {
  static constexpr MessageType kType = MessageType::kManagerStatus;
  uint64_t epoch = 0;
  LedgerPosition position;
  Duration send_time{};  ///< On the manager's clock; the trigger echoes it.
  RunNumber run = 0;
  RunState state = RunState::kReady;
  uint16_t source_count = 0;
  Duration run_duration{};
  std::optional<Duration> run_time;  ///< A lower bound of the trigger's run clock.
  EventNumber decided_below = 0;     ///< Every lower event has a committed outcome.
  EventNumber triggered_end = 0;     ///< After the highest event that the manager has heard of.
  uint64_t trigger_incarnation = 0;  ///< Of the last TriggerReservation, or 0.
  EventNumber reserved_end = 0;      ///< Likewise.
  uint32_t luminosity_block_count = 0;
  EventNumber luminosity_end_event = 0;
  Duration luminosity_end_time{};
  std::vector<SourceId> down_sources;
  std::vector<SourceId> masked_sources;  ///< Masked for the events that are triggered now.
  std::vector<uint16_t> writable_storage;
  NodeId bottleneck;  ///< The node to which the trigger charges dead time.
  TALVIK_FIELDS(epoch, position, send_time, run, state, source_count, run_duration, run_time,
                decided_below, triggered_end, trigger_incarnation, reserved_end,
                luminosity_block_count, luminosity_end_event, luminosity_end_time, down_sources,
                masked_sources, writable_storage, bottleneck)
};

/// Any node to each manager, active or not, on connection: the latest commit that it has seen.
/// A storage node sends it once it has read its archive.
struct Witness {
  static constexpr MessageType kType = MessageType::kWitness;
  LedgerPosition position;
  TALVIK_FIELDS(position)
};

/// Trigger to readout. The readout has missed the events between its last one and `first_event`.
struct TriggerBatch {
  static constexpr MessageType kType = MessageType::kTriggerBatch;
  RunNumber run = 0;
  EventNumber first_event = 0;
  /// The first message of a connection or run. It has no times and requests a TriggerCredit; only
  /// a readout that has no position in the run yet moves to `first_event`.
  bool query = false;
  std::vector<Duration> times;
  TALVIK_FIELDS(run, first_event, query, times)
};

/// Readout to trigger: it expects `next_event` and has room for the events below `limit`.
struct TriggerCredit {
  static constexpr MessageType kType = MessageType::kTriggerCredit;
  RunNumber run = 0;
  EventNumber next_event = 0;
  EventNumber limit = 0;
  /// The run clock, as relayed by a manager. A restarted trigger needs it if the manager has none.
  std::optional<Duration> run_time;
  EventNumber gap_end = 0;  ///< See ReadoutStatus.
  TALVIK_FIELDS(run, next_event, limit, run_time, gap_end)
};

/// A trigger process's request for its first TriggerReservation of a run.
struct TriggerClaim {
  uint64_t previous_incarnation = 0;  ///< The holder of the reservation, or 0.
  EventNumber highest_position = 0;   ///< Of any readout.
  /// Every readout has reported a position that follows all triggers that it has ever received.
  bool has_all_positions = false;
  bool is_record_missing = false;  ///< The disk lacks the run, or its last committed block.
  std::optional<EventInterval> damaged_events;  ///< Inside the record; their times are lost.
  TALVIK_FIELDS(previous_incarnation, highest_position, has_all_positions, is_record_missing,
                damaged_events)
};

/// Trigger to the active manager, on each tick and in answer to each ManagerStatus.
struct TriggerStatus {
  static constexpr MessageType kType = MessageType::kTriggerStatus;
  RunNumber run = 0;
  uint64_t incarnation = 0;
  std::optional<Duration> run_time;  ///< Unset with `finished` if the run clock is lost.
  std::optional<Duration> echoed_send_time;
  TriggerInterval totals;  ///< Synced so far, from the first uncommitted luminosity block.
  std::optional<NodeId> busy_cause;
  bool finished = false;  ///< It will issue nothing more, and has synced that.
  RunState seen_state = RunState::kReady;
  uint32_t luminosity_block_count = 0;  ///< Closed and synced.
  std::vector<TriggerInterval> uncommitted_blocks;
  std::vector<SourceId> silent_sources;
  NodeCounters counters;
  EventNumber sendable_end = 0;  ///< The lower events are synced, reserved and have credit.
  std::optional<TriggerClaim> claim;
  TALVIK_FIELDS(run, incarnation, run_time, echoed_send_time, totals, busy_cause, finished,
                seen_state, luminosity_block_count, uncommitted_blocks, silent_sources, counters,
                sendable_end, claim)
};

/// A readout answers a ManagerStatus unless it has reported within this time.
inline constexpr Duration kReadoutAnswerInterval = 25ms;

/// Readout to the active manager, on progress and as a heartbeat.
struct ReadoutStatus {
  static constexpr MessageType kType = MessageType::kReadoutStatus;
  RunNumber run = 0;               ///< 0 until the trigger has given it a position.
  EventNumber resolved_below = 0;  ///< Each lower event is held, lost or released.
  EventNumber gap_end = 0;         ///< It may have missed the triggers below this event.
  uint32_t mean_fragment_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t capacity_bytes = 0;
  NodeCounters counters;
  /// It has room for the lower events and resolves them as their triggers arrive, so it reports
  /// no progress below this. 0 while it lags.
  EventNumber prompt_below = 0;
  TALVIK_FIELDS(run, resolved_below, gap_end, mean_fragment_bytes, held_bytes, capacity_bytes,
                counters, prompt_below)
};

/// Filter to readout. The response holds as many of `events` as fit in `max_bytes`, at least one.
struct FragmentRequest {
  static constexpr MessageType kType = MessageType::kFragmentRequest;
  RunNumber run = 0;
  EventRange events;
  uint32_t max_bytes = 0;
  bool needs_loss_count = false;
  TALVIK_FIELDS(run, events, max_bytes, needs_loss_count)
};

/// Readout to filter, one for each request, in order. With kData, the payload is one fragment or
/// kFragmentLost placeholder for each of `events`.
struct FragmentResponse {
  static constexpr MessageType kType = MessageType::kFragmentResponse;
  enum Status : uint8_t { kData, kNotYet, kReleased };
  RunNumber run = 0;
  EventRange events;
  Status status = kData;
  EventNumber gap_end = 0;         ///< With kData: see ReadoutStatus.
  uint32_t lost_packet_count = 0;  ///< If requested: the readout's LossCounts::confirmed.
  TALVIK_FIELDS(run, events, status, gap_end, lost_packet_count)
};

/// The largest payload of a RelayResponse that is delivered.
inline constexpr uint32_t kMaxRelayedBytes = 2 << 20;

/// Filter to a standby manager, which forwards it to a readout: a second path for a request that
/// is not answered. The response may be lost or reordered.
struct RelayRequest {
  static constexpr MessageType kType = MessageType::kRelayRequest;
  uint16_t node = 0;  ///< The index of the readout; once forwarded, that of the filter.
  uint64_t tag = 0;   ///< Random; the response repeats it.
  FragmentRequest request;
  TALVIK_FIELDS(node, tag, request)
};

/// Readout to that manager, at once. The manager forwards it only if it has a payload.
struct RelayResponse {
  static constexpr MessageType kType = MessageType::kRelayResponse;
  uint16_t node = 0;  ///< The index of the filter; once forwarded, that of the readout.
  uint64_t tag = 0;
  FragmentResponse response;
  TALVIK_FIELDS(node, tag, response)
};

/// Filter to the active manager: its credits, and a heartbeat. Followed by its unconfirmed
/// outcome reports when the manager or the connection is new.
struct FilterStatus {
  static constexpr MessageType kType = MessageType::kFilterStatus;
  RunNumber run = 0;
  uint32_t block_credits = 0;
  uint64_t byte_credits = 0;
  std::vector<EventRange> blocks;          ///< Assigned and not yet reported.
  std::optional<NodeId> blocked_on;        ///< A readout or storage node whose answer is overdue.
  std::optional<SourceId> slowest_source;  ///< Set if it answers much later than the others.
  Duration slowest_source_lag{};
  /// Blocks that wait for a slow source and hold almost no memory. Each extends `block_credits`.
  uint32_t waiting_block_count = 0;
  bool is_port_limited = false;  ///< Its switch port has recently dropped responses.
  uint64_t held_bytes = 0;
  uint64_t peak_bytes = 0;
  NodeCounters counters;
  TALVIK_FIELDS(run, block_credits, byte_credits, blocks, blocked_on, slowest_source,
                slowest_source_lag, waiting_block_count, is_port_limited, held_bytes, peak_bytes,
                counters)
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
  bool is_speculative = false;       ///< See SelectionJob.
  TALVIK_FIELDS(epoch, run, events, estimated_bytes, masked_sources, decided_below,
                trigger_incarnation, is_speculative)
};

/// Manager to filter: another attempt has won or replaced this one.
struct Cancellation {
  static constexpr MessageType kType = MessageType::kCancellation;
  uint64_t epoch = 0;
  RunNumber run = 0;
  EventRange events;
  TALVIK_FIELDS(epoch, run, events)
};

/// Filter to manager, after both storage nodes have synced the kept events.
struct OutcomeReport {
  static constexpr MessageType kType = MessageType::kOutcomeReport;
  BlockOutcome outcome;
  std::array<uint64_t, 2> storage_incarnations{};
  Duration build_time{};
  Duration selection_time{};  ///< The sum over the events, divided by the slot count.
  Duration selection_tail{};  ///< The rest of the selection's elapsed time: its longest events.
  Duration storage_time{};
  /// The kGap records that explain its losses. The readout may not live to report them itself.
  std::vector<SourceChange> gaps;
  uint64_t trigger_incarnation = 0;  ///< Of the Assignment.
  TALVIK_FIELDS(outcome, storage_incarnations, build_time, selection_time, selection_tail,
                storage_time, gaps, trigger_incarnation)
};

/// Filter to manager: it abandons the attempt.
struct BlockReturn {
  static constexpr MessageType kType = MessageType::kBlockReturn;
  enum Reason : uint8_t { kStale, kOversized, kFailed };
  RunNumber run = 0;
  EventRange events;
  Reason reason = kFailed;
  TALVIK_FIELDS(run, events, reason)
};

/// Filter to storage. The payload is an event batch. A repeated write is stored once.
struct BatchWrite {
  static constexpr MessageType kType = MessageType::kBatchWrite;
  BatchKey key;
  TALVIK_FIELDS(key)
};

/// Storage to filter, one for each BatchWrite. With `synced`, the node keeps the batch until the
/// ledger decides any event of its block, and for good if the outcome names this batch and node.
struct BatchWriteResult {
  static constexpr MessageType kType = MessageType::kBatchWriteResult;
  BatchKey key;
  bool synced = false;
  uint64_t incarnation = 0;
  TALVIK_FIELDS(key, synced, incarnation)
};

/// Storage to the active manager, in answer to each ManagerStatus (about every 50 ms).
struct StorageStatus {
  static constexpr MessageType kType = MessageType::kStorageStatus;
  uint64_t incarnation = 0;  ///< Random at each start.
  /// The manager streams the entries after this one, once per connection and epoch, from its
  /// oldest retained entry at the earliest. The node fills any gap from other storage nodes.
  uint64_t received_sequence = 0;
  LedgerPosition archived;  ///< Synced without gaps. The log is trimmed behind two nodes.
  bool writable = false;    ///< False while its disk is full or failing.
  /// Every batch that the entries up to this one place on the node is published, and no other.
  uint64_t published_sequence = 0;
  uint64_t missing_batch_count = 0;      ///< Placed on the node, and not yet restored.
  uint64_t single_copy_batch_count = 0;  ///< Held here while the other holder is down.
  uint64_t free_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t unsynced_bytes = 0;
  NodeCounters counters;
  TALVIK_FIELDS(incarnation, received_sequence, archived, writable, published_sequence,
                missing_batch_count, single_copy_batch_count, free_bytes, stored_bytes,
                unsynced_bytes, counters)
};

/// Manager to storage: consecutive committed entries, encoded.
struct LedgerEntries {
  static constexpr MessageType kType = MessageType::kLedgerEntries;
  uint64_t first_sequence = 0;
  std::vector<Bytes> entries;
  TALVIK_FIELDS(first_sequence, entries)
};

/// Storage (`relocation.kept_node`) to manager, after `new_node` has synced the batches. The
/// manager commits it only if `old_node` is down, the other two nodes are up, `new_incarnation` is
/// current, and no StorageChange and no Relocation by this sender follows `basis_sequence`.
/// There is no answer: the sender watches the ledger, and may repeat the request.
struct RelocationRequest {
  static constexpr MessageType kType = MessageType::kRelocationRequest;
  uint64_t basis_sequence = 0;
  uint64_t new_incarnation = 0;
  Relocation relocation;
  TALVIK_FIELDS(basis_sequence, new_incarnation, relocation)
};

}  // namespace talvik
