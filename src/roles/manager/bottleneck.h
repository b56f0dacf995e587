// Follows the chain of waiting to its end: a readout's buffer waits for outcomes, an outcome for
// the log, an event for a filter's credit, and a filter for a readout, its selection or storage.
#pragma once

#include "roles/manager/attempt_tracker.h"

namespace talvik {

/// What the active manager knows of the undecided events.
struct WaitState {
  const FilterPool& filters;
  /// A failure that stops all progress: of the log, of the trigger, or of all storage pairs.
  std::optional<NodeId> outage;
  NodeId slowest_source;
  /// No event is overdue, and `slowest_source` has room for far fewer events than another readout.
  bool is_buffer_too_small = false;
  /// The most loaded storage node, or the readout whose absence makes every event be stored.
  NodeId storage_limit;
  uint64_t unavailable_count = 0;  ///< Events that wait for `slowest_source`.
  uint64_t available_count = 0;  ///< All other undecided events, whether or not a filter has them.
};

/// Returns the node for which most undecided events wait. They fill the readout buffers, so dead
/// time is charged to it.
NodeId find_bottleneck(const WaitState& state);

/// Returns the node for which the oldest undecided event waits. `holder` is its filter, if any.
NodeId find_stall_cause(const WaitState& state, std::optional<EventHolder> holder);

}  // namespace talvik
