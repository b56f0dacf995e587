#pragma once

#include <deque>

#include "ledger/records.h"
#include "wire/trigger_control.h"

namespace talvik {

/// The times, on this manager's clock, at which one run's start, pauses and resumes were committed.
class RunTimeline {
 public:
  /// Notes the committed `state`. `is_recent` if a change of it has only just been committed.
  void handle_state(RunState state, bool is_recent, Time now);
  /// Sets `start_age`, `has_seen_start` and `pauses`.
  void fill_control(TriggerControl& control, Time now) const;

 private:
  struct Pause {
    std::optional<Time> start;
    std::optional<Time> end;
  };

  std::optional<Time> start_time_;
  bool has_seen_start_ = false;
  std::deque<Pause> pauses_;
};

}  // namespace talvik
