#include "roles/manager/bottleneck.h"

#include <map>

namespace talvik {
namespace {

bool is_storage_bound(const FilterPool::Filter& filter) {
  const FilterPool::Load& load = filter.load;
  // One event that is being stored holds the memory of its whole block.
  const bool is_memory_full =
      2 * load.byte_count > static_cast<int64_t>(filter.status.byte_credits);
  return load.storing_event_count > load.unselected_event_count ||
         (is_memory_full && load.storing_event_count > 0 &&
          2 * load.storing_event_count >= load.block_count &&
          load.unselected_event_count < filter.status.slot_count);
}

/// `is_storing` means that the event in question is being stored, whatever the others wait for.
NodeId follow_filter(const WaitState& state, uint16_t index, bool is_storing = false) {
  const FilterPool::Filter& filter = state.filters.get_filter(index);
  const FilterStatus& status = filter.status;
  const NodeId itself{Role::kFilter, index};
  if (!filter.connected || filter.is_silent || status.is_selection_stalled) return itself;
  if (status.blocked_on) return *status.blocked_on;
  if (is_storing || is_storage_bound(filter)) return state.storage_limit;
  const bool waits_for_source =
      status.slowest_source && filter.load.unbuilt_block_count > 0 &&
      status.slowest_source_lag > state.filters.get_farm_costs().get_build_time() / 2;
  return waits_for_source ? NodeId{Role::kReadout, *status.slowest_source} : itself;
}

/// Finds the role with the most events, and its node with the most.
class EventTally {
 public:
  void add_events(NodeId node, int64_t count) {
    RoleTally& role = roles_.at(static_cast<size_t>(node.role));
    role.count += count;
    // Each filter is added once, so the many filters need no entry in the map.
    const int64_t node_count = node.role == Role::kFilter ? count : counts_[node] += count;
    if (node_count <= role.largest_count) return;
    role.largest_count = node_count;
    role.largest_node = node;
  }

  std::optional<NodeId> find_largest() const {
    return std::ranges::max(roles_, {}, &RoleTally::count).largest_node;
  }

 private:
  struct RoleTally {
    int64_t count = 0;
    int64_t largest_count = 0;
    std::optional<NodeId> largest_node;
  };

  std::array<RoleTally, kRoleCount> roles_;
  std::map<NodeId, int64_t> counts_;
};

}  // namespace

NodeId find_bottleneck(const WaitState& state) {
  if (state.outage) return *state.outage;
  if (state.is_buffer_too_small || state.unavailable_count >= state.available_count) {
    return state.slowest_source;
  }
  EventTally tally;
  for (size_t index = 0; index < state.filters.get_size(); ++index) {
    const FilterPool::Filter& filter = state.filters.get_filter(index);
    // A blocked filter may hold no event, and still be the reason why none is assigned.
    const bool is_blocked =
        filter.connected && (filter.status.is_selection_stalled ||
                             (filter.exclusions.none() && filter.status.blocked_on));
    const int64_t count = filter.load.count_events() + (is_blocked ? 1 : 0);
    if (count > 0) tally.add_events(follow_filter(state, index), count);
  }
  return tally.find_largest().value_or(NodeId{Role::kFilter, 0});
}

NodeId find_stall_cause(const WaitState& state, std::optional<EventHolder> holder) {
  if (!holder || state.outage) return find_bottleneck(state);
  return follow_filter(state, holder->filter, holder->stage == EventStage::kStoring);
}

}  // namespace talvik
