#include "roles/filter/pool/dispatcher.h"

#include <utility>

namespace talvik {
namespace {

// A filter is slow if its events take this many times the mean of the pool.
constexpr double kSlowFactor = 1.3;
// The events behind a filter's mean time.
constexpr double kMinSampleCount = 8;
constexpr double kMaxSampleCount = 128;

}  // namespace

void Dispatcher::handle_demand(uint16_t builder, SlotDemand demand) {
  is_changed_ = true;
  Builder& state = builders_[builder];
  std::deque<SlotGrant>& grants = state.unconfirmed_grants;
  while (!grants.empty() && grants.front().sequence <= demand.grant_sequence) grants.pop_front();
  bool uses_slot = false;
  for (const SlotUse& use : demand.filters) {
    if (use.filter >= filters_.size()) filters_.resize(use.filter + 1);
    uses_slot |= use.used_count > 0;
  }
  state.demand = std::move(demand);
  if (!uses_slot && grants.empty() && state.demand.waiting.empty()) builders_.erase(builder);
}

std::map<uint16_t, SlotGrant> Dispatcher::grant_slots() {
  std::map<uint16_t, SlotGrant> grants;
  if (!std::exchange(is_changed_, false)) return grants;
  const Queue queue = list_waiting_events();
  if (queue.empty()) return grants;
  count_used_slots();
  size_t waiting_count = 0;
  for (const auto& [events, builder] : queue) waiting_count += events.count;
  for (const auto& [events, builder] : queue) {
    // Events that reach a filter together cost it one wake-up.
    const SlotUse* filter = nullptr;
    for (uint32_t index = 0; index < events.count; ++index, --waiting_count) {
      if (filter == nullptr || filters_[filter->filter].used_count >= filter->slot_count)
        filter = choose_filter(builder, waiting_count);
      if (filter == nullptr) break;
      ++filters_[filter->filter].used_count;
      ++filters_[filter->filter].grant_count;
      grants[builder].filters.push_back(filter->filter);
    }
  }
  for (auto& [builder, grant] : grants) {
    measure_filters(builders_.at(builder).demand.filters, grant.filters.size());
    grant.sequence = ++sequence_;
    builders_.at(builder).unconfirmed_grants.push_back(grant);
  }
  return grants;
}

// Oldest first, and without the events that a grant is on its way to.
Dispatcher::Queue Dispatcher::list_waiting_events() const {
  Queue queue;
  for (const auto& [builder, state] : builders_) {
    size_t granted_count = 0;
    for (const SlotGrant& grant : state.unconfirmed_grants) granted_count += grant.filters.size();
    for (WaitingEvents events : state.demand.waiting) {
      const size_t skipped_count = std::min<size_t>(granted_count, events.count);
      granted_count -= skipped_count;
      events.count -= skipped_count;
      if (events.count > 0) queue.emplace_back(events, builder);
    }
  }
  std::ranges::stable_sort(queue, {}, [](const auto& entry) { return entry.first.first_event; });
  return queue;
}

void Dispatcher::count_used_slots() {
  used_count_ = 0;
  for (const auto& [builder, state] : builders_) {
    for (const SlotUse& use : state.demand.filters) filters_[use.filter].used_count = 0;
  }
  for (const auto& [builder, state] : builders_) {
    for (const SlotUse& use : state.demand.filters) {
      filters_[use.filter].used_count += use.used_count;
      used_count_ += use.used_count;
    }
    for (const SlotGrant& grant : state.unconfirmed_grants) {
      for (const uint16_t filter : grant.filters) ++filters_[filter].used_count;
    }
  }
}

void Dispatcher::measure_filters(std::span<const SlotUse> filters, size_t event_count) {
  for (const SlotUse& use : filters) {
    Filter& filter = filters_[use.filter];
    filter.used_sum += static_cast<double>(event_count) * filter.used_count;
    if (filter.grant_count < kMaxSampleCount) continue;
    filter.used_sum /= 2;
    filter.grant_count /= 2;
  }
}

// 0 unless the filter is slow. In the unit of Filter, the mean time of the pool is `used_count_`.
double Dispatcher::get_excess_time(uint16_t filter) const {
  const auto [used_count, used_sum, grant_count] = filters_[filter];
  if (grant_count < kMinSampleCount) return 0;
  return std::max(used_sum / grant_count - kSlowFactor * used_count_, 0.0);
}

// Slow filters come last. The builder's own slots need no transfer. A spare event saves a slot the
// idle time between two events, but waits for one of that filter's few slots. So each is sent only
// if the queue is as long as that wait: one event for each filter. Events on their way occupy no
// slot, so their mean number needs no queue.
const SlotUse* Dispatcher::choose_filter(uint16_t builder, size_t waiting_count) const {
  const SlotDemand& demand = builders_.at(builder).demand;
  const std::vector<SlotUse>& filters = demand.filters;
  const auto max_spare_count = static_cast<int>(
      std::min<size_t>((waiting_count - 1) / std::max<size_t>(filters.size(), 1), INT16_MAX));
  const SlotUse* best = nullptr;
  std::tuple<bool, double, int> best_rank;
  for (const SlotUse& use : filters) {
    const int free_count = use.slot_count - filters_[use.filter].used_count;
    const int transit_count =
        use.filter == builder ? 0 : use.slot_count * demand.transit_percent / 100;
    if (free_count + transit_count + std::min(max_spare_count, (use.slot_count + 1) / 2) <= 0)
      continue;
    const double excess_time = get_excess_time(use.filter);
    if (use.filter == builder && free_count > 0 && excess_time == 0) return &use;
    const std::tuple rank(free_count <= 0, excess_time, -free_count);
    if (best != nullptr && rank >= best_rank) continue;
    best = &use;
    best_rank = rank;
  }
  return best;
}

}  // namespace talvik
