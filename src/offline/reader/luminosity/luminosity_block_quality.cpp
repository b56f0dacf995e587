#include "offline/reader/luminosity/luminosity_block_quality.h"

#include "format/time_accounting.h"

namespace talvik {
namespace {

bool exceeds_share(uint64_t event_count, double fraction, const TriggerInterval& block) {
  return static_cast<double>(event_count) >
         fraction * static_cast<double>(block.end_event - block.first_event);
}

/// Returns the most events that lack any one of the required sources.
uint64_t count_missing_events(const LuminosityBlockView& block, const BlockConditions& conditions) {
  std::map<SourceId, uint64_t> counts;
  uint64_t max_count = 0;
  const auto add_counts = [&](const std::vector<MissingCount>& missing_sources) {
    for (const auto& [source, event_count] : missing_sources) {
      if (!conditions.sources.empty() && !conditions.sources.contains(source)) continue;
      max_count = std::max(max_count, counts[source] += event_count);
    }
  };
  add_counts(block.summary.missing_sources);
  if (block.quality) add_counts(block.quality->masked_sources);
  counts.clear();
  if (block.reference) add_counts(block.reference->outages);
  return max_count;
}

/// Returns the ReferenceLuminosityBlock::outages of the block `index`.
std::vector<MissingCount> count_outage_events(const RunIndex& run, size_t index) {
  const LuminositySummary& summary = run.luminosity_blocks[index];
  std::map<SourceId, std::set<std::pair<EventNumber, EventNumber>>> intervals;
  for (const SourceOutage& outage : run.outages) {
    const EventNumber first = std::max(outage.first_event, summary.interval.first_event);
    const EventNumber end = std::min(outage.end_event, summary.interval.end_event);
    if (outage.kind != SourceChange::kGap && first < end)
      intervals[outage.source].emplace(first, end);
  }
  if (intervals.empty()) return {};
  std::map<SourceId, uint64_t> missing_counts;
  for (const auto& counts :
       {summary.missing_sources, run.get_block_quality(index).masked_sources}) {
    for (const auto& [source, event_count] : counts) missing_counts[source] += event_count;
  }
  std::vector<MissingCount> outages;
  for (const auto& [source, source_intervals] : intervals) {
    uint64_t event_count = 0;
    EventNumber counted_end = 0;
    for (const auto& [first, end] : source_intervals) {
      if (end <= counted_end) continue;
      event_count += end - std::max(first, counted_end);
      counted_end = end;
    }
    if (event_count > missing_counts[source]) outages.push_back({source, event_count});
  }
  return outages;
}

/// Returns the number of events that lack a source that is not masked, if the counts determine it.
/// The selection did not run on those, whichever sources an analysis needs.
std::optional<uint64_t> count_unselected_events(const LuminosityBlockView& block) {
  if (block.quality && block.quality->masked_sources.empty()) return block.summary.incomplete;
  uint64_t max_count = 0;
  uint64_t total_count = 0;
  for (const MissingCount& missing : block.summary.missing_sources) {
    max_count = std::max(max_count, missing.event_count);
    total_count += missing.event_count;
  }
  if (max_count < std::min(total_count, block.summary.incomplete)) return std::nullopt;
  return max_count;
}

/// Returns the block whose events stand for those of `block`, which must outlive the result.
LuminosityBlockView get_judged_view(const LuminosityBlockView& block) {
  if (!block.reference) return block;
  return {block.menus,    block.reference->summary, block.reference->quality,
          false,          block.has_error_count,    {},
          block.reference};
}

uint32_t compute_event_flags(const LuminosityBlockView& block, const BlockConditions& conditions) {
  const TriggerInterval& interval = block.summary.interval;
  uint32_t flags = 0;
  const std::optional<uint64_t> unselected_count = count_unselected_events(block);
  if (!unselected_count ||
      exceeds_share(std::max(count_missing_events(block, conditions), *unselected_count),
                    conditions.max_missing_fraction, interval)) {
    flags |= LuminosityBlockDetails::kMissingSources;
  }
  if (block.quality &&
      exceeds_share(block.quality->selection_errors, conditions.max_error_fraction, interval)) {
    flags |= LuminosityBlockDetails::kSelectionErrors;
  }
  return flags;
}

float compute_selected_fraction(const LuminosityBlockView& block) {
  const TriggerInterval& interval = block.summary.interval;
  const std::optional<uint64_t> unselected_count = count_unselected_events(block);
  if (!unselected_count || !block.quality || !block.has_error_count) return -1;
  if (interval.first_event == interval.end_event) return 1;
  return static_cast<float>(
      1 - static_cast<double>(*unselected_count + block.quality->selection_errors) /
              static_cast<double>(interval.end_event - interval.first_event));
}

/// A later change may start at the `first_event` of an empty block, and does not apply to it.
size_t get_menu_version(const LuminosityBlockView& block) {
  const TriggerInterval& interval = block.summary.interval;
  return interval.first_event == interval.end_event
             ? block.menus.get_version_before(interval.first_event)
             : block.menus.get_version(interval.first_event);
}

void add_block(std::vector<LuminosityBlockRange>& ranges, uint32_t block) {
  if (ranges.empty() || ranges.back()[1] + 1 != block) ranges.push_back({block, block});
  ranges.back()[1] = block;
}

}  // namespace

bool has_sources(uint16_t source_count, const BlockConditions& conditions) {
  return conditions.sources.lower_bound(source_count) == conditions.sources.end();
}

std::optional<ReferenceLuminosityBlock> create_reference_block(
    const LuminositySummary& summary, const std::optional<LuminosityBlockQuality>& quality,
    std::vector<MissingCount> outages) {
  if (outages.empty() && summary.incomplete == 0 &&
      (!quality || (quality->selection_errors == 0 && quality->masked_sources.empty()))) {
    return std::nullopt;
  }
  ReferenceLuminosityBlock reference{summary, quality, std::move(outages)};
  reference.summary.path_counts.clear();
  return reference;
}

std::optional<ReferenceLuminosityBlock> find_reference_block(const RunIndex& run, size_t index) {
  const std::vector<LuminositySummary>& blocks = run.luminosity_blocks;
  const EventNumber event = blocks.at(index).interval.first_event;
  if (event != blocks[index].interval.end_event) {
    std::vector<MissingCount> outages = count_outage_events(run, index);
    if (outages.empty()) return std::nullopt;
    return create_reference_block(blocks[index], run.get_block_quality(index), std::move(outages));
  }
  if (event > run.start.first_event) {
    const auto previous = std::ranges::partition_point(
        blocks, [&](const LuminositySummary& block) { return block.interval.end_event < event; });
    if (previous == blocks.end()) return std::nullopt;
    const size_t previous_index = previous - blocks.begin();
    return create_reference_block(*previous, run.get_block_quality(previous_index),
                                  count_outage_events(run, previous_index));
  }
  LuminositySummary summary{{.first_event = event, .end_event = event + 1}};
  LuminosityBlockQuality quality;
  const InitialOutages outages = run.get_initial_outages(index);
  for (const SourceId source : outages.masked_sources)
    quality.masked_sources.push_back({source, 1});
  for (const SourceId source : outages.down_sources) summary.missing_sources.push_back({source, 1});
  summary.incomplete = summary.missing_sources.empty() ? 0 : 1;
  return create_reference_block(summary, quality);
}

// A reader asks for each block, and the text may have 768 KiB. Its keys are sorted.
bool is_playback_run(std::string_view plugins) { return plugins.starts_with(R"({"playback":)"); }

bool is_count_lower_bound(const RunIndex& run) {
  return !run.block_qualities.empty() &&
         (run.block_qualities.back().uncertainty.flags & Uncertainty::kCountIsLowerBound) != 0;
}

LuminosityBlockView get_block_view(const RunIndex& run, const RunMenu& menus, size_t index) {
  return {menus,
          run.luminosity_blocks.at(index),
          run.get_block_quality(index),
          intersects(run.lost_blocks, {index, index + 1}),
          !run.block_qualities.empty(),
          run.trigger_details.get_block_vetoes(index),
          find_reference_block(run, index),
          is_playback_run(run.start.plugins)};
}

uint32_t compute_quality_flags(const LuminosityBlockView& block,
                               const BlockConditions& conditions) {
  using Details = LuminosityBlockDetails;
  const TriggerInterval& interval = block.summary.interval;
  const uint64_t event_count = interval.end_event - interval.first_event;
  const Duration active_time = get_active_time(interval);
  uint32_t flags = compute_event_flags(get_judged_view(block), conditions);
  if (event_count == 0) {
    // Omitting a live block because it is empty would select blocks by the measured quantity.
    if (get_live_time(interval) <= 0ns) flags |= Details::kNoEvents;
  } else if (block.menus.get_version(interval.first_event) !=
             block.menus.get_version(interval.end_event - 1)) {
    flags |= Details::kMixedPrescales;
  }
  if (compute_dead_time_fraction(interval.dead_times, active_time) >
      conditions.max_dead_time_fraction) {
    flags |= Details::kDeadTime;
  }
  if (has_unmeasured_time(interval)) flags |= Details::kUncertain;
  if (block.is_playback) flags |= Details::kPlayback;
  if (block.has_lost_events) flags |= Details::kLostEvents;
  if (!block.quality) return flags | Details::kQualityUnknown;
  if (!block.has_error_count && conditions.max_error_fraction < 1)
    flags |= Details::kQualityUnknown;
  if (block.quality->conditions_versions.size() > 1) flags |= Details::kMixedConditions;
  const Uncertainty& uncertainty = block.quality->uncertainty;
  if ((uncertainty.flags & Uncertainty::kCountIsLowerBound) != 0)
    flags |= Details::kCountIsLowerBound;
  if ((uncertainty.flags & Uncertainty::kCountDisputed) != 0) flags |= Details::kCountDisputed;
  if ((uncertainty.flags & Uncertainty::kTimesLost) != 0) flags |= Details::kTimesLost;
  if (exceeds_share(uncertainty.event_count, conditions.max_uncertain_fraction, interval) ||
      uncertainty.live_time > conditions.max_uncertain_fraction * active_time) {
    flags |= Details::kUncertain;
  }
  return flags;
}

LuminosityBlockEntry create_block_row(const LuminosityBlockView& block,
                                      const BlockConditions& conditions) {
  const LuminositySummary& summary = block.summary;
  const TriggerInterval& interval = summary.interval;
  LuminosityBlockEntry details{
      {{{interval.luminosity_block, interval.first_event, interval.end_event,
         interval.start_time.count(), interval.end_time.count(), interval.paused_time.count(),
         sum_dead_times(interval.dead_times).count(), interval.vetoed_count, summary.accepted,
         summary.rejected, summary.incomplete}},
       block.vetoes.paused_count,
       block.vetoes.uncertain_count},
      summary.reduced};
  details.live_time_ns = get_live_time(interval).count();
  for (const auto& [type, duration] : block.vetoes.type_dead_times)
    details.type_dead_times_ns[type] = duration.count();
  details.quality_flags = compute_quality_flags(block, conditions);
  details.selected_fraction = compute_selected_fraction(get_judged_view(block));
  if (block.quality) {
    details.conditions_versions = block.quality->conditions_versions;
    if (block.has_error_count)
      details.selection_errors = static_cast<int64_t>(block.quality->selection_errors);
    details.uncertain_live_time_ns = block.quality->uncertainty.live_time.count();
    details.uncertain_events = static_cast<int64_t>(block.quality->uncertainty.event_count);
  }
  details.prescales = block.menus.get_prescales(get_menu_version(block));
  std::vector<PathCount> counts;
  add_path_counts(counts, summary.path_counts);
  // An accepted event has a path or an error, so then the run's release counted no paths.
  const bool is_counted =
      !counts.empty() || summary.accepted <= (block.quality ? block.quality->selection_errors : 0);
  counts.resize(details.prescales.size());
  for (const PathCount& count : counts) {
    details.fired.push_back(is_counted ? static_cast<int64_t>(count.fired) : -1);
    details.kept.push_back(is_counted ? static_cast<int64_t>(count.kept) : -1);
  }
  return details;
}

std::vector<LuminosityBlockRange> find_good_blocks(const RunIndex& run,
                                                   const BlockConditions& conditions) {
  std::vector<LuminosityBlockRange> ranges;
  if (!has_sources(run.start.source_count, conditions)) return ranges;
  for (size_t index = 0; index < run.luminosity_blocks.size(); ++index) {
    const LuminosityBlockView block = get_block_view(run, run.menus, index);
    if (compute_quality_flags(block, conditions) == 0)
      add_block(ranges, block.summary.interval.luminosity_block);
  }
  return ranges;
}

std::vector<LuminosityBlockRange> find_good_blocks(const RunReader& run,
                                                   const BlockConditions& conditions,
                                                   std::vector<LuminosityBlockRange>* missing) {
  std::vector<LuminosityBlockRange> ranges;
  if (!has_sources(run.get_info().source_count, conditions)) return ranges;
  for (const LuminosityBlockDetails& block : run.read_block_details(conditions)) {
    if (block.quality_flags == 0) add_block(ranges, block.luminosity_block);
    if (missing != nullptr && (block.quality_flags & LuminosityBlockDetails::kMissingFiles) != 0) {
      add_block(*missing, block.luminosity_block);
    }
  }
  return ranges;
}

}  // namespace talvik
