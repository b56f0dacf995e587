// The messages with which the filters of a slot pool share their slots
// (docs/internals/scheduling.md). None of them carries durable state: the builder of a block stores
// and reports its events.
#pragma once

#include "format/selection_output.h"
#include "format/trigger_type.h"
#include "wire/message_types.h"

namespace talvik {

/// Every two filters of a pool have a connection.
inline constexpr size_t kMaxPoolSize = 50;

/// Manager to filter, on each change.
struct PoolLayout {
  static constexpr MessageType kType = MessageType::kPoolLayout;
  uint64_t epoch = 0;
  bool may_lend = false;  ///< False for a filter that gets no work.
  /// The connected filters of its pool that have a lower index. It dials them.
  std::vector<FilterAddress> lower_filters;
  TALVIK_FIELDS(epoch, may_lend, lower_filters)
};

/// To every filter of the pool: on connection, on each change, and in answer to a PoolProbe.
struct SlotOffer {
  static constexpr MessageType kType = MessageType::kSlotOffer;
  uint16_t slot_count = 0;  ///< Busy ones included.
  bool may_lend = true;     ///< Of its PoolLayout. Otherwise it is not the dispatcher either.
  TALVIK_FIELDS(slot_count, may_lend)
};

/// A filter answers another one with a SlotOffer, and a manager with a FilterStatus.
struct PoolProbe {
  static constexpr MessageType kType = MessageType::kPoolProbe;
  /// From a manager: the filter is blocked on this source until that has answered a probe.
  std::optional<SourceId> source;
  TALVIK_FIELDS(source)
};

/// The events of one block that wait for a slot.
struct WaitingEvents {
  EventNumber first_event = 0;
  uint32_t count = 0;
  TALVIK_FIELDS(first_event, count)
};

/// One filter's slots, as a builder sees them.
struct SlotUse {
  uint16_t filter = 0;
  uint16_t slot_count = 0;  ///< 0 if the builder cannot use them.
  uint16_t used_count = 0;  ///< By this builder.
  TALVIK_FIELDS(filter, slot_count, used_count)
};

/// Builder to dispatcher, on each change. It replaces the previous one, so any filter can take over
/// as the dispatcher.
struct SlotDemand {
  static constexpr MessageType kType = MessageType::kSlotDemand;
  uint64_t grant_sequence = 0;         ///< Of the last SlotGrant that it includes.
  std::vector<WaitingEvents> waiting;  ///< Oldest first.
  std::vector<SlotUse> filters;
  /// The time of its events' hand-overs, in percent of their time in the slots.
  uint8_t transit_percent = 0;
  TALVIK_FIELDS(grant_sequence, waiting, filters, transit_percent)
};

/// Dispatcher to builder: it may send one event to each element of `filters`.
struct SlotGrant {
  static constexpr MessageType kType = MessageType::kSlotGrant;
  uint64_t sequence = 0;
  std::vector<uint16_t> filters;
  TALVIK_FIELDS(sequence, filters)
};

/// Builder to the filter of a granted slot. The payload is the event's fragments, by source.
struct SelectionTask {
  static constexpr MessageType kType = MessageType::kSelectionTask;
  uint64_t id = 0;
  RunNumber run = 0;
  EventNumber event = 0;
  uint64_t selection_id = 0;
  uint64_t description_id = 0;
  uint16_t source_count = 0;
  uint16_t fragment_count = 0;
  uint32_t luminosity_block = 0;
  TriggerType trigger_type = 0;
  Duration trigger_time{};  ///< Negative if it is unknown.
  TALVIK_FIELDS(id, run, event, selection_id, description_id, source_count, fragment_count,
                luminosity_block, trigger_type, trigger_time)
};

/// Answers a SelectionTask.
struct SelectionResult {
  static constexpr MessageType kType = MessageType::kSelectionResult;
  uint64_t id = 0;
  /// The filter lacks the selection or the memory, or a fragment was bad. There is no verdict.
  bool is_refused = false;
  Duration selection_time{};
  PathList fired_paths;  ///< This and the next fields are the Verdict.
  Bytes products;
  bool error = false;
  std::string conditions_version;
  Bytes fills;
  Duration hold_time{};  ///< From the arrival of the task to its verdict.
  TALVIK_FIELDS(id, is_refused, selection_time, fired_paths, products, error, conditions_version,
                fills, hold_time)
};

}  // namespace talvik
