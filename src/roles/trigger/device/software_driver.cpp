// Schedules a software trigger `trigger.lookahead` ahead, so that each trigger is synced, committed
// and announced before its time.
#include <map>

#include "base/log.h"
#include "roles/trigger/device/counter_rules.h"
#include "roles/trigger/device/device_driver.h"

namespace talvik {
namespace {

// After a longer delay of a poll, statuses may be waiting for this process.
constexpr Duration kMaxPollDelay = 50ms;
// The run clock follows that of another node if it lags by more than this.
constexpr Duration kMaxClockLag = 100ms;
// A recorded clock offset that is further from the other nodes' clocks is of another boot.
constexpr Duration kMaxSampleDelay = 1min;
// A restarted trigger waits this long for the readouts, whose run clock may beat the manager's.
constexpr Duration kClockQueryTimeout = 1s;
constexpr Duration kStartPollInterval = 1ms;
// Enough for two equal readings in a row, if one is corrupt.
constexpr int kMaxReadingCount = 4;

class SoftwareDriver final : public DeviceDriver {
 public:
  SoftwareDriver(const TriggerSettings& settings, TriggerDevice& device, Origin origin, Time now)
      : DeviceDriver(settings, device, std::move(origin), now), creation_time_(now) {}

  Duration poll_device(const Conditions& conditions, Time now) override {
    const Duration poll_interval = now - std::exchange(reading_time_, now);
    const bool has_stalled = poll_interval > settings_.tick + kMaxPollDelay;
    // A manager that was silent before the stall is awaited only for the statuses that are queued.
    if (has_stalled && !stall_end_time_ && conditions.status_age > poll_interval + kCommandTimeout)
      wait_deadline_ = now + kMaxPollDelay;
    error_.clear();
    update_credit(conditions);
    // Its triggers reach each readout only within that readout's credit.
    unmask_id_ = conditions.control.unmask_id;
    const uint32_t resync_count = conditions.control.state.resync_count;
    if (!get_run_time(now) || is_finished() ||
        (resync_count_ != resync_count && set_mode(TALVIK_TRANSITION_RESYNC, conditions, now))) {
      resync_count_ = resync_count;
    }
    if (!get_run_time(now) && !is_finished()) {
      if (!is_ready(conditions, now)) return kStartPollInterval;
      start_clock(conditions, now);
      stall_end_time_ = now;
      wait_deadline_ = kNever;
    }
    if (!get_run_time(now) || is_finished()) return settings_.tick;
    record_cause(*get_run_time(now), conditions.busy_cause);
    // A pause or a stop may have been committed meanwhile.
    if (has_stalled && !std::exchange(stall_end_time_, stall_end_time_.value_or(now)))
      return kStartPollInterval;
    follow_previous_clock(conditions, now);
    const RunPauses pauses = find_pauses(conditions, now);
    if (stall_end_time_ && now < wait_deadline_ &&
        pauses.confirmed_time < *get_run_time(*stall_end_time_) - kCommandTimeout)
      return kStartPollInterval;
    stall_end_time_.reset();
    wait_deadline_ = kNever;
    schedule_triggers(conditions, pauses, now);
    return settings_.tick;
  }

 private:
  bool is_ready(const Conditions& conditions, Time now) const {
    // Without the clock, or the times of the last triggers, only waiting shows that they have
    // fired.
    const bool has_started = has_run_started(conditions);
    const bool has_last_times =
        conditions.control.state.lost_record_end < conditions.control.issued_end;
    if (has_started && !(conditions.previous_clock && has_last_times) &&
        now < creation_time_ + settings_.lookahead) {
      return false;
    }
    if (conditions.credit_limit) return true;
    if (conditions.previous_clock) return now >= creation_time_ + kClockQueryTimeout;
    return !has_started && conditions.start_time > 0ns;
  }

  bool set_mode(uint32_t kind, const Conditions& conditions, Time now) {
    return mode_ == kind ||
           apply_transition(kind, conditions, builder_.get_counters(), now) == TALVIK_OK;
  }

  Duration get_horizon() const { return Duration(builder_.get_counters().time_ns); }

  // Time is scheduled late after a stall or a pause, when the cause may be another one.
  void record_cause(Duration end_time, BusyCause cause) {
    causes_.erase(causes_.begin(), causes_.upper_bound(get_horizon()));
    const auto entry = causes_.try_emplace(end_time, cause).first;
    if (entry != causes_.begin() && std::prev(entry)->second == entry->second)
      causes_.erase(std::prev(entry));
  }

