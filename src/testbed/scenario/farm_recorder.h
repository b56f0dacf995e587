#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "wire/farm_statistics.h"

namespace talvik {

/// Sums the FarmStatistics of successive managers.
class FarmRecorder {
 public:
  void record_statistics(uint64_t epoch, const FarmStatistics& farm) { epochs_[epoch] = farm; }
  /// Adds `slot_utilization`, `mean_block_events` and `stage_latency_ms`.
  void add_to_report(nlohmann::json& report) const;

 private:
  std::map<uint64_t, FarmStatistics> epochs_;
};

}  // namespace talvik
