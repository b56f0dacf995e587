#include "roles/manager/scheduling/filter_message_checks.h"

#include <cmath>

namespace talvik {
namespace {

constexpr uint64_t kMaxEstimatedBytes = uint64_t{kMaxPayloadSize} * kMaxBlockEvents;

bool is_path_list(const PathList& paths) { return is_valid_path_list(paths, 0, kMaxPathCount); }

bool has_valid_version(const ReportedConditions& conditions) {
  return is_valid_conditions_version(conditions.version);
}

}  // namespace

bool is_well_formed(const HeldBlock& block) {
  return block.events.is_valid() && block.stages.size() == block.events.count &&
         block.estimated_bytes <= kMaxEstimatedBytes &&
         std::ranges::max(block.stages) <= EventStage::kEnded;
}

bool is_well_formed(const ProgressReport& report) {
  const auto is_in_block = [&](uint32_t index) { return index < report.events.count; };
  const BuildTimes build = report.build.value_or(BuildTimes{});
  return report.events.is_valid() && std::ranges::all_of(report.storing_indices, is_in_block) &&
         std::ranges::all_of(report.rejected, is_in_block, &RejectedEvent::index) &&
         std::ranges::all_of(report.rejected, is_path_list, &RejectedEvent::fired_paths) &&
         report.conditions.size() <= report.rejected.size() &&
         std::ranges::all_of(report.conditions, has_valid_version) &&
         std::isfinite(report.times.capped_sum + report.times.capped_square_sum) &&
         std::min(build.total, build.transfer) >= 0ns;
}

bool is_well_formed(const OutcomeReport& report, uint16_t source_count) {
  const BlockOutcome& outcome = report.outcome;
  const auto has_fired = [&](const KeptEvent& event) {
    return std::ranges::includes(report.fired_paths[event.index], event.get_paths());
  };
  return EventRange{outcome.first_event, outcome.event_count}.is_valid() &&
         outcome.kept.size() == outcome.event_count && is_well_formed(outcome, source_count) &&
         report.fired_paths.size() == outcome.event_count &&
         std::ranges::all_of(report.fired_paths, is_path_list) &&
         report.conditions.size() <= outcome.event_count &&
         std::ranges::all_of(report.conditions, has_valid_version) &&
         std::ranges::all_of(outcome.kept, has_fired);
}

}  // namespace talvik