  // Vetoes the triggers before `end_time`.
  void add_outage(Duration end_time, BusyCause cause) {
    outage_end_ = end_time;
    causes_[end_time] = cause;
  }

  // Other nodes' clocks, which are only lower bounds, have set the run clock to `run_time`. At
  // least one tick is vetoed, so that a luminosity block is marked also if the horizon lies beyond
  // it.
  void add_unmeasured_outage(Duration run_time) {
    unmeasured_end_ = std::max(run_time, get_horizon() + settings_.tick);
    add_outage(*unmeasured_end_, BusyCause::kUnmeasured);
  }

  void start_clock(const Conditions& conditions, Time now) {
    const bool has_started = has_run_started(conditions);
    // A clock that resumed at the end of the record would understate every later commit time.
    const bool is_interrupted =
        has_started && !conditions.previous_clock && !conditions.is_start_time_measured;
    Duration run_time = std::max(conditions.previous_clock.value_or(conditions.start_time),
                                 get_horizon() - settings_.lookahead);
    if (!is_interrupted) {
      const std::optional<Duration> recorded_time = find_recorded_time(run_time, now);
      run_time = recorded_time.value_or(run_time);
      if (has_started && !recorded_time) {
        add_unmeasured_outage(run_time);
      } else {
        record_clock_offset(run_time, now);
        add_outage(run_time,
                   conditions.previous_clock || has_started ? kTriggerId : conditions.busy_cause);
      }
    }
    builder_.add_lost_events(conditions.control.issued_end, run_time);
    if (is_interrupted) {
      if (!has_record_ended_) {
        spdlog::warn("run={} was interrupted: no node kept its clock", conditions.status.run);
      }
      return finish_run();
    }
    if (!has_record_ended_ && !set_mode(TALVIK_TRANSITION_START, conditions, now)) return;
    clock_.add_sample(run_time, now);
    if (has_record_ended_) finish_run();
  }

  // Returns `run_time` minus the host's clock, modulo 2^64. That clock is the monotonic one, but
  // begins at a random value in each boot. See journal/generator-restarts.md.
  uint64_t compute_clock_offset(Duration run_time, Time now) const {
    return static_cast<uint64_t>((run_time - now.time_since_epoch()).count()) - settings_.boot_id;
  }

  // Returns the recorded run clock, of which `run_time` is an estimate. Unset if the record is of
  // another boot or host.
  std::optional<Duration> find_recorded_time(Duration run_time, Time now) const {
    const Duration delay(static_cast<int64_t>(static_cast<uint64_t>(corrections_.time_ns) -
                                              compute_clock_offset(run_time, now)));
    if (delay <= -kMaxSampleDelay || delay >= kMaxSampleDelay) return std::nullopt;
    return run_time + delay;
  }

  void record_clock_offset(Duration run_time, Time now) {
    corrections_.time_ns = static_cast<int64_t>(compute_clock_offset(run_time, now));
    builder_.set_corrections(corrections_);
  }

  // All samples from which the clock has started may have been delayed.
  void follow_previous_clock(const Conditions& conditions, Time now) {
    const Duration max_lag = kMaxClockLag + 4 * get_max_drift(now - creation_time_);
    const Duration previous_clock = conditions.previous_clock.value_or(0ns);
    if (previous_clock <= *get_run_time(now) + max_lag) return;
    clock_.add_sample(previous_clock, now);
    add_unmeasured_outage(previous_clock);
  }

  void schedule_triggers(const Conditions& conditions, const RunPauses& pauses, Time now) {
    const RunState state = conditions.status.state;
    Duration end_time = *get_run_time(now);
    if (state == RunState::kRunning) end_time += settings_.lookahead;
    if (state == RunState::kPaused) end_time = std::min(end_time, pauses.confirmed_time);
    end_time = std::min(end_time, pauses.stop_time);
    if (state == RunState::kRunning && !was_paused_) veto_growing_lag(*get_run_time(now));
    while (get_horizon() < end_time && schedule_segment(conditions, pauses.pauses, end_time, now)) {
    }
    // A successor takes a recorded offset as proof that one clock has measured all later time.
    if (unmeasured_end_ && get_horizon() >= *unmeasured_end_) {
      unmeasured_end_.reset();
      record_clock_offset(*get_run_time(now), now);
    }
    was_paused_ = state == RunState::kPaused;
    if (state >= RunState::kDraining || get_horizon() >= pauses.stop_time) finish_run();
  }

