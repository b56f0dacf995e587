#pragma once

#include <deque>
#include <optional>

#include "format/trigger_record.h"
#include "roles/trigger/device/count_estimator.h"
#include "roles/trigger/device/counter_rules.h"
#include "roles/trigger/device/evidence_collector.h"
#include "roles/trigger/record/record_queue.h"
#include "roles/trigger/trigger_settings.h"

namespace talvik {

/// One reading of the hardware's counters, and the state of the driver when it arrived.
struct Reading {
  talvik_trigger_counters counters{};
  Time time;
  uint64_t sequence = 0;  ///< Of the latest transition.
  uint32_t mode = 0;      ///< RESUME, PAUSE, HOLD or STOP once acknowledged, and else 0.
  BusyCause busy_cause;
  EventNumber highest_limit = 0;        ///< That this process has written.
  std::optional<Duration> paused_time;  ///< See TriggerDevice::get_paused_time. It is unchecked.

  // ReadingChecker sets these.
  /// In a mode that fires nothing: the later readings show that the hardware obeys it.
  bool is_steady = false;
  bool is_count_unconfirmed = false;  ///< No record or fragment shows its last event.
  /// The time that counts as dead since the last reading, because its live time is unknown.
  Duration unmeasured_time{};
  /// A bound of the vetoes since the last reading, if their counter had to be corrected.
  uint64_t unmeasured_vetoed_count = 0;
};

/// Passes on only those readings that the credit limit, the elapsed time, the records, the
/// fragments and the neighbouring readings allow. The counters are cumulative, so a discarded
/// reading loses nothing. A wrong value that lasts is corrected in all later readings. See
/// journal/hardware-input.md.
class ReadingChecker {
 public:
  /// `counters` are the last true ones, and include `corrections`. If `is_joining`, an earlier
  /// process has written a limit that this one does not know. The hardware may not have counted
  /// `unmeasured_time` of the dead time in `counters`. The references must outlive the checker.
  ReadingChecker(const TriggerSettings& settings, const talvik_trigger_counters& counters,
                 bool is_joining, RecordQueue& records, ReadingErrors& errors,
                 const CounterCorrections& corrections = {}, Duration unmeasured_time = {});

  /// Notes that the hardware's clock may have reached `run_time`. Has no effect once a reading has
  /// been accepted.
  void expect_run_time(Duration run_time, Time now);
  /// `records` must already have the records that the device gave with `reading`.
  void add_reading(const Reading& reading);
  /// Set unless the records support the count of the next reading.
  std::optional<UnrecordedCount> find_unrecorded_count() const;
  /// Returns the time of the next reading if that ends a luminosity block, and no reading has
  /// counted a further event.
  std::optional<Time> find_idle_block_end() const;
  /// Returns the next confirmed reading. Its counters can follow those of the last result.
  /// `evidence` is needed only after `find_unrecorded_count` has returned a value.
  std::optional<Reading> take_reading(Time now, const CountEvidence& evidence = {});

  /// Returns why the trigger must be held, or an empty string. `limit` is the present credit limit.
  std::string find_hold_reason(EventNumber limit, Time now);
  /// The time that the hardware's clock has skipped.
  Duration get_skipped_time() const { return offsets_.skipped_time; }
  /// Those of the last result of `take_reading`.
  CounterCorrections get_corrections() const;
  /// Returns a bound of the triggers that are offered in `interval`.
  uint64_t get_max_offered_count(Duration interval) const {
    return get_max_trigger_count(std::max(settings_.rate, offered_rate_), interval);
  }
  /// True if the last accepted event has a record.
  bool has_last_record() const { return had_last_record_; }

 private:
  bool has_count_fault() const { return !count_fault_.empty(); }
  std::optional<Duration> get_expected_run_time(Time now) const;
  Duration get_clock_tolerance() const;
  talvik_trigger_counters correct_counters(const talvik_trigger_counters& raw) const;
  CounterDefect find_defect(size_t index) const;
  CounterDefect find_jump(size_t index) const;
  CounterDefect find_count_defect(const talvik_trigger_counters& counters, EventNumber limit) const;
  std::optional<EventNumber> find_credible_count(const CountEvidence& evidence,
                                                 EventNumber supported_end) const;
  bool is_count_plausible(uint64_t event_count) const;
  int64_t get_live_time_ns(const talvik_trigger_counters& raw) const;
  double estimate_offered_rate(size_t index) const;
  bool has_lasted(Duration duration, size_t reading_count) const;
  bool is_confirmed() const;
  bool has_unsupported_time() const;
  bool has_unexpected_block(const talvik_trigger_counters& counters) const;
  bool needs_confirmation() const;
  bool awaits_next_record() const;
  bool is_dead_time_overestimated() const;
  void correct_defect(const CounterDefect& defect, Time now);
  void correct_vetoes(const talvik_trigger_counters& counters);
  void count_as_dead(const talvik_trigger_counters& counters, Duration max_time);
  Reading accept_reading(EventNumber next_event, Time now);
  void update_count_state(const talvik_trigger_counters& raw, const Reading& reading, Time now);
  void update_luminosity_block(talvik_trigger_counters& counters, Time now);
  void update_clock(Reading& reading, Time now);
  Duration confirm_clock(Duration clock);

  const TriggerSettings& settings_;
  RecordQueue& records_;
  ReadingErrors& errors_;
  talvik_trigger_counters accepted_;
  CountEstimator count_estimator_{accepted_};
  bool has_accepted_reading_ = false;
  std::deque<Reading> pending_;  // As they were read. Each can follow the one before it.
  // The last of the pending readings that a contradiction has discarded, as it was read.
  std::optional<talvik_trigger_counters> discarded_;
  CounterCorrections offsets_;
  const int64_t measured_dead_time_ns_;  // That earlier processes have recorded.
  double offered_rate_ = 0;              // The peak of the accepted readings, in Hz. It decays.

  bool is_limit_known_;
  EventNumber inherited_count_ = 0;  // Under the limit of an earlier process, even if disputed.
  bool had_last_record_ = false;     // The last accepted event had a record.
  bool is_count_disputed_ = false;  // A record contradicts the counter, so only records confirm it.
  std::string count_fault_;         // While it is set, the records give the count.
  // Set while the counter is ahead of the records and fragments: the highest count that was so.
  std::optional<EventNumber> unsupported_count_;
  int64_t supported_time_ns_;  // The hardware's, at the last reading whose count was accepted.
  // The hardware's live time at the last two accepted readings, the older first.
  std::array<int64_t, 2> live_times_ns_;
  std::string overrun_fault_;
  Time overrun_time_;

  std::string clock_fault_;
  std::optional<Duration> expected_run_time_;  // At `expectation_time_`.
  Time expectation_time_;
  // After a join, only an advancing `time_ns` shows that `expected_run_time_` does not lag. That of
  // stopped hardware never advances.
  bool is_expectation_current_;
  struct ClockGain {
    Time start_time;
    Time origin;               // The latest start of the run that a reading since then has implied.
    size_t reading_count = 0;  // Of those that were accepted.
  };
  std::optional<ClockGain> clock_gain_;
  Duration surplus_time_{};  // The part of the skipped time that is not yet counted as dead.
  Duration unmeasured_time_{};
  uint64_t unmeasured_vetoed_count_ = 0;

  Duration block_length_;  // The longest known.
  bool is_block_counter_stuck_ = false;
};

}  // namespace talvik
