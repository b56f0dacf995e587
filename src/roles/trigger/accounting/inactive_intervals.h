#pragma once

#include "roles/common/run_pauses.h"
#include "talvik/trigger.h"

namespace talvik {

/// The ledger's pauses that a device may have received before a reading.
struct SentPauses {
  std::vector<TimeInterval> intervals;         ///< In order.
  Duration max_paused_time = Duration::max();  ///< Of the device, since the previous reading.
};

/// Returns the parts of `sent_pauses` between the readings `previous` and `counters` that the
/// device has obeyed: no event can have fired in them, and they fit into `inactive_time`. A pause
/// that starts by `previous` must have been in force then.
std::vector<TimeInterval> find_obeyed_pauses(const talvik_trigger_counters& previous,
                                             const talvik_trigger_counters& counters,
                                             std::span<const talvik_trigger_record> records,
                                             Duration inactive_time, const SentPauses& sent_pauses);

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
