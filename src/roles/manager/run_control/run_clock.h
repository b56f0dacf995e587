#pragma once

#include "roles/common/run_time_bound.h"
#include "roles/common/trigger_window.h"
#include "roles/manager/run_control/run_timeline.h"

namespace talvik {

/// Relates the manager's clock to one run's clock, without synchronized clocks, and holds the
/// records of its undecided triggers.
class RunClock {
 public:
  void handle_status(const TriggerStatus& status, Time now);
  /// The span must be valid. It is ignored if the record of an earlier undecided event is missing.
  void handle_records(TriggerRecords records, EventNumber decided_below, Time now);
  /// For a standby, whose clock the trigger does not echo.
  void add_sample(std::optional<Duration> run_time, Time now) {
    lower_bound_.add_sample(run_time, now);
  }
  /// For the clock that a readout has kept. Has no effect once the trigger has answered.
  void add_readout_sample(std::optional<Duration> run_time, Time now);
  /// Drops the records of any other trigger process, and ignores them from now on. `incarnation`
  /// may have lost them, and put their events in another luminosity block.
  void set_record_owner(uint64_t incarnation);
  /// True if the trigger process `incarnation` was the previous owner, and had given each of
  /// `events` the stamp, type and luminosity block that it has now.
  bool are_records_unchanged(uint64_t incarnation, EventInterval events) const;
  void release_below(EventNumber event) {
    triggers_.release_below(event);
    previous_triggers_.release_below(event);
  }
  void release_overtaking_events(const ReleaseState& released) {
    triggers_.release_overtaking_events(released);
  }
  RunTimeline& get_timeline() { return timeline_; }

  /// A value that the run clock had not passed at `time`. Unset until the trigger has answered.
  std::optional<Duration> get_upper_bound(Time time) const;
  std::optional<Duration> get_lower_bound(Time time) const {
    return lower_bound_.get_run_time(time);
  }

  /// Includes triggers whose time has not come. A lookup is a binary search over a few hundred
  /// spans.
  const TriggerWindow& get_triggers() const { return triggers_; }
  /// Every lower event has fired, and is decided or in get_triggers().
  EventNumber get_fired_end() const { return fired_end_; }
  /// The time of the event before get_fired_end(). Unset if its record is lost.
  std::optional<Duration> get_last_stamp() const { return last_stamp_; }
  void update_fired_end(Time now);
  /// The time at which get_fired_end() can next grow, unless more records arrive.
  Time get_next_firing_time() const;
  /// The time since `event` fired; 0 if it has not, or is not in get_triggers().
  Duration get_event_age(EventNumber event, Time now) const;
  /// Notes after each commit that the ledger has counted the events up to `undecided.end`, and that
  /// `undecided.first` is the oldest without an outcome.
  void set_undecided_events(EventInterval undecided, Time now);
  /// Like get_event_age for that event. Without its time, the age counts from a call of
  /// set_undecided_events that included it.
  Duration get_oldest_event_age(Time now) const;

 private:
  void raise_fired_end(EventNumber event);

  uint64_t incarnation_ = 0;
  std::optional<Duration> offset_;  // An upper bound of the run clock minus the manager's clock.
  Time offset_time_;
  RunTimeBound lower_bound_;
  uint64_t record_owner_ = 0;
  TriggerWindow triggers_;
  uint64_t previous_owner_ = 0;
  TriggerWindow previous_triggers_;
  EventNumber fired_end_ = 0;
  std::optional<Duration> last_stamp_;
  EventNumber oldest_event_ = 0;
  std::optional<Time> oldest_event_time_;  // Unset while every counted event is decided.
  EventNumber dated_end_ = 0;              // The lower events were counted by `oldest_event_time_`.
  RunTimeline timeline_;
};

}  // namespace talvik
