#include "roles/manager/filter_survey.h"

#include <utility>

namespace talvik {
namespace {

// A filter without work keeps reporting the response times of its last block.
constexpr Duration kActivityLifetime = 1s;

void add_load(const FilterPool::Filter& filter, FilterSurvey& survey) {
  const FilterPool::Load& load = filter.load;
  const FilterStatus& status = filter.status;
  survey.slot_count += status.slot_count;
  survey.occupied_slot_count += static_cast<double>(std::clamp<int64_t>(
      load.unselected_event_count - load.unbuilt_event_count, 0, status.slot_count));
  survey.thread_utilization += status.counters.load.get_utilization();
  survey.link_utilization += status.counters.load.link_percent / 100.0;
  if (2 * load.byte_count <= static_cast<int64_t>(status.byte_credits)) return;
  // One event that is being stored holds the memory of its whole block.
  const bool is_storing = 2 * load.storing_event_count >= load.block_count &&
                          load.unselected_event_count < status.slot_count;
  ++(is_storing || load.storing_event_count > load.unselected_event_count
         ? survey.storage_bound_count
         : survey.memory_bound_count);
}

}  // namespace

FilterSurvey FilterSurveyor::survey_filters(const FilterPool& filters, Time now) {
  FilterSurvey survey;
  activities_.resize(filters.get_size());
  for (size_t index = 0; index < filters.get_size(); ++index) {
    const FilterPool::Filter& filter = filters.get_filter(index);
    if (!filter.connected || filter.exclusions.any()) continue;
    ++survey.usable_count;
    if (filter.is_silent) {
      survey.silent.add_filter(index);
      continue;
    }
    const FilterStatus& status = filter.status;
    if (status.is_selection_stalled) {
      survey.stalled.add_filter(index);
      continue;
    }
    if (status.blocked_on) ++survey.blocked_counts[*status.blocked_on];
    add_load(filter, survey);

    Activity& activity = activities_[index];
    if (std::exchange(activity.decided_events, filter.decided_events) != filter.decided_events)
      activity.end_time = now + kActivityLifetime;
    if (now >= activity.end_time) continue;
    ++survey.active_count;
    if (!status.slowest_source) continue;
    FilterSurvey::LagVotes& votes = survey.lag_votes[*status.slowest_source];
    ++votes.count;
    votes.lag_sum += std::clamp<Duration>(status.slowest_source_lag, 0ns, 1h);
  }
  const auto working_count = static_cast<double>(
      std::max<size_t>(survey.usable_count - survey.silent.count - survey.stalled.count, 1));
  survey.thread_utilization /= working_count;
  survey.link_utilization /= working_count;
  return survey;
}

}  // namespace talvik
