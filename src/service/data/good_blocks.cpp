#include "service/data/good_blocks.h"

#include "format/time_accounting.h"

namespace talvik {
namespace {

std::map<SourceId, uint64_t> count_missing_events(const RunIndex& run,
                                                  const LuminositySummary& block) {
  std::map<SourceId, uint64_t> counts;
  for (const MissingCount& missing : block.missing_sources) {
    counts[missing.source] = missing.event_count;
  }
  for (const SourceOutage& outage : run.outages) {
    const EventNumber first = std::max(outage.first_event, block.interval.first_event);
    const EventNumber end = std::min(outage.end_event, block.interval.end_event);
    if (outage.kind == SourceChange::kMask && first < end) counts[outage.source] += end - first;
  }
  return counts;
}

bool is_good_block(const RunIndex& run, const LuminositySummary& block,
                   const BlockConditions& conditions) {
  const TriggerInterval& interval = block.interval;
  const auto event_count = static_cast<double>(interval.end_event - interval.first_event);
  return event_count > 0 &&
         compute_dead_time_fraction(interval.dead_times, get_active_time(interval)) <=
             conditions.max_dead_time_fraction &&
         std::ranges::none_of(count_missing_events(run, block), [&](const auto& missing) {
           return (conditions.sources.empty() || conditions.sources.contains(missing.first)) &&
                  static_cast<double>(missing.second) >
                      conditions.max_missing_fraction * event_count;
         });
}

}  // namespace

std::vector<BlockRange> find_good_blocks(const RunIndex& run, const BlockConditions& conditions) {
  if (conditions.sources.lower_bound(run.start.source_count) != conditions.sources.end()) return {};
  std::vector<BlockRange> ranges;
  for (const LuminositySummary& block : run.luminosity_blocks) {
    if (!is_good_block(run, block, conditions)) continue;
    const uint32_t number = block.interval.luminosity_block;
    if (ranges.empty() || ranges.back()[1] + 1 != number) ranges.push_back({number, number});
    ranges.back()[1] = number;
  }
  return ranges;
}

}  // namespace talvik
