// Where events have spent their time (journal/overhead.md).
#pragma once

#include <algorithm>
#include <array>

#include "base/codec.h"

namespace talvik {

/// A duration in a message or a record of which there are many. It saturates at 71 minutes.
using Microseconds = uint32_t;

constexpr Microseconds to_microseconds(Duration duration) {
  return std::clamp<int64_t>(std::chrono::ceil<std::chrono::microseconds>(duration).count(), 0,
                             UINT32_MAX);
}

enum class LatencyStage : uint8_t {
  kAssignment,  ///< From the trigger to the assignment of the attempt that won.
  kBuild,
  kSlotWait,
  kSelection,
  kStorage,
  kReport,  ///< The rest: the wait for a report, and the way of the messages.
  kCommit,  ///< From the arrival of the report.
};
inline constexpr std::array<std::string_view, 7> kLatencyStageNames = {
    "assignment", "build", "slot_wait", "selection", "storage", "report", "commit"};

/// An event that has missed the latency limit. Its stages add up to its latency.
struct LateEvent {
  EventNumber event = 0;
  std::array<Microseconds, kLatencyStageNames.size()> stage_times{};  ///< By LatencyStage.
  SourceId last_source = 0;  ///< The event's block waited longest for it.
  TALVIK_FIELDS(event, stage_times, last_source)
};

/// An event's overhead is its latency without its selection time.
struct OverheadCount {
  Microseconds upper_bound = 0;
  uint32_t event_count = 0;
  TALVIK_FIELDS(upper_bound, event_count)
};

/// Describes the outcomes that its manager has committed since its previous such record.
struct EventTimings {
  static constexpr uint16_t kFirstLedgerVersion = 7;
  static constexpr size_t kMaxLateEventCount = 1000;
  RunNumber run = 0;
  std::vector<OverheadCount> overheads;
  std::vector<LateEvent> late_events;  ///< The first kMaxLateEventCount.
  TALVIK_FIELDS(run, overheads, late_events)
};

}  // namespace talvik
