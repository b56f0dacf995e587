// The messages between the active manager and a filter.
#pragma once

#include "ledger/records.h"
#include "wire/message_types.h"

namespace talvik {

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

}  // namespace talvik
