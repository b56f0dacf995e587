#pragma once

#include "roles/common/run_pauses.h"
#include "talvik/trigger.h"

namespace talvik {

/// What shows that a device has obeyed a pause between two readings.
struct PauseEvidence {
  std::vector<TimeInterval> pauses;     ///< The ledger's, in order.
  bool was_paused = false;              ///< At the first reading.
  std::optional<Duration> paused_time;  ///< The device's own measurement.
};

/// Returns the parts of the pauses between the readings `previous` and `counters` that the device
/// has obeyed: `evidence` covers them, no record lies in them, and they fit into `inactive_time`.
std::vector<TimeInterval> find_obeyed_pauses(const talvik_trigger_counters& previous,
                                             const talvik_trigger_counters& counters,
                                             std::span<const talvik_trigger_record> records,
                                             Duration inactive_time, const PauseEvidence& evidence);

/// Estimates where the `inactive_time` between the readings `previous` and `counters` lies.
/// It fills `obeyed_pauses` first. The rest ends the reading if it fits after the last record, and
/// otherwise fills the longest gaps between the records. `records` must ascend and lie between the
/// readings. The result is in order.
std::vector<TimeInterval> find_inactive_intervals(const talvik_trigger_counters& previous,
                                                  const talvik_trigger_counters& counters,
                                                  std::span<const talvik_trigger_record> records,
                                                  Duration inactive_time,
                                                  std::span<const TimeInterval> obeyed_pauses);

}  // namespace talvik
