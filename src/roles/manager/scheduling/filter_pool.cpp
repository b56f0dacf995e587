#include "roles/manager/scheduling/filter_pool.h"

#include <utility>

#include "base/assert.h"
#include "config/preferred_filters.h"

namespace talvik {
namespace {

constexpr Duration kIdleSilenceTimeout = 2 * kIdleStatusTimeout;
// Bounds what a filter allocates for a small block, beside its fragments.
constexpr int64_t kBlockMemoryOverhead = 16 << 10;

}  // namespace

FilterPool::FilterPool(size_t filter_count, Duration latency_limit) : model_(latency_limit) {
  set_size(filter_count);
}

void FilterPool::set_size(size_t filter_count) {
  filters_.resize(filter_count);
  rankings_.resize(filter_count);
}

void FilterPool::set_racks(std::span<const uint16_t> racks) {
  racks_.assign(racks.empty() ? 1 : std::ranges::max(racks) + 1, {});
  for (size_t index = 0; index < filters_.size(); ++index) {
    Ranking& ranking = rankings_[index];
    ranking.rank.reset();
    ranking.rack = index < racks.size() ? racks[index] : 0;
    racks_[ranking.rack].unbuilt_event_count += modify_filter(index).load.unbuilt_event_count;
  }
}

const CostModel& FilterPool::get_costs(uint16_t index) const {
  const std::optional<CostModel>& costs = filters_[index].costs;
  return costs ? *costs : model_.get_initial_costs();
}

FilterPool::Filter& FilterPool::modify_filter(uint16_t index) {
  if (!std::exchange(rankings_[index].is_modified, true)) modified_filters_.push_back(index);
  return filters_[index];
}

void FilterPool::handle_status(uint16_t index, FilterStatus status, Time now) {
  Filter& filter = modify_filter(index);
  if (filter.status_time) pull_totals_.add_increase(filter.status.pull, status.pull);
  filter.update(std::move(status), now);
  filter.contact_time = now;
  filter.is_silent = false;
}

void FilterPool::handle_progress(uint16_t index, const ProgressReport& report,
                                 std::optional<Duration> report_age, Time now) {
  Filter& filter = modify_filter(index);
  if (!filter.costs && report.times.event_count > 0) filter.costs = model_.get_initial_costs();
  if (filter.costs) {
    if (report.build)
      filter.costs->add_build(*report.build, model_.subtract_common_queue(*report.build),
                              report.events.count, now);
    filter.costs->add_selections(report.times);
  }
  if (report.build) {
    if (report.events.count > 1)
      filter.build_excess_seconds.add_sample(
          to_seconds(report.build->total - get_farm_costs().get_build_time()));
    model_.add_build(*report.build, report.events.count, get_costs(index), report_age,
                     {total_load_.unbuilt_block_count, total_load_.unbuilt_event_count}, now);
  }
  model_.add_selections(report.times);
}

// An assignment with a new interval may still be on its way, so both count until the next report.
void FilterPool::handle_report_end(uint16_t index, Time send_time, Time now) {
  Filter& filter = modify_filter(index);
  // The events in its slots are partly done: by half on average, but less if they are new.
  const CostModel& costs = get_costs(index);
  const double done_seconds =
      std::clamp(to_seconds(now - filter.assignment_time - costs.get_build_time()), 0.0,
                 costs.get_selection_mean() / 2);
  filter.load_time = now - from_seconds(done_seconds * get_busy_share(index));
  filter.contact_time = now;
  filter.report_send_time = send_time;
  filter.report_interval = filter.sent_report_interval;
  filter.is_silent = false;
}

void FilterPool::handle_assignment(uint16_t index, Duration report_interval, Time now) {
  Filter& filter = modify_filter(index);
  if (filter.load.block_count == 0) filter.contact_time = now;
  filter.load_time = std::max(filter.load_time, now - from_seconds(get_work_seconds(index)));
  filter.assignment_time = now;
  filter.sent_report_interval = report_interval;
  filter.report_interval = std::max(filter.report_interval, report_interval);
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
  if (change.unbuilt_event_count > 1)
    model_.add_block(static_cast<uint32_t>(change.unbuilt_event_count));
  busy_filter_count_ -= load.block_count > 0 ? 1 : 0;
  for (int64_t Load::*field :
       {&Load::block_count, &Load::unbuilt_block_count, &Load::unbuilt_event_count,
        &Load::unbuilt_byte_count, &Load::unselected_event_count, &Load::storing_event_count,
        &Load::byte_count}) {
    load.*field += change.*field;
    total_load_.*field += change.*field;
    TALVIK_ASSERT(load.*field >= 0, "filter={} returned a credit twice", index);
  }
  racks_[rankings_[index].rack].unbuilt_event_count += change.unbuilt_event_count;
  busy_filter_count_ += load.block_count > 0 ? 1 : 0;
}

bool FilterPool::has_build_credit(uint16_t index) const {
  const Filter& filter = filters_[index];
  const Load& load = filter.load;
  if (load.unbuilt_block_count < int64_t{kMinBuildCredits} + filter.status.waiting_block_count)
    return true;
  return !model_.fills_link(get_costs(index), load.unbuilt_byte_count) &&
         static_cast<double>(load.byte_count + load.block_count * kBlockMemoryOverhead) <=
             kMaxBlockMemoryShare * static_cast<double>(filter.status.byte_credits);
}

bool FilterPool::has_credit(uint16_t index) const {
  const Filter& filter = filters_[index];
  const FilterStatus& status = filter.status;
  return !filter.is_silent && !status.blocked_on && !status.is_selection_stalled &&
         static_cast<double>(filter.load.unselected_event_count) <
             model_.get_slot_credits(get_costs(index), status.slot_count) &&
         has_build_credit(index) &&
         static_cast<double>(filter.load.byte_count) <=
             (1 - kMaxBlockMemoryShare) * static_cast<double>(status.byte_credits);
}

double FilterPool::get_busy_share(uint16_t index) const {
  const Filter& filter = filters_[index];
  return std::min(static_cast<double>(filter.load.unselected_event_count) /
                      std::max(filter.status.slot_count, 1U),
                  1.0);
}

// The time that its load takes.
double FilterPool::get_work_seconds(uint16_t index) const {
  const Filter& filter = filters_[index];
  return static_cast<double>(filter.load.unselected_event_count) *
         get_costs(index).get_event_cost(std::max(filter.status.slot_count, 1U));
}

// The time that an event takes if nothing is ahead of it, less the farm's mean build time.
double FilterPool::get_service_seconds(uint16_t index) const {
  return get_costs(index).get_selection_mean() + filters_[index].build_excess_seconds.get_value();
}

// The filters of a rack share its uplink, so the farm's queue is divided among the racks in
// proportion to their unbuilt events.
double FilterPool::get_uplink_seconds(const Rack& rack) const {
  return model_.get_transfer_queue_seconds() *
         static_cast<double>(rack.unbuilt_event_count * std::ssize(racks_)) /
         static_cast<double>(total_load_.unbuilt_event_count + 1);
}

double FilterPool::estimate_free_slots(uint16_t index, Time now) const {
  const Filter& filter = filters_[index];
  const double slot_count = filter.status.slot_count;
  const double selected_count = to_seconds(now - std::max(filter.load_time, filter.contact_time)) /
                                get_costs(index).get_event_cost(filter.status.slot_count);
  return slot_count -
         std::max(static_cast<double>(filter.load.unselected_event_count) - selected_count, 0.0);
}

void FilterPool::update_rankings() {
  for (const uint16_t index : modified_filters_) {
    const Filter& filter = filters_[index];
    Ranking& ranking = rankings_[index];
    auto& ranks = racks_[ranking.rack].ranks;
    if (ranking.rank) ranks[ranking.group].erase(*ranking.rank);
    usable_slot_count_ -= ranking.usable_slot_count;
    responsive_filter_count_ -= ranking.is_responsive ? 1 : 0;
    ranking = {.group = filter.load.block_count > 0 ? kBusy
                        : filter.costs              ? kIdle
                                                    : kUnused,
               .is_responsive = filter.connected && !filter.is_silent,
               .rack = ranking.rack};
    responsive_filter_count_ += ranking.is_responsive ? 1 : 0;
    if (!filter.connected || filter.exclusions.any()) continue;
    usable_slot_count_ += ranking.usable_slot_count = filter.status.slot_count;
    if (!has_credit(index)) continue;
    const double start_seconds =
        ranking.group == kBusy
            ? to_seconds(filter.load_time.time_since_epoch()) + get_work_seconds(index)
            : 0;
    ranking.rank = {ranking.group == kUnused ? 0 : start_seconds + get_service_seconds(index),
                    get_spread_position(index), index};
    ranks[ranking.group].insert(*ranking.rank);
  }
  modified_filters_.clear();
}

std::optional<FilterPool::Rank> FilterPool::find_best(const std::set<Rank>& ranks,
                                                      std::optional<uint16_t> avoided, Time now) {
  for (const Rank& rank : ranks) {
    const auto index = std::get<uint16_t>(rank);
    if (!filters_[index].has_reported_within(kIdleSilenceTimeout, now)) {
      mark_silent(index);
    } else if (index != avoided) {
      return rank;
    }
  }
  return std::nullopt;
}

std::optional<uint16_t> FilterPool::choose_filter(std::optional<uint16_t> avoided, Time now) {
  update_rankings();
  std::optional<std::pair<double, uint16_t>> best;
  for (const Group group : {kIdle, kBusy, kUnused}) {
    const bool has_idle_filter = best.has_value();
    for (const Rack& rack : racks_) {
      const std::optional<Rank> rank = find_best(rack.ranks[group], avoided, now);
      if (!rank) continue;
      const auto [end_seconds, position, index] = *rank;
      double seconds = get_service_seconds(index);
      // A filter's first build meets cold memory and connections.
      if (group == kUnused) seconds += to_seconds(get_farm_costs().get_build_time()) / 2;
      if (group == kBusy) {
        // The end of its work is an estimate, whereas an idle filter has reported its own.
        // Free slots are still better than an unused filter.
        seconds = std::max(seconds, end_seconds - to_seconds(now.time_since_epoch())) +
                  get_costs(index).get_selection_deviation() *
                      (has_idle_filter ? 1 : get_busy_share(index));
      }
      seconds += get_uplink_seconds(rack);
      if (!best || seconds < best->first) best = {seconds, index};
    }
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace talvik
