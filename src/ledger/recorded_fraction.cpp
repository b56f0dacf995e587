#include "ledger/recorded_fraction.h"

#include "format/time_accounting.h"

namespace talvik {

uint64_t count_masked_rejections(const BlockOutcome& outcome) {
  std::vector<EventInterval> masked_indices;
  for (const MissingRange& range : outcome.missing) {
    if (range.reason != MissingReason::kMasked) continue;
    masked_indices.push_back({range.first_index, uint64_t{range.first_index} + range.count});
  }
  std::ranges::sort(masked_indices, {}, &EventInterval::first);
  uint64_t rejected_count = 0;
  uint64_t end_index = 0;
  auto kept = outcome.kept.begin();
  for (const EventInterval indices : masked_indices) {
    const uint64_t first_index = std::max(end_index, indices.first);
    end_index = std::max(end_index, indices.end);
    rejected_count += end_index - first_index;
    for (; kept != outcome.kept.end() && kept->index < end_index; ++kept) {
      if (kept->index >= first_index && !kept->is_reduced()) --rejected_count;
    }
  }
  return rejected_count;
}

RecordedFraction compute_recorded_fraction(const OutcomeCounts& counts,
                                           uint64_t masked_rejected_count, uint64_t vetoed_count,
                                           const std::vector<DeadTime>& dead_times,
                                           double uncounted_share) {
  const uint64_t selected_count = counts.accepted + counts.rejected;
  const uint64_t offered_count = selected_count + counts.incomplete + vetoed_count;
  const auto get_share = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(offered_count, 1)) *
           (1 - uncounted_share);
  };
  const double dead_share = get_share(vetoed_count) + uncounted_share;
  RecordedFraction result{
      offered_count > 0 ? get_share(selected_count - masked_rejected_count) : 1 - uncounted_share,
      {{"incomplete", get_share(counts.incomplete)}, {"masked", get_share(masked_rejected_count)}}};
  if (const double dead_seconds = to_seconds(sum_dead_times(dead_times)); dead_seconds > 0) {
    for (const auto& [reason, seconds] : group_dead_times(dead_times, &BusyCause::get_reason_name))
      result.unrecorded[reason] = dead_share * seconds / dead_seconds;
  } else {
    result.unrecorded["unknown"] = dead_share;
  }
  std::erase_if(result.unrecorded, [](const auto& element) { return element.second == 0; });
  return result;
}

}  // namespace talvik
