#include "roles/manager/filter_pool.h"

#include <cmath>

#include "base/assert.h"
#include "base/random.h"

namespace talvik {
namespace {

constexpr Duration kIdleSilenceTimeout = 2500ms;

}  // namespace

void FilterPool::set_size(size_t filter_count) {
  filters_.resize(filter_count);
  ranks_.resize(filter_count);
  is_modified_.resize(filter_count);
}

const CostModel& FilterPool::get_costs(uint16_t index) const {
  const std::optional<CostModel>& costs = filters_[index].costs;
  return costs ? *costs : farm_costs_;
}

FilterPool::Filter& FilterPool::modify_filter(uint16_t index) {
  if (!is_modified_[index]) modified_filters_.push_back(index);
  is_modified_[index] = true;
  return filters_[index];
}

void FilterPool::handle_status(uint16_t index, FilterStatus status, Time now) {
  Filter& filter = modify_filter(index);
  filter.update(std::move(status), now);
  filter.contact_time = now;
  filter.is_silent = false;
}

void FilterPool::handle_progress(uint16_t index, const ProgressReport& report, size_t source_count,
                                 Time now) {
  Filter& filter = modify_filter(index);
  filter.is_silent = false;
  if (!filter.costs && report.times.event_count > 0) filter.costs = farm_costs_;
  const auto add_samples = [&](CostModel& costs) {
    if (report.build) costs.add_build(*report.build, report.events.count, source_count, now);
    costs.add_selections(report.times);
  };
  add_samples(farm_costs_);
  if (filter.costs) add_samples(*filter.costs);
}

void FilterPool::handle_disconnect(uint16_t index) { modify_filter(index).connected = false; }

void FilterPool::mark_silent(uint16_t index) { modify_filter(index).is_silent = true; }

void FilterPool::set_excluded(uint16_t index, Exclusion reason, bool is_excluded) {
  if (index >= filters_.size()) return;
  modify_filter(index).exclusions[static_cast<size_t>(reason)] = is_excluded;
}

void FilterPool::add_decided_events(uint16_t index, uint32_t count) {
  if (index < filters_.size()) filters_[index].decided_events += count;
}

void FilterPool::add_load(uint16_t index, const Load& change) {
  Load& load = modify_filter(index).load;
  for (int64_t Load::*field :
       {&Load::block_count, &Load::unbuilt_block_count, &Load::unselected_event_count,
        &Load::storing_event_count, &Load::byte_count}) {
    load.*field += change.*field;
    TALVIK_ASSERT(load.*field >= 0, "filter={} returned a credit twice", index);
  }
}

std::optional<FilterPool::Rank> FilterPool::compute_rank(uint16_t index) const {
  const Filter& filter = filters_[index];
  const FilterStatus& status = filter.status;
  if (!filter.connected || filter.is_silent || filter.exclusions.any() || status.blocked_on ||
      status.is_selection_stalled || status.slot_count == 0) {
    return std::nullopt;
  }
  const CostModel& costs = get_costs(index);
  const auto event_count = static_cast<double>(filter.load.unselected_event_count);
  if (event_count >= costs.get_slot_credits(status.slot_count) ||
      filter.load.unbuilt_block_count >= int64_t{kBuildCredits} + status.waiting_block_count ||
      static_cast<double>(filter.load.byte_count) >
          (1 - kMaxBlockMemoryShare) * static_cast<double>(status.byte_credits)) {
    return std::nullopt;
  }
  const double event_cost = costs.get_event_cost(status.slot_count);
  return Rank{static_cast<double>(filter.load.count_events()) * event_cost,
              filter.costs ? event_cost : INFINITY, combine_seeds(0, index), index};
}

std::optional<uint16_t> FilterPool::choose_filter(std::optional<uint16_t> avoided, Time now) {
  for (const uint16_t index : modified_filters_) {
    is_modified_[index] = false;
    const std::optional<Rank> rank = compute_rank(index);
    if (rank == ranks_[index]) continue;
    if (ranks_[index]) candidates_.erase(*ranks_[index]);
    if (rank) candidates_.insert(*rank);
    ranks_[index] = rank;
  }
  modified_filters_.clear();
  for (const auto& [work_seconds, event_cost, hash, index] : candidates_) {
    if (index != avoided && filters_[index].has_reported_within(kIdleSilenceTimeout, now)) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace talvik
