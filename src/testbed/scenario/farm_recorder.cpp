#include "testbed/scenario/farm_recorder.h"

#include <nlohmann/json.hpp>

namespace talvik {
namespace {

double compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

}  // namespace

void FarmRecorder::add_to_report(nlohmann::json& report) const {
  FarmStatistics total;
  for (const auto& [epoch, farm] : epochs_) {
    total.slot_seconds += farm.slot_seconds;
    total.block_count += farm.block_count;
    for (size_t index = 0; index < FarmStatistics::kStageCount; ++index) {
      total.stages[index].event_count += farm.stages[index].event_count;
      total.stages[index].seconds += farm.stages[index].seconds;
    }
  }
  report["slot_utilization"] =
      compute_ratio(total.stages[FarmStatistics::kSelection].seconds, total.slot_seconds);
  report["mean_block_events"] =
      compute_ratio(total.stages[FarmStatistics::kAssignment].event_count, total.block_count);
  for (size_t index = 0; index < FarmStatistics::kStageCount; ++index) {
    report["stage_latency_ms"][FarmStatistics::kStageNames[index]] =
        1e3 * compute_ratio(total.stages[index].seconds, total.stages[index].event_count);
  }
}

}  // namespace talvik
