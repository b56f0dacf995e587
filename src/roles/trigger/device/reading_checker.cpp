#include "roles/trigger/device/reading_checker.h"

#include <cmath>
#include <utility>

#include "base/codec.h"
#include "roles/common/run_time_bound.h"

namespace talvik {
namespace {

// A reading that no record supports is accepted after this time and this many readings.
constexpr Duration kConfirmationTime = 20ms;
constexpr size_t kConfirmationReadingCount = 5;
// Likewise, an impossible value counts as a fault of the counter and not of the reading.
constexpr Duration kFaultTime = 200ms;
constexpr size_t kFaultReadingCount = 8;
constexpr Duration kNextRecordTimeout = 500ms;
// After STOP nothing need change, so an equal reading counts as a new one after this time.
constexpr Duration kRepetitionTime = 250ms;
constexpr Duration kClockTolerance = 200ms;
constexpr Duration kMaxUnconfirmedGain = 400us;
// A restarted trigger has only the other nodes' run clock, which lags if they were paused.
constexpr Duration kFirstReadingClockTolerance = 10s;
// A wrong value that adds less dead time than lies between a few readings is accepted.
constexpr Duration kMaxDeadTimeSurplus = 5ms;
constexpr Duration kMaxClockStep = 2h;
constexpr Duration kOverrunHoldTime = 1s;
// Of events that lie beyond the limit and the readouts' buffers, and have no record.
constexpr uint64_t kMaxUnrecordedExcess = 1 << 20;
// The hardware may have a block length of its own, which only the end of its first block shows.
constexpr Duration kFirstBlockTimeout = 10min;
// The time constant with which a peak of the offered rate is forgotten.
constexpr Duration kRateDecayTime = 1s;
constexpr const char* kClockFault = "its clock is invalid until a new run starts";

int64_t add_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

int64_t subtract_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

}  // namespace

ReadingChecker::ReadingChecker(const TriggerSettings& settings,
                               const talvik_trigger_counters& counters, bool is_joining,
                               RecordQueue& records, ReadingErrors& errors,
                               const CounterCorrections& corrections, Duration unmeasured_time)
    : settings_(settings),
      records_(records),
      errors_(errors),
      accepted_(counters),
      offsets_(corrections),
      measured_dead_time_ns_(counters.dead_time_ns - unmeasured_time.count()),
      is_limit_known_(!is_joining),
      supported_time_ns_(subtract_wrapping(counters.time_ns, corrections.time_ns)),
      is_expectation_current_(!is_joining),
      block_length_(std::max(
          settings.luminosity_block,
          Duration(counters.luminosity_block_start_ns) / std::max(counters.luminosity_block, 1U))) {
  live_times_ns_.fill(
      add_wrapping(counters.time_ns - counters.dead_time_ns, corrections.dead_time_ns));
  if (const std::optional<CountDispute> dispute = std::exchange(offsets_.dispute, std::nullopt)) {
    unsupported_count_ = counters.next_event;
    supported_time_ns_ = dispute->start_time_ns;
  }
  if (corrections.time_ns != 0) clock_fault_ = kClockFault;
}

void ReadingChecker::expect_run_time(Duration run_time, Time now) {
  if (has_accepted_reading_ || get_expected_run_time(now) >= run_time) return;
  expected_run_time_ = run_time;
  expectation_time_ = now;
}

void ReadingChecker::add_reading(const Reading& reading) {
  const talvik_trigger_counters& counters = reading.counters;
  count_estimator_.add_reading(counters, std::max(settings_.rate, offered_rate_));
  if (pending_.empty()) return pending_.push_back(reading);
  const talvik_trigger_counters& previous = pending_.back().counters;
  // A plug-in repeats its last counters until it gets new ones, which confirms nothing.
  if (are_counts_equal(previous, counters) && previous.clock_ns == counters.clock_ns &&
      (reading.mode != TALVIK_TRANSITION_STOP ||
       reading.time < pending_.back().time + kRepetitionTime)) {
    return;
  }
  CounterDefect defect = find_sequence_defect(previous, counters);
  if (!defect && counters.luminosity_block == previous.luminosity_block &&
      counters.luminosity_block_start_ns != previous.luminosity_block_start_ns &&
      correct_counters(previous).luminosity_block != accepted_.luminosity_block) {
    defect = {CounterDefect::kLuminosityBlock,
              fmt::format("luminosity_block_start_ns changed from {} to {} within one block",
                          previous.luminosity_block_start_ns, counters.luminosity_block_start_ns)};
  }
  if (defect) {
    // Either may be the wrong one. The new one is next compared with the accepted counters.
    errors_.add_error(defect.description, reading.time);
    discarded_ = previous;
    pending_.clear();
  } else {
    // Until it is confirmed, `time_ns` may be too low in both readings.
    const talvik_trigger_counters latest = correct_counters(counters);
    records_.discard_late_records(correct_counters(previous).next_event,
                                  is_confirmed() ? latest.time_ns : latest.clock_ns, reading.time);
  }
  pending_.push_back(reading);
}

std::optional<UnrecordedCount> ReadingChecker::find_unrecorded_count() const {
  if (pending_.empty()) return std::nullopt;
  const EventNumber count = correct_counters(pending_.front().counters).next_event;
  // A counter that does not advance may be frozen, unless the run has just begun.
  const bool may_be_frozen = !had_last_record_ && Duration(accepted_.time_ns) >= kFaultTime;
  if (count > accepted_.next_event ? count <= records_.get_end_event() : !may_be_frozen)
    return std::nullopt;
  return UnrecordedCount{count, pending_.front().counters.time_ns,
                         subtract_wrapping(supported_time_ns_, kMaxCounterSkew.count()),
                         count_estimator_.get_fired_event()};
}

std::optional<Time> ReadingChecker::find_idle_block_end() const {
  if (pending_.empty() || pending_.back().counters.next_event != accepted_.next_event ||
      correct_counters(pending_.front().counters).luminosity_block == accepted_.luminosity_block) {
    return std::nullopt;
  }
  return pending_.front().time;
}

std::optional<Reading> ReadingChecker::take_reading(Time now, const CountEvidence& evidence) {
  while (pending_.size() >= 2) {
    const CounterDefect defect = find_defect(0);
    if (!defect) {
      if (awaits_next_record() || (needs_confirmation() && !is_confirmed())) break;
      const EventNumber supported_end =
          std::max({accepted_.next_event, records_.get_end_event(), evidence.supported_end});
      const std::optional<EventNumber> count = find_credible_count(evidence, supported_end);
      if (!count) break;
      pending_.front().is_count_unconfirmed = *count > supported_end;
      return accept_reading(*count, now);
    }
    is_count_disputed_ |= defect.kind == CounterDefect::kEventCount;
    const bool is_fault_of_record =
        defect.kind == CounterDefect::kDeadTime && is_dead_time_overestimated();
    // Any jump of a count becomes possible once enough time has passed.
    if (!find_defect(pending_.size() - 2) && !find_jump(0)) {
      pending_.pop_front();
    } else if (defect.kind == CounterDefect::kOverrun
                   ? is_confirmed()
                   : has_lasted(kFaultTime, kFaultReadingCount)) {
      correct_defect(defect, now);
    } else {
      break;
    }
    if (!is_fault_of_record) errors_.add_error(defect.description, now);
  }
  return std::nullopt;
}

std::string ReadingChecker::find_hold_reason(EventNumber limit, Time now) {
  if (now >= overrun_time_ + kOverrunHoldTime && limit > accepted_.next_event) {
    overrun_fault_.clear();
  }
  if (!clock_fault_.empty()) return clock_fault_;
  return count_fault_.empty() ? overrun_fault_ : count_fault_;
}

CounterCorrections ReadingChecker::get_corrections() const {
  CounterCorrections corrections = offsets_;
  if (has_count_fault() || unsupported_count_) corrections.dispute = {supported_time_ns_};
  return corrections;
}

std::optional<Duration> ReadingChecker::get_expected_run_time(Time now) const {
  if (!expected_run_time_) return std::nullopt;
  const Duration interval = now - expectation_time_;
  return *expected_run_time_ + interval + 2 * get_max_drift(interval);
}

Duration ReadingChecker::get_clock_tolerance() const {
  return has_accepted_reading_ || is_limit_known_ ? kClockTolerance : kFirstReadingClockTolerance;
}

talvik_trigger_counters ReadingChecker::correct_counters(const talvik_trigger_counters& raw) const {
  talvik_trigger_counters counters = raw;
  counters.luminosity_block += offsets_.luminosity_block;
  counters.luminosity_block_start_ns =
      add_wrapping(raw.luminosity_block_start_ns, offsets_.time_ns);
  counters.time_ns = add_wrapping(raw.time_ns, offsets_.time_ns);
  counters.clock_ns = std::max(add_wrapping(raw.clock_ns, offsets_.time_ns), counters.time_ns);
  counters.vetoed_count += offsets_.vetoed_count;
  counters.dead_time_ns = add_wrapping(raw.dead_time_ns, offsets_.dead_time_ns);
  // The next true dead time absorbs such a surplus.
  if (counters.dead_time_ns >= accepted_.dead_time_ns - kMaxDeadTimeSurplus.count()) {
    counters.dead_time_ns = std::max(counters.dead_time_ns, accepted_.dead_time_ns);
  }
  if (!count_fault_.empty()) {
    counters.next_event = records_.find_recorded_end(accepted_.next_event, counters.time_ns);
  }
  return counters;
}

// This process may have stalled between reading its own clock and the counters, so only the time of
// the next reading bounds the time of `pending_[index]`.
CounterDefect ReadingChecker::find_defect(size_t index) const {
  const talvik_trigger_counters counters = correct_counters(pending_[index].counters);
  const std::optional<Duration> expected = get_expected_run_time(pending_[index + 1].time);
  if (expected && counters.time_ns > accepted_.time_ns &&
      Duration(counters.time_ns) > *expected + get_clock_tolerance()) {
    const bool is_step = Duration(counters.time_ns) <= *expected + kMaxClockStep;
    return {
        is_step ? CounterDefect::kClockStep : CounterDefect::kTime,
        fmt::format("time_ns={} is {:.3f} s ahead of the time that has passed", counters.time_ns,
                    to_seconds(Duration(counters.time_ns)) - to_seconds(*expected))};
  }
  if (CounterDefect defect = find_sequence_defect(accepted_, counters)) return defect;
  if (CounterDefect defect = find_jump(index)) return defect;
  return find_count_defect(counters, pending_[index].highest_limit);
}

CounterDefect ReadingChecker::find_jump(size_t index) const {
  const talvik_trigger_counters counters = correct_counters(pending_[index].counters);
  // The time of this reading may be the wrong value.
  const int64_t end_ns = correct_counters(pending_[index + 1].counters).time_ns;
  return find_rate_defect(accepted_, counters,
                          records_.count_records(accepted_.next_event, counters.next_event),
                          Duration(std::max(end_ns, accepted_.time_ns) - accepted_.time_ns),
                          estimate_offered_rate(index));
}

// A true change of the rate also shows in the readings after `pending_[index]`, and a jump does
// not.
double ReadingChecker::estimate_offered_rate(size_t index) const {
  const talvik_trigger_counters& counters = pending_[index].counters;
  return std::max({settings_.rate, offered_rate_,
                   compute_offered_rate(counters, pending_[index + 1].counters),
                   compute_offered_rate(counters, pending_.back().counters)});
}

CounterDefect ReadingChecker::find_count_defect(const talvik_trigger_counters& counters,
                                                EventNumber limit) const {
  const EventNumber first = accepted_.next_event;
  const EventNumber end = counters.next_event;
  const std::span<const talvik_trigger_record> records =
      records_.find_records(first, counters.time_ns);
  const bool has_last_record = end == (records.empty() ? first : records.back().event + 1);
  if (records_.count_records(first, end) > records.size() ||
      records_.find_recorded_end(first, counters.time_ns - 1) > end ||
      (is_count_disputed_ && count_fault_.empty() && end > first && !has_last_record)) {
    return {CounterDefect::kEventCount,
            fmt::format("next_event={} at time_ns={} contradicts the trigger records", end,
                        counters.time_ns)};
  }
  const uint64_t excess = end - std::min(end, std::max({first, limit, inherited_count_}));
  const bool is_count_valid = std::min(excess, end - first - records_.count_records(first, end)) <=
                              settings_.buffer_event_count + kMaxUnrecordedExcess;
  if (is_count_valid && (excess == 0 || !is_limit_known_)) return {};
  return {is_count_valid ? CounterDefect::kOverrun : CounterDefect::kEventCount,
          fmt::format("next_event={} exceeds credit_limit={}", end, limit)};
}

// Returns the trigger count of the first pending reading, or `std::nullopt` to wait for evidence.
// A count that is too low is corrected by a later reading, and one that is too high never.
std::optional<EventNumber> ReadingChecker::find_credible_count(const CountEvidence& evidence,
                                                               EventNumber supported_end) const {
  const Reading& reading = pending_.front();
  const EventNumber count = correct_counters(reading.counters).next_event;
  if (count <= supported_end) return count;
  if (count <= unsupported_count_) return supported_end;
  const Duration wait_time = evidence.can_contradict ? settings_.source_timeout : 0ns;
  if (evidence.request_time < reading.time + wait_time) return std::nullopt;
  const bool is_credible =
      !evidence.can_contradict && !unsupported_count_ && is_count_plausible(count - supported_end);
  return is_credible ? count : supported_end;
}

// True if the live time of the first pending reading allows `event_count` triggers. That of the
// previous reading counts too, because the hardware may latch its counters at different times.
bool ReadingChecker::is_count_plausible(uint64_t event_count) const {
  const Duration live_time(
      subtract_wrapping(get_live_time_ns(pending_.front().counters), live_times_ns_.front()));
  return (live_time > 0ns || !has_accepted_reading_) &&
         event_count <= get_max_offered_count(live_time);
}

// It includes the time that only a correction has made dead, in which the hardware may have fired.
int64_t ReadingChecker::get_live_time_ns(const talvik_trigger_counters& raw) const {
  return subtract_wrapping(correct_counters(raw).time_ns, raw.dead_time_ns);
}

bool ReadingChecker::has_lasted(Duration duration, size_t reading_count) const {
  return pending_.size() >= reading_count &&
         pending_.back().time - pending_.front().time >= duration;
}

bool ReadingChecker::is_confirmed() const {
  return has_lasted(kConfirmationTime, kConfirmationReadingCount);
}

// True if no second value of the first pending reading supports its time or its dead time.
bool ReadingChecker::has_unsupported_time() const {
  const talvik_trigger_counters& raw = pending_.front().counters;
  const talvik_trigger_counters counters = correct_counters(raw);
  if (raw.clock_ns != 0 && raw.time_ns > raw.clock_ns) return true;
  // The `time_ns` of stopped hardware must not become the run clock.
  if (!has_accepted_reading_ &&
      Duration(counters.clock_ns) - kConfirmationTime > Duration(counters.time_ns)) {
    return true;
  }
  return Duration(counters.dead_time_ns - accepted_.dead_time_ns) > kMaxUnconfirmedGain;
}

// The number of a new block is supported by a start that follows the last one by the known length.
bool ReadingChecker::has_unexpected_block(const talvik_trigger_counters& counters) const {
  return counters.luminosity_block != accepted_.luminosity_block &&
         (counters.luminosity_block != accepted_.luminosity_block + 1 ||
          counters.luminosity_block_start_ns > counters.time_ns ||
          counters.luminosity_block_start_ns !=
              accepted_.luminosity_block_start_ns + block_length_.count());
}

// False if the next reading is enough to confirm the first pending one. No second value bounds the
// vetoes closely enough to show a flipped low bit.
bool ReadingChecker::needs_confirmation() const {
  const Reading& reading = pending_.front();
  const talvik_trigger_counters counters = correct_counters(reading.counters);
  return (reading.mode != 0 && reading.mode != TALVIK_TRANSITION_RESUME) || !expected_run_time_ ||
         records_.find_recorded_end(accepted_.next_event, counters.time_ns) < counters.next_event ||
         Duration(counters.time_ns) > *get_expected_run_time(reading.time) + kConfirmationTime ||
         has_unexpected_block(counters) || counters.vetoed_count != accepted_.vetoed_count ||
         has_unsupported_time();
}

// Without an outage, events that lack their records may be a jump of the counter. The next record
// tells which, and at a low rate it comes later than kConfirmationTime.
bool ReadingChecker::awaits_next_record() const {
  const talvik_trigger_counters counters = correct_counters(pending_.front().counters);
  return had_last_record_ && !unsupported_count_ && counters.next_event > accepted_.next_event &&
         Duration(counters.time_ns - accepted_.time_ns) < kFaultTime &&
         records_.count_records(counters.next_event - 1, UINT64_MAX) == 0 &&
         !has_lasted(kNextRecordTimeout, 0);
}

// An earlier process may have recorded more dead time than the hardware has counted: a clock step,
// or a damaged part of its record.
bool ReadingChecker::is_dead_time_overestimated() const {
  const int64_t dead_time_ns = correct_counters(pending_.front().counters).dead_time_ns;
  return !has_accepted_reading_ && dead_time_ns >= 0 && dead_time_ns < accepted_.dead_time_ns;
}

// Removes `defect` from the first pending reading and all later ones.
void ReadingChecker::correct_defect(const CounterDefect& defect, Time now) {
  const talvik_trigger_counters counters = correct_counters(pending_.front().counters);
  switch (defect.kind) {
    case CounterDefect::kTime:
      // The stamps no longer fit the run, so this only lets it count the last events and stop.
      offsets_.time_ns = subtract_wrapping(accepted_.time_ns, pending_.front().counters.time_ns);
      supported_time_ns_ = -kMaxEncodedDuration.count();
      clock_fault_ = fmt::format("{}: {}", kClockFault, defect.description);
      break;
    case CounterDefect::kClockStep: {
      // The front ends share the clock, so the run clock follows it.
      const Duration step = Duration(counters.time_ns) - *get_expected_run_time(pending_[1].time);
      *expected_run_time_ += step;
      offsets_.skipped_time += step;
      surplus_time_ += std::max(step - Duration(counters.time_ns - accepted_.time_ns), 0ns);
      count_as_dead(counters, Duration::max());
      unmeasured_time_ = std::max(unmeasured_time_ - step, 0ns);
      break;
    }
    case CounterDefect::kEventCount:
      count_fault_ = "its trigger counter is invalid: " + defect.description;
      break;
    case CounterDefect::kOverrun:
      pending_.front().highest_limit = counters.next_event;
      overrun_fault_ = "it fired beyond its limit: " + defect.description;
      overrun_time_ = now;
      break;
    case CounterDefect::kDeadTime: {
      // A counter below the measured dead time has restarted, so all of its value is new.
      const int64_t recorded_ns =
          counters.dead_time_ns >= measured_dead_time_ns_ ? measured_dead_time_ns_ : 0;
      count_as_dead(counters, is_dead_time_overestimated()
                                  ? Duration(counters.dead_time_ns - recorded_ns)
                                  : Duration::max());
      break;
    }
    case CounterDefect::kVetoCount:
      correct_vetoes(counters);
      break;
    default: {
      const bool is_new_block = counters.luminosity_block_start_ns > accepted_.time_ns &&
                                counters.luminosity_block_start_ns <= counters.time_ns;
      offsets_.luminosity_block +=
          accepted_.luminosity_block + (is_new_block ? 1 : 0) - counters.luminosity_block;
    }
  }
}

// The fault has lasted, so the readings that waited for confirmation when it began were right.
void ReadingChecker::correct_vetoes(const talvik_trigger_counters& counters) {
  const double rate = estimate_offered_rate(0);
  talvik_trigger_counters previous = discarded_ ? correct_counters(*discarded_) : accepted_;
  if (previous.time_ns < accepted_.time_ns || previous.time_ns > counters.time_ns ||
      previous.vetoed_count - accepted_.vetoed_count >
          get_max_trigger_count(rate, Duration(previous.time_ns - accepted_.time_ns))) {
    previous = accepted_;
  }
  const Duration interval(counters.time_ns - previous.time_ns);
  offsets_.vetoed_count -=
      find_veto_error(counters.vetoed_count - previous.vetoed_count, rate, interval);
  unmeasured_vetoed_count_ += get_max_trigger_count(rate, interval);
  discarded_.reset();
}

// Counts `max_time` of the interval up to `counters` as dead, or all of it if that is shorter.
void ReadingChecker::count_as_dead(const talvik_trigger_counters& counters, Duration max_time) {
  const Duration dead_time = std::min(Duration(counters.time_ns - accepted_.time_ns), max_time);
  offsets_.dead_time_ns = subtract_wrapping(accepted_.dead_time_ns + dead_time.count(),
                                            pending_.front().counters.dead_time_ns);
  unmeasured_time_ = dead_time;
}

Reading ReadingChecker::accept_reading(EventNumber next_event, Time now) {
  Reading reading = pending_.front();
  const talvik_trigger_counters raw = reading.counters;
  talvik_trigger_counters& counters = reading.counters = correct_counters(raw);
  // A clock that runs fast gains its time over many readings.
  if (surplus_time_ > 0ns) {
    const Duration dead_time(counters.dead_time_ns - accepted_.dead_time_ns);
    count_as_dead(counters, dead_time + surplus_time_);
    surplus_time_ -= unmeasured_time_ - dead_time;
    counters = correct_counters(raw);
  }
  counters.dead_time_ns = std::min(counters.dead_time_ns,
                                   accepted_.dead_time_ns + counters.time_ns - accepted_.time_ns);
  const talvik_trigger_counters& latest = pending_.back().counters;
  reading.is_steady = reading.mode == TALVIK_TRANSITION_STOP ? are_counts_equal(raw, latest)
                                                             : raw.next_event == latest.next_event;
  reading.unmeasured_time = std::exchange(unmeasured_time_, 0ns);
  reading.unmeasured_vetoed_count = std::exchange(unmeasured_vetoed_count_, 0);
  update_luminosity_block(counters, now);
  update_clock(reading, now);
  if (!is_limit_known_ || counters.next_event < inherited_count_)
    inherited_count_ = counters.next_event;
  counters.next_event = next_event;
  update_count_state(raw, reading, now);
  // The limit of an acknowledged transition has replaced that of the earlier process.
  is_limit_known_ |= reading.mode != 0;
  has_accepted_reading_ = true;
  accepted_ = counters;
  discarded_.reset();
  pending_.pop_front();
  return reading;
}

// `reading` is about to be accepted, and `raw` is what the hardware gave.
void ReadingChecker::update_count_state(const talvik_trigger_counters& raw, const Reading& reading,
                                        Time now) {
  const talvik_trigger_counters& counters = reading.counters;
  if (counters.next_event == raw.next_event) {
    is_count_disputed_ = false;
    count_fault_.clear();
    unsupported_count_.reset();
    supported_time_ns_ = raw.time_ns;
  } else if (!has_count_fault()) {
    unsupported_count_ = std::max(unsupported_count_.value_or(0), raw.next_event);
    errors_.add_error(
        fmt::format("next_event={} has no trigger record and no fragment from event={} on",
                    raw.next_event, counters.next_event),
        now);
  }
  if (counters.next_event > accepted_.next_event) {
    had_last_record_ = records_.count_records(counters.next_event - 1, counters.next_event) > 0;
  }
  live_times_ns_ = {live_times_ns_.back(), get_live_time_ns(raw)};
  const double interval_s = to_seconds(Duration(counters.time_ns - accepted_.time_ns));
  offered_rate_ = std::max(offered_rate_ * std::exp(-interval_s / to_seconds(kRateDecayTime)),
                           compute_offered_rate(accepted_, counters));
}

void ReadingChecker::update_luminosity_block(talvik_trigger_counters& counters, Time now) {
  int64_t& start_ns = counters.luminosity_block_start_ns;
  const int64_t previous_start_ns = accepted_.luminosity_block_start_ns;
  if (const uint32_t count = counters.luminosity_block - accepted_.luminosity_block; count > 0) {
    start_ns = std::clamp(start_ns, accepted_.time_ns, counters.time_ns);
    block_length_ = std::max(block_length_, Duration(start_ns - previous_start_ns) / count);
    is_block_counter_stuck_ = false;
    return;
  }
  start_ns = previous_start_ns;
  Duration timeout = is_block_counter_stuck_ ? block_length_ : 2 * block_length_;
  if (counters.luminosity_block == 0) timeout = std::max(timeout, kFirstBlockTimeout);
  if (Duration(counters.time_ns - start_ns) <= timeout) return;
  errors_.add_error(fmt::format("luminosity_block={} does not advance, so the trigger node ends "
                                "the blocks",
                                pending_.front().counters.luminosity_block),
                    now);
  is_block_counter_stuck_ = true;
  ++offsets_.luminosity_block;
  ++counters.luminosity_block;
  start_ns = counters.time_ns;
}

// Makes `reading` a lower bound of the run clock even if one of its two clock values is wrong.
void ReadingChecker::update_clock(Reading& reading, Time now) {
  talvik_trigger_counters& counters = reading.counters;
  const Reading& next = pending_[1];
  const Duration next_clock(correct_counters(next.counters).clock_ns);
  Duration clock =
      std::min(Duration(counters.clock_ns), std::max(next_clock, 0ns) - (next.time - reading.time));
  const Duration time(counters.time_ns);
  if (!expected_run_time_) expect_run_time(std::min(clock, kMaxEncodedDuration), reading.time);
  // The first reading may have waited for any time, which a later one shows.
  if (const size_t index = pending_.size() - 2; !has_accepted_reading_) {
    const Reading& latest = pending_[find_defect(index) ? 0 : index];
    expect_run_time(Duration(correct_counters(latest.counters).time_ns), latest.time);
  }
  is_expectation_current_ |= has_accepted_reading_ && counters.time_ns > accepted_.time_ns;
  const Duration tolerance =
      is_expectation_current_ ? kClockTolerance : kFirstReadingClockTolerance;
  if (clock > std::max(*get_expected_run_time(reading.time), time) + tolerance) {
    errors_.add_error(
        fmt::format("clock_ns={} is ahead of the time that has passed", clock.count()), now);
    clock = time;
  }
  clock = confirm_clock(clock);
  counters.clock_ns = std::max(clock, 0ns).count();
  expect_run_time(clock, reading.time);
  const Duration expected = *get_expected_run_time(reading.time);
  // The expectation follows the clock only as fast as two clocks can drift apart.
  const Duration drift = 4 * get_max_drift(std::chrono::abs(reading.time - expectation_time_));
  expected_run_time_ = std::clamp(clock, expected - drift, expected);
  expectation_time_ = reading.time;
}

// Returns the part of `clock`, that of the first pending reading, which is safe to use. No node
// takes a gain of the run clock back, so one that only `time_ns` or only `clock_ns` shows must
// last.
Duration ReadingChecker::confirm_clock(Duration clock) {
  const Reading& reading = pending_.front();
  const Duration lower_value(add_wrapping(
      std::min(reading.counters.time_ns, reading.counters.clock_ns), offsets_.time_ns));
  const Duration agreed = std::min(clock, std::max(lower_value, 0ns));
  if (clock <= std::max(agreed, *get_expected_run_time(reading.time)) + kMaxUnconfirmedGain) {
    clock_gain_.reset();
    return clock;
  }
  if (!clock_gain_) clock_gain_ = ClockGain{reading.time, reading.time - clock};
  for (const Reading& sample : pending_) {
    const Duration sample_clock(correct_counters(sample.counters).clock_ns);
    clock_gain_->origin = std::max(clock_gain_->origin, sample.time - std::max(sample_clock, 0ns));
  }
  if (clock_gain_->reading_count++ + pending_.size() < kConfirmationReadingCount ||
      pending_.back().time - clock_gain_->start_time < kConfirmationTime) {
    return agreed;
  }
  const Duration confirmed = reading.time - clock_gain_->origin;
  clock_gain_.reset();
  return std::max(agreed, confirmed);
}

}  // namespace talvik
