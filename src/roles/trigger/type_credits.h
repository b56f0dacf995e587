#pragma once

#include <deque>

#include "config/tables/trigger_config.h"
#include "format/trigger_record.h"
#include "plugin/interface/trigger_device.h"
#include "roles/common/run_pauses.h"
#include "roles/trigger/device/reading_errors.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Keeps the unreleased events of each trigger type within its `max_in_flight`, for which the
/// readouts have set memory aside (journal/trigger-types.md). It serves one run.
class TypeCredits {
 public:
  TypeCredits() = default;
  /// The types of the events below `first_event` are unknown.
  TypeCredits(std::span<const TriggerTypeConfig> types, EventNumber first_event);

  /// Counts the events of `span` that it has not counted. One of unknown type counts for all types.
  void add_span(const TriggerSpan& span);
  /// Gives `device` the credit that is left if the readouts hold no event below `released_below`.
  /// It applies to the triggers from `run_time` on.
  void grant_credits(TriggerDevice& device, EventNumber released_below, Duration run_time,
                     Time now);
  /// Adds the live time of `reading` in which a type had no credit to its dead time. The spans of
  /// `reading` must have been added.
  void add_reading(TimeInterval reading, std::span<const TimeInterval> inactive_intervals);
  /// Returns the run's totals up to `end_time`, which must not decrease between calls.
  const std::vector<TypeDeadTime>& accumulate_dead_times(Duration end_time);
  /// Continues from the totals of an earlier process.
  void set_dead_times(std::vector<TypeDeadTime> dead_times) { dead_times_ = std::move(dead_times); }
  /// Reports a device that has exceeded every credit that `decided_below` allows.
  void check_overruns(EventNumber decided_below, Time now);
  std::string get_error(Time now) const { return errors_.get_error(now); }

 private:
  /// An event number that applies from a run time on.
  struct TimedEvent {
    Duration time{};
    EventNumber event = 0;
  };

  struct LimitedType : TriggerTypeConfig {
    // Each has at most the latest `max_in_flight` + 1.
    std::deque<EventNumber> certain_events;
    std::deque<EventNumber> possible_events;  // With those of unknown type.
    // After each of those: the type has no credit unless the events below this one are released.
    std::deque<TimedEvent> required_releases{TimedEvent{}};

    void add_possible_event(EventNumber event, Duration time);
  };

  /// An interval in which `type` had no credit. It may span several luminosity blocks.
  struct LimitedInterval : TimeInterval {
    TriggerType type = 0;
    std::vector<TimeInterval> inactive_intervals;
  };

  void add_reading_gap(TimeInterval reading, EventNumber released_below,
                       std::span<const TimeInterval> inactive_intervals);
  void add_dead_times(TimeInterval interval, EventNumber released_below, bool may_get_grant,
                      std::span<const TimeInterval> inactive_intervals);
  void add_unknown_events(EventNumber end_event);

  std::vector<LimitedType> types_;
  bool is_software_ = false;
  EventNumber end_event_ = 0;
  // Their `released_below`. The first one was in force kCommandTimeout before the last reading.
  std::deque<TimedEvent> grants_{TimedEvent{}};
  // In which grant_credits was called without a long gap, from the last reading on.
  std::deque<TimeInterval> write_intervals_;
  std::vector<TypeDeadTime> dead_times_;
  std::vector<LimitedInterval> pending_intervals_;  // Not yet in `dead_times_`.
  ReadingErrors errors_;
};

}  // namespace talvik
