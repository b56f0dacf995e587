#include "roles/manager/scheduling/filter_message_checks.h"

#include <cmath>

namespace talvik {
namespace {

constexpr uint64_t kMaxEstimatedBytes = uint64_t{kMaxPayloadSize} * kMaxBlockEvents;

bool is_path_list(const PathList& paths) { return is_valid_path_list(paths, 0, kMaxPathCount); }

bool has_valid_version(const ReportedConditions& conditions) {
  return is_valid_conditions_version(conditions.version);
}

bool is_valid_progress(const AttemptProgress& progress) {
  const auto is_in_block = [&](uint32_t index) { return index < progress.events.count; };
  const BuildTimes build = progress.build.value_or(BuildTimes{});
  return progress.events.is_valid() &&
         std::ranges::all_of(progress.storing, is_in_block, &KeptVerdict::index) &&
         std::ranges::all_of(progress.storing, is_path_list, &KeptVerdict::fired_paths) &&
         std::ranges::all_of(progress.rejected, is_in_block, &RejectedEvent::index) &&
         std::ranges::all_of(progress.rejected, is_path_list, &RejectedEvent::fired_paths) &&
         (progress.owners.empty() || progress.owners.size() == progress.rejected.size()) &&
         progress.conditions.size() <= progress.rejected.size() &&
         std::ranges::all_of(progress.conditions, has_valid_version) &&
         std::min(build.total, build.transfer) >= 0ns;
}

}  // namespace

bool is_well_formed(const HeldBlock& block) {
  return block.events.is_valid() && block.stages.size() == block.events.count &&
         block.estimated_bytes <= kMaxEstimatedBytes &&
         std::ranges::max(block.stages) <= EventStage::kEnded;
}

bool is_well_formed(const ProgressReport& report) {
  return std::ranges::all_of(report.attempts, is_valid_progress) &&
         (!report.times ||
          std::isfinite(report.times->capped_sum + report.times->capped_square_sum));
}

bool is_well_formed(const OutcomeReport& report, uint16_t source_count) {
  const BlockOutcome& outcome = report.outcome;
  const auto has_fired = [](const PathList& fired_paths, const KeptEvent& event) {
    return is_path_list(fired_paths) && std::ranges::includes(fired_paths, event.get_paths());
  };
  return EventRange{outcome.first_event, outcome.event_count}.is_valid() &&
         is_well_formed(outcome, source_count) &&
         (!has_several_parts(outcome) || is_well_formed(KeptEvents{outcome})) &&
         std::ranges::equal(report.fired_paths, outcome.kept, has_fired) &&
         report.conditions.size() <= outcome.kept.size() &&
         std::ranges::all_of(report.conditions, has_valid_version);
}

}  // namespace talvik
