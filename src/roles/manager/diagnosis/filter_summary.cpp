#include "roles/manager/diagnosis/filter_summary.h"

#include <utility>

namespace talvik {
namespace {

// A filter without work keeps reporting the response times of its last block.
constexpr Duration kActivityLifetime = 1s;
// The filters that are not marked as silent have failed too if none has reported for this long.
constexpr Duration kFarmSilenceTime = 500ms;
// Each filter may report hundreds of late sources.
constexpr size_t kMaxLagVoterCount = 32;

// The blocks of `filter` can use `pool_slot_count` slots.
void add_load(const FilterState& filter, uint32_t pool_slot_count, FilterSummary& survey) {
  const FilterLoad& load = filter.load;
  const FilterStatus& status = filter.status;
  survey.slot_count += status.slot_count;
  survey.occupied_slot_count += static_cast<double>(std::clamp<int64_t>(
      load.unselected_event_count - load.unbuilt_event_count, 0, pool_slot_count));
  survey.thread_utilization += status.counters.load.get_utilization();
  survey.link_utilization += status.counters.load.link_percent / 100.0;
  if (2 * load.byte_count <= static_cast<int64_t>(status.byte_credits)) return;
  // One event that is being stored holds the memory of its whole block.
  const bool is_storing = 2 * load.storing_event_count >= load.block_count &&
                          load.unselected_event_count < pool_slot_count;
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

FilterSummary FilterSurveyor::survey_filters(const FilterTable& filters, size_t source_count,
                                             Time now) {
  FilterSummary survey;
  std::vector<const FilterStatus*> active_statuses;
  Time last_report_time;
  activities_.resize(filters.get_size());
  for (size_t index = 0; index < filters.get_size(); ++index) {
    const FilterState& filter = filters.get_filter(index);
    if (!filter.connected || filter.exclusions.any()) continue;
    ++survey.usable_count;
    Activity& activity = activities_[index];
    if (filter.load.block_count > 0) activity.build_end_time = now + kActivityLifetime;
    const bool is_builder = !filters.get_pools().is_pooled(index) || now < activity.build_end_time;
    survey.builder_count += is_builder ? 1 : 0;
    if (filter.is_silent) {
      survey.silent.add_filter(index);
      continue;
    }
    last_report_time =
        std::max({last_report_time, filter.status_time.value_or(Time{}), filter.report_send_time});
    const FilterStatus& status = filter.status;
    if (status.is_selection_stalled) {
      survey.stalled.add_filter(index);
      continue;
    }
    if (status.blocked_on) ++survey.blocked_counts[find_blocker(status, source_count)];
    add_load(filter, filters.get_pools().count_slots(index), survey);

    const uint64_t decided_count = filters.get_decided_count(index);
    if (std::exchange(activity.decided_events, decided_count) != decided_count)
      activity.end_time = now + kActivityLifetime;
    if (is_builder && now < activity.end_time) active_statuses.push_back(&status);
  }
  add_lag_votes(active_statuses, survey);
  const auto working_count = static_cast<double>(
      std::max<size_t>(survey.usable_count - survey.silent.count - survey.stalled.count, 1));
  survey.thread_utilization /= working_count;
  survey.link_utilization /= working_count;
  // Only a filter that gets a block is marked, and most filters of a large farm get none.
  if (survey.silent.count > 1 && now - last_report_time > kFarmSilenceTime)
    survey.silent.count = survey.usable_count - survey.stalled.count;
  return survey;
}

}  // namespace talvik
