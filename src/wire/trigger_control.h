// The part of a ManagerStatus that only the trigger gets.
#pragma once

#include "format/trigger_record.h"
#include "ledger/trigger_state.h"

namespace talvik {

/// A pause of the run, by the time from its commits to the sending of the status.
struct RunPause {
  std::optional<Duration> start_age;  ///< Unset if the manager did not see the pause begin.
  std::optional<Duration> end_age;    ///< Unset until the run is resumed.
  TALVIK_FIELDS(start_age, end_age)
};

struct TriggerControl {
  uint64_t incarnation = 0;    ///< Of the last TriggerReservation, or 0.
  EventNumber issued_end = 0;  ///< Likewise.
  TriggerState state;
  /// Empty, at the end of the committed luminosity blocks.
  TriggerInterval next_block;
  uint64_t vetoed_count = 0;     ///< In the committed luminosity blocks.
  Duration inactive_time{};      ///< Their dead and paused time.
  Duration start_age{};          ///< A lower bound of the time since the run's start was committed.
  std::vector<RunPause> pauses;  ///< The latest ones, in order.
  TALVIK_FIELDS(incarnation, issued_end, state, next_block, vetoed_count, inactive_time, start_age,
                pauses)
};

}  // namespace talvik
