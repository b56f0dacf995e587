#include "roles/manager/diagnosis/filter_summary.h"

#include <utility>

namespace talvik {
namespace {

// A filter without work keeps reporting the response times of its last block.
constexpr Duration kActivityLifetime = 1s;
// Each filter may report hundreds of late sources.
constexpr size_t kMaxLagVoterCount = 32;

void add_load(const FilterPool::Filter& filter, FilterSummary& survey) {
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

// The failure of most readouts, or of several storage nodes, points to what they share.
NodeId find_blocker(const FilterStatus& status, size_t source_count) {
  const NodeId node = *status.blocked_on;
  const size_t max_count = node.role == Role::kReadout ? std::max<size_t>(source_count / 2, 1) : 1;
  return status.blocking_node_count > max_count ? NodeId{node.role, BusyCause::kNoIndex} : node;
}

void add_lag_votes(const std::vector<const FilterStatus*>& statuses, FilterSummary& survey) {
  const size_t voter_count = std::min(statuses.size(), kMaxLagVoterCount);
  for (size_t voter = 0; voter < voter_count; ++voter) {
    for (const LateSource late : statuses[voter * statuses.size() / voter_count]->late_sources) {
      FilterSummary::LagVotes& votes = survey.lag_votes[late.source];
      ++votes.count;
      votes.lag_sum += late.lag_ms * 1ms;
    }
  }
  std::erase_if(survey.lag_votes,
                [&](const auto& entry) { return 2 * entry.second.count <= voter_count; });
  if (const auto votes = survey.lag_votes.extract(LateSource::kAllSources))
    survey.common_lag = votes.mapped().get_mean_lag();
}

}  // namespace

FilterSummary FilterSurveyor::survey_filters(const FilterPool& filters, size_t source_count,
                                             Time now) {
  FilterSummary survey;
  std::vector<const FilterStatus*> active_statuses;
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
    if (status.blocked_on) ++survey.blocked_counts[find_blocker(status, source_count)];
    add_load(filter, survey);

    Activity& activity = activities_[index];
    if (std::exchange(activity.decided_events, filter.decided_events) != filter.decided_events)
      activity.end_time = now + kActivityLifetime;
    if (now < activity.end_time) active_statuses.push_back(&status);
  }
  add_lag_votes(active_statuses, survey);
  const auto working_count = static_cast<double>(
      std::max<size_t>(survey.usable_count - survey.silent.count - survey.stalled.count, 1));
  survey.thread_utilization /= working_count;
  survey.link_utilization /= working_count;
  return survey;
}

}  // namespace talvik
