#pragma once

#include <array>

#include "base/types.h"

namespace talvik {

/// Where events spend their time, and how busy the slots are. All values are sums since the active
/// manager took over.
struct FarmStatistics {
  enum Stage : uint8_t {
    kAssignment,  ///< From the trigger to the first assignment.
    kBuild,
    kSlotWait,
    kSelection,
    kStorage,  ///< Only kept events have this stage.
    kCommit,   ///< From the arrival of the report.
    kStageCount,
  };
  static constexpr std::array<std::string_view, kStageCount> kStageNames = {
      "assignment", "build", "slot_wait", "selection", "storage", "commit"};

  struct StageSum {
    uint64_t event_count = 0;
    double seconds = 0;
  };

  std::array<StageSum, kStageCount> stages;
  /// The time of all slots during runs. The seconds of kSelection over this are the utilization.
  double slot_seconds = 0;
  uint64_t block_count = 0;  ///< Of the events of kAssignment.

  /// Adds `event_count` events that together spent `time_sum` in `stage`.
  void add_events(Stage stage, uint64_t event_count, std::chrono::duration<double> time_sum) {
    stages[stage].event_count += event_count;
    stages[stage].seconds += time_sum.count();
  }
};

}  // namespace talvik
