// The part of a ManagerStatus that only the trigger gets.
#pragma once

#include "ledger/trigger_progress.h"
#include "ledger/trigger_state.h"

namespace talvik {

/// A pause of the run, by the time from its commits to the sending of the status.
struct RunPause {
  std::optional<Duration> start_age;  ///< Unset if the manager did not see the pause begin.
  std::optional<Duration> end_age;    ///< Unset until the run is resumed.
  TALVIK_FIELDS(start_age, end_age)
};

/// The events from `event` on need the credit of `source`, which is masked now.
struct MaskEnd {
  SourceId source = 0;
  EventNumber event = 0;
  TALVIK_FIELDS(source, event)
};

/// The trigger is held for `source`, unless it is masked.
struct FailedSource {
  SourceId source = 0;
  bool needs_test_triggers = false;  ///< Its readout works, but the source has delivered nothing.
  TALVIK_FIELDS(source, needs_test_triggers)
};

/// The storage nodes have the space to keep every event below `end_event`.
struct StorageLimit {
  EventNumber end_event = UINT64_MAX;
  /// The fullest node. Unset if it is a stalled event that keeps the limit from rising.
  std::optional<NodeId> cause;
  TALVIK_FIELDS(end_event, cause)
};

struct TriggerControl {
  uint64_t incarnation = 0;    ///< Of the last TriggerReservation, or 0.
  EventNumber issued_end = 0;  ///< Likewise.
  TriggerState state;
  /// Empty, at the end of the committed luminosity blocks.
  TriggerInterval next_block;
  TriggerInterval luminosity;  ///< Their sum.
  PendingBlocks pending_blocks;
  Duration start_age{};          ///< A lower bound of the time since the run's start was committed.
  bool has_seen_start = false;   ///< The manager saw that commit, so `start_age` omits nothing.
  std::vector<RunPause> pauses;  ///< The latest ones, in order.
  std::vector<FailedSource> failed_sources;
  std::vector<MaskEnd> mask_ends;
  /// Identifies the unmask commands that wait for the limit to include `mask_ends`. 0 if none does.
  uint64_t unmask_id = 0;
  std::optional<StorageLimit> storage_limit;  ///< If unset, the last one of the run still holds.
  TALVIK_FIELDS(incarnation, issued_end, state, next_block, luminosity, pending_blocks, start_age,
                has_seen_start, pauses, failed_sources, mask_ends, unmask_id, storage_limit)
};

}  // namespace talvik
