#include "roles/manager/scheduling/slot_pools.h"

#include <utility>

#include "config/preferred_filters.h"

namespace talvik {
namespace {

// Bounds what a filter allocates for a small block, beside its fragments.
constexpr int64_t kBlockMemoryOverhead = 16 << 10;
// A block may wait this long for a builder, rather than go to a further one.
constexpr Duration kBuildQueueTime = 2ms;
// A builder also sends every byte on, and gets the events for its own slots. With time to spare,
// it passes them on without delay.
constexpr double kBuilderTimeFactor = 3;
// A hand-over is not paced. Its bytes beyond this size queue at the builder's link, which the
// fastest transfers do not show, so they count at this rate in bytes a second
// (journal/request-rate-limit.md).
constexpr double kMaxUnqueuedBytes = 1e6;
constexpr double kQueuedByteRate = 125e6;

int64_t count_active_events(const FilterLoad& load) {
  return load.unselected_event_count - load.stalled_event_count;
}

}  // namespace

void SlotPools::add_new_filters() {
  pools_.resize(2 * filters_.size());
  for (size_t index = members_.size(); index < filters_.size(); ++index)
    pools_[members_.emplace_back().pool = 2 * index].members = {static_cast<uint16_t>(index)};
}

void SlotPools::set_racks(std::span<const uint16_t> racks) {
  racks_.assign(racks.empty() ? 1 : std::ranges::max(racks) + 1, {});
  for (Pool& pool : pools_) pool.rank.reset();
  for (size_t index = 0; index < members_.size(); ++index) {
    members_[index].rack = index < racks.size() ? racks[index] : 0;
    racks_[members_[index].rack].unbuilt_event_count += filters_[index].load.unbuilt_event_count;
    modify_pool(index);
  }
}

void SlotPools::set_pooling(bool is_pooling) {
  is_pooling_ = is_pooling;
  for (size_t index = 0; index < members_.size(); ++index) update_member(index);
}

SlotPools::Pool& SlotPools::modify_pool(uint16_t index) {
  const uint16_t pool = members_[index].pool;
  if (!std::exchange(pools_[pool].is_modified, true)) modified_pools_.push_back(pool);
  return pools_[pool];
}

void SlotPools::update_member(uint16_t index) {
  const FilterState& filter = filters_[index];
  const std::optional<uint16_t> name = filter.status.pool;
  const auto pool_index = static_cast<uint16_t>(
      is_pooling_ && filter.connected && name && *name < filters_.size() ? 2 * *name + 1
                                                                         : 2 * index);
  if (pool_index != members_[index].pool) {
    Pool& previous = modify_pool(index);
    std::erase(previous.members, index);
    recount_pool(previous);
    std::vector<uint16_t>& members = pools_[members_[index].pool = pool_index].members;
    members.insert(
        std::ranges::lower_bound(members, get_spread_position(index), {}, get_spread_position),
        index);
  }
  recount_pool(modify_pool(index));
}

void SlotPools::recount_pool(Pool& pool) {
  pool.active_event_count = pool.slot_count = 0;
  for (const uint16_t index : pool.members) {
    const FilterState& filter = filters_[index];
    pool.slot_count += filter.is_responsive() ? filter.count_usable_slots() : 0;
    pool.active_event_count += count_active_events(filter.load);
  }
  if (pool.members.empty()) pool.costs.reset();
}

void SlotPools::add_load(uint16_t index, const FilterLoad& change) {
  modify_pool(index).active_event_count += count_active_events(change);
  racks_[members_[index].rack].unbuilt_event_count += change.unbuilt_event_count;
  unbuilt_event_count_ += change.unbuilt_event_count;
}

void SlotPools::add_build(uint16_t index, uint64_t byte_count, Time now) {
  if (!is_pooled(index)) return;
  Time& end_time = members_[index].build_end_time;
  const double queue_seconds =
      (static_cast<double>(byte_count) - kMaxUnqueuedBytes) / kQueuedByteRate;
  has_large_blocks_ = queue_seconds > 0;
  const double seconds =
      std::max(model_.get_builder_seconds(get_build_costs(index), byte_count), queue_seconds);
  end_time = std::max(end_time, now) + from_seconds(kBuilderTimeFactor * seconds);
}

void SlotPools::add_selections(uint16_t index, const SelectionTimes& times) {
  std::optional<SelectionCosts>& costs = modify_pool(index).costs;
  if (!costs) costs = model_.get_selection_costs();
  costs->add_selections(times);
}

uint32_t SlotPools::count_slots(uint16_t index) const {
  const FilterStatus& status = filters_[index].status;
  if (!is_pooled(index)) return status.slot_count;
  return std::min(get_pool(index).slot_count, status.reachable_slot_count.value_or(UINT32_MAX));
}

// The stalled events of one member must leave the others credit for their hedges.
int64_t SlotPools::count_events(uint16_t index) const {
  return get_pool(index).active_event_count + filters_[index].load.stalled_event_count;
}

const BuildCosts& SlotPools::get_build_costs(uint16_t index) const {
  const std::optional<BuildCosts>& costs = filters_[index].costs;
  return costs ? *costs : model_.get_initial_build_costs();
}

const SelectionCosts& SlotPools::get_selection_costs(uint16_t index) const {
  const std::optional<SelectionCosts>& costs = get_pool(index).costs;
  return costs ? *costs : model_.get_selection_costs();
}

BlockTarget SlotPools::get_target(uint16_t index) const {
  const uint32_t slot_count = count_slots(index);
  return {get_build_costs(index), get_selection_costs(index), slot_count,
          slot_count - count_events(index), get_members(index).size()};
}

bool SlotPools::has_build_credit(uint16_t index) const {
  const FilterState& filter = filters_[index];
  const FilterLoad& load = filter.load;
  if (load.unbuilt_block_count < int64_t{kMinBuildCredits} + filter.status.waiting_block_count)
    return true;
  return !model_.fills_link(get_build_costs(index), load.unbuilt_byte_count) &&
         static_cast<double>(load.byte_count + load.block_count * kBlockMemoryOverhead) <=
             kMaxBlockMemoryShare * static_cast<double>(filter.status.byte_credits);
}

bool SlotPools::can_build(uint16_t index) const {
  const FilterState& filter = filters_[index];
  const FilterStatus& status = filter.status;
  return filter.count_usable_slots() > 0 && !filter.is_silent && !status.blocked_on &&
         !status.is_selection_stalled && model_.has_slot_credit(get_target(index)) &&
         has_build_credit(index) &&
         static_cast<double>(filter.load.byte_count) <=
             (1 - kMaxBlockMemoryShare) * static_cast<double>(status.byte_credits);
}

// The time that an event takes if nothing is ahead of it, less the farm's mean build time.
double SlotPools::get_service_seconds(uint16_t index) const {
  return get_selection_costs(index).get_mean() +
         (is_pooled(index) ? 0 : filters_[index].build_excess_seconds.get_value());
}

// The filters of a rack share its uplink, so the farm's queue is divided among the racks in
// proportion to their unbuilt events.
double SlotPools::get_uplink_seconds(const Rack& rack) const {
  return model_.get_transfer_queue_seconds() *
         static_cast<double>(rack.unbuilt_event_count * std::ssize(racks_)) /
         static_cast<double>(unbuilt_event_count_ + 1);
}

void SlotPools::update_rank(uint16_t pool_index) {
  Pool& pool = pools_[pool_index];
  pool.is_modified = false;
  if (const auto rank = std::exchange(pool.rank, {}))
    racks_[pool.rack].ranks[pool.is_warm ? 1 : 0].erase(*rank);
  const auto builder =
      std::ranges::find_if(pool.members, [this](auto index) { return can_build(index); });
  if (builder == pool.members.end()) return;
  const BlockTarget target = get_target(*builder);
  // One more event delays the next: in the slots, or on the links.
  const auto event_count = static_cast<double>(count_events(*builder));
  const double slot_seconds =
      event_count * (target.selection.get_mean() / std::max(target.slot_count, 1U));
  const double work_seconds = std::max(
      slot_seconds,
      event_count * (target.build.get_event_seconds() / static_cast<double>(pool.members.size())));
  double seconds = get_service_seconds(*builder) + work_seconds;
  pool.contention_seconds = 0;
  pool.is_warm = pool.costs || event_count > 0;
  if (!is_pooling_) {  // Otherwise choose_member keeps the builds on the preferred filters.
    const auto byte_count =
        static_cast<uint64_t>(count_events(*builder)) * model_.get_built_event_bytes();
    pool.contention_seconds = std::max(
        work_seconds - std::max(slot_seconds, model_.get_builder_seconds(target.build, byte_count)),
        0.0);
    pool.is_warm = event_count > 0 || is_preferred_filter(filters_.size(), *builder);
  }
  if (!pool.is_warm) {
    // Build times vary too much for a short one to count. Its cold builds were slow, which must not
    // make a colder filter look better.
    seconds =
        std::max(seconds, target.selection.get_mean()) - model_.get_selection_costs().get_mean();
    seconds -= std::clamp(seconds, 0.0, get_cold_seconds());
  }
  pool.rack = members_[*builder].rack;
  pool.rank = {seconds, get_spread_position(*builder), pool_index};
  racks_[pool.rack].ranks[pool.is_warm ? 1 : 0].insert(*pool.rank);
}

// What cold memory and connections add to a build.
double SlotPools::get_cold_seconds() const { return 0.5 * to_seconds(model_.get_build_time()); }

// The farm's first kPreferredFilterCount builders take turns. A further one is used only if they
// are busy, because it has cold memory and connections, and adds reports. Where several take turns,
// or blocks are large, the dispatcher comes last, since a build delays its grants.
std::optional<uint16_t> SlotPools::choose_member(const Pool& pool, std::optional<uint16_t> avoided,
                                                 Time now) const {
  const size_t size = pool.members.size();
  const size_t turn_count = std::min(size, size * kPreferredFilterCount / filters_.size());
  const size_t first = turn_count > 2 || has_large_blocks_ ? 1 : 0;
  std::optional<uint16_t> best;
  Time best_end_time = kNever;
  for (size_t step = 0; step < size; ++step) {
    if (step + first >= turn_count && best_end_time <= now + kBuildQueueTime) break;
    const uint16_t index = pool.members[(first + step) % size];
    if (index == avoided || members_[index].build_end_time >= best_end_time || !can_build(index))
      continue;
    best = index;
    best_end_time = members_[index].build_end_time;
  }
  return best;
}

std::optional<uint16_t> SlotPools::choose_builder(std::optional<uint16_t> avoided, Time now) {
  for (const uint16_t pool_index : modified_pools_) update_rank(pool_index);
  modified_pools_.clear();
  const double cold_seconds = model_.get_selection_costs().get_mean() + get_cold_seconds();
  std::optional<std::pair<double, uint16_t>> best;
  std::optional<uint16_t> last_choice;
  for (const bool is_warm : {true, false}) {
    // A queue for the processors or readouts would delay a further filter too, and grow with it.
    if (best) best->first -= get_pool(best->second).contention_seconds;
    for (const Rack& rack : racks_) {
      for (const auto& [work_seconds, position, pool_index] : rack.ranks[is_warm ? 1 : 0]) {
        const double seconds =
            work_seconds + (is_warm ? 0 : cold_seconds) + get_uplink_seconds(rack);
        if (best && seconds >= best->first) break;
        const std::optional<uint16_t> builder = choose_member(pools_[pool_index], avoided, now);
        // What has stopped `avoided` may have stopped its whole rack.
        const bool is_last_choice = avoided && pool_index == members_[*avoided].pool;
        if (builder && is_last_choice) last_choice = builder;
        if (builder && !is_last_choice) best = {seconds, *builder};
      }
    }
  }
  return best ? std::optional(best->second) : last_choice;
}

}  // namespace talvik