  // The triggers of one stall fire late, as those of hardware are read late. A process that then
  // falls further behind is saturated, and would never catch up.
  void veto_growing_lag(Duration run_time) {
    const Duration lag = run_time - std::max(get_horizon(), outage_end_);
    const Duration previous_lag = std::exchange(lag_, lag);
    if (previous_lag > 0ns && lag >= std::max(previous_lag, kMaxPollDelay))
      add_outage(run_time, {BusyCause::kTriggerCpu, 0});
  }

  // Schedules up to the next change of the conditions. Returns false if it made no progress.
  bool schedule_segment(const Conditions& conditions, std::span<const TimeInterval> pauses,
                        Duration end_time, Time now) {
    const Duration run_time = *get_run_time(now);
    const Duration start_time = get_horizon();
    uint32_t mode = conditions.control.state.is_resync_requested || conditions.needs_final_count
                        ? uint32_t{TALVIK_TRANSITION_HOLD}
                        : uint32_t{TALVIK_TRANSITION_RESUME};
    const auto pause = std::ranges::find_if(
        pauses, [start_time](const TimeInterval& other) { return other.end > start_time; });
    if (pause != pauses.end() && pause->start <= start_time) {
      mode = TALVIK_TRANSITION_PAUSE;
      end_time = std::min(end_time, pause->end);
    } else {
      if (pause != pauses.end()) end_time = std::min(end_time, pause->start);
      if (was_paused_ && run_time - start_time > kCommandTimeout)
        outage_end_ = std::max(outage_end_, run_time);
    }
    const bool is_outage = start_time < outage_end_;
    if (is_outage) end_time = std::min(end_time, outage_end_);
    BusyCause cause = conditions.busy_cause;
    if (const auto past = causes_.upper_bound(start_time); past != causes_.end()) {
      end_time = std::min(end_time, past->first);
      cause = past->second;
    }
    if (!set_mode(mode, conditions, now)) return false;
    device_.set_credit_limit(is_outage ? 0 : conditions.credit_limit.value_or(0), now);
    device_.schedule_triggers(std::min(run_time, end_time), end_time);
    highest_horizon_ = std::max(highest_horizon_, end_time);
    const std::optional<talvik_trigger_counters> counters = read_valid_counters(now);
    if (!counters) return false;
    if (mode != TALVIK_TRANSITION_RESUME) final_count_ = counters->next_event;
    add_reading(*counters, mode == TALVIK_TRANSITION_PAUSE ? std::nullopt : std::optional(cause),
                now);
    return get_horizon() > start_time;
  }

  // The counters change only in `schedule_triggers`, so two readings in a row must be equal.
  std::optional<talvik_trigger_counters> read_valid_counters(Time now) {
    std::optional<talvik_trigger_counters> previous;
    for (int attempt = 0; attempt < kMaxReadingCount; ++attempt) {
      talvik_trigger_counters counters{};
      if (read_counters(counters, now) != TALVIK_OK) continue;
      if (previous && are_counts_equal(*previous, counters)) {
        const std::string defect = find_defect(counters);
        if (defect.empty()) return counters;
        error_ = "invalid counters: " + defect;
        break;
      }
      if (previous) reading_errors_.add_error("two readings of the same counters differ", now);
      previous = counters;
    }
    return std::nullopt;
  }

  std::string find_defect(const talvik_trigger_counters& counters) const {
    if (Duration(counters.time_ns) > highest_horizon_) {
      return fmt::format("time_ns={} exceeds horizon_ns={}", counters.time_ns,
                         highest_horizon_.count());
    }
    if (counters.next_event > std::max(highest_limit_, get_next_event())) {
      return fmt::format("next_event={} exceeds credit_limit={}", counters.next_event,
                         highest_limit_);
    }
    return find_sequence_defect(builder_.get_counters(), counters).description;
  }

  Time creation_time_;
  std::optional<Time> stall_end_time_;      // Set until a status confirms the time before it.
  Time wait_deadline_ = kNever;             // For that status.
  std::optional<Duration> unmeasured_end_;  // Set until the horizon has passed it.
  Duration highest_horizon_{};
  Duration lag_{};         // Of the horizon behind the run clock, at the start of the last poll.
  Duration outage_end_{};  // Earlier triggers are vetoed, because nothing could have fired them.
  std::map<Duration, BusyCause> causes_;  // Of the unscheduled time up to each run time.
};

}  // namespace

std::unique_ptr<DeviceDriver> create_software_driver(const TriggerSettings& settings,
                                                     TriggerDevice& device,
                                                     DeviceDriver::Origin origin, Time now) {
  return std::make_unique<SoftwareDriver>(settings, device, std::move(origin), now);
}

}  // namespace talvik
