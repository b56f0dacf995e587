// Follows trigger hardware. Its checked counters give the run's totals. If the trigger counter is
// lost or wrong, the run ends with the triggers on which all sources agree, as a lower bound.
#include "base/log.h"
#include "roles/trigger/device/device_driver.h"
#include "roles/trigger/device/freeze_detector.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kResponseTimeout = 1s;
constexpr Duration kBusyTimeout = 1s;
// Hardware without live time for this long has raised its busy level.
constexpr Duration kBusyLevelTime = 100ms;
// After a longer delay its watchdog may have done so, and it takes as long to clear the level.
constexpr Duration kMaxPollDelay = 20ms;
constexpr int kNoRunResultCount = 50;
// Hardware takes longer than this to lose its power and return.
constexpr Duration kMinPowerCycleTime = 500ms;
// The readouts are asked for fragments only if START is pending for longer.
constexpr Duration kStartAnswerTime = 100ms;
// Between two counts of the fragments, while full readouts drain.
constexpr Duration kDrainInterval = 500ms;
// The end of a luminosity block or of the run waits this long for the readouts to check its count.
constexpr Duration kEvidenceTimeout = 200ms;
// ReadingChecker accepts no run clock that leads the hardware's by more.
constexpr Duration kMaxClockLead = 200ms;
// Bounds the work that a wrong stamp can cause.
constexpr Duration kMaxUncountedTime = 2h;

class HardwareDriver final : public DeviceDriver {
 public:
  HardwareDriver(const TriggerSettings& settings, TriggerDevice& device,
                 EvidenceCollector& evidence, const CounterCorrections& corrections,
                 Duration unmeasured_time, Origin origin, bool is_first_process, Time now)
      : DeviceDriver(settings, device, std::move(origin), now),
        evidence_(evidence),
        phase_(is_first_process ? Phase::kStarting : Phase::kJoining),
        checker_(settings, get_recorded_counters(), !is_first_process, records_, reading_errors_,
                 corrections, unmeasured_time),
        may_have_fired_(!is_first_process) {
    builder_.set_corrections(corrections);
  }

  Duration poll_device(const Conditions& conditions, Time now) override {
    if (is_finished()) {
      resync_count_ = conditions.control.state.resync_count;
      return settings_.tick;
    }
    if (now - poll_time_ > kMaxPollDelay && poll_time_ - live_reading_time_ < kBusyLevelTime)
      stall_end_time_ = now;
    poll_time_ = now;
    error_.clear();
    update_credit(conditions);
    if (conditions.previous_clock) {
      checker_.expect_run_time(std::max(*conditions.previous_clock, conditions.start_time), now);
    }
    if (phase_ == Phase::kJoining) join_run(conditions, now);
    if (phase_ == Phase::kStarting) start_run(conditions, now);
    if (phase_ == Phase::kRunning) {
      const bool was_enabled = mode_ == TALVIK_TRANSITION_RESUME;
      update_mode(conditions, now);
      if (!read_device(conditions, was_enabled, now)) interrupt_run(conditions, now);
    }
    const std::optional<UnrecordedCount> count = checker_.find_unrecorded_count();
    const CountEvidence evidence =
        count && phase_ == Phase::kRunning ? evidence_.check_count(*count, now) : CountEvidence{};
    while (!is_finished() && !awaits_block_evidence(now)) {
      const std::optional<Reading> reading = checker_.take_reading(now, evidence);
      if (!reading) break;
      handle_reading(conditions, *reading, now);
    }
    if (phase_ == Phase::kCountingFragments && !is_finished()) count_fragments(conditions, now);
    if (is_finished()) {
      error_.clear();
    } else if (error_.empty()) {
      error_ = find_error(now);
    }
    return kPollInterval;
  }

 private:
  enum class Phase : uint8_t { kJoining, kStarting, kRunning, kCountingFragments };

  talvik_trigger_counters get_recorded_counters() const {
    talvik_trigger_counters counters = builder_.get_counters();
    // The end of the run has closed the block in which the hardware stays.
    if (has_record_ended_) --counters.luminosity_block;
    return counters;
  }

  // A block's marks are final once it has ended. No event waits, because none has been counted.
  bool awaits_block_evidence(Time now) {
    const std::optional<Time> reading_time = checker_.find_idle_block_end();
    return reading_time && phase_ == Phase::kRunning &&
           count_freeze_.awaits_evidence(*reading_time, kEvidenceTimeout, now);
  }

  void join_run(const Conditions& conditions, Time now) {
    const int result =
        apply_transition(TALVIK_TRANSITION_JOIN, conditions, builder_.get_counters(), now);
    if (result == TALVIK_OK) phase_ = Phase::kRunning;
    if (!confirm_lost_run(result, now)) return;
    if (has_fired_ || has_run_started(conditions) || conditions.previous_clock)
      return interrupt_run(conditions, now);
    // The run starts again only if it is certain that no filter has one of its events.
    const std::optional<EventNumber> assigned_end = conditions.status.assigned_end;
    filter_deadline_ = std::min(filter_deadline_, now + settings_.source_timeout);
    if (!assigned_end && now < filter_deadline_) return;
    if (!assigned_end || *assigned_end > get_next_event()) return interrupt_run(conditions, now);
    no_run_count_ = 0;
    no_run_time_ = filter_deadline_ = kNever;
    phase_ = Phase::kStarting;
  }

  void start_run(const Conditions& conditions, Time now) {
    resync_count_ = conditions.control.state.resync_count;
    if (!may_send_start(now)) return;
    if (!has_sent_start_ && !conditions.credit_limit && conditions.start_time == 0ns) {
      reading_time_ = now;
      return;
    }
    has_sent_start_ = true;
    if (conditions.credit_limit > get_next_event() && !std::exchange(may_have_fired_, true))
      unfired_time_ = now;
    checker_.expect_run_time(conditions.start_time, now);
    talvik_trigger_counters counters = builder_.get_counters();
    counters.clock_ns = counters.time_ns = counters.dead_time_ns = conditions.start_time.count();
    if (apply_transition(TALVIK_TRANSITION_START, conditions, counters, now) == TALVIK_OK) {
      phase_ = Phase::kRunning;
    }
  }

  // An earlier START may have taken effect without an acknowledgement. If the hardware has lost its
  // power since, another one would use the numbers of its triggers again.
  bool may_send_start(Time now) {
    if (!may_have_fired_ || (unfired_time_ && now - *unfired_time_ < kStartAnswerTime)) return true;
    const CountEvidence evidence = evidence_.check_start(get_next_event(), now);
    if (evidence.supported_end > get_next_event()) {
      has_fired_ = true;
      phase_ = Phase::kJoining;
      return false;
    }
    unfired_time_ = std::max(unfired_time_, evidence.request_time);
    if (!has_sent_start_) reading_time_ = now;
    return unfired_time_ && now - *unfired_time_ < kMinPowerCycleTime;
  }

  // The run clock leads the hardware's after a stall between reading the two, so a reading must
  // agree. The latest one is unchecked, and cannot end the run alone.
  bool has_duration_passed(Duration duration, Time now) const {
    const Duration end_time = duration + checker_.get_skipped_time();
    const Duration max_lead = Duration(latest_counters_.time_ns) >= end_time ? 0ns : kMaxClockLead;
    return duration > 0ns && get_run_time(now) >= end_time + max_lead;
  }

  void update_mode(const Conditions& conditions, Time now) {
    const TriggerState& state = conditions.control.state;
    is_stopping_ |= has_record_ended_ || conditions.status.state >= RunState::kDraining ||
                    has_duration_passed(conditions.status.run_duration, now);
    hold_reason_ = checker_.find_hold_reason(conditions.credit_limit.value_or(0), now);
    if (hold_reason_.empty() && count_freeze_.is_frozen()) {
      hold_reason_ = fmt::format(
          "its trigger counter stands still at next_event={}, although every source has fragments "
          "of later triggers",
          get_next_event());
    }
    // Only a transition shows when a lower limit has taken effect.
    if (const uint64_t id = conditions.control.unmask_id; id != 0 && id != requested_unmask_id_) {
      requested_unmask_id_ = id;
      reset_mode();
    }
    uint32_t kind = TALVIK_TRANSITION_RESUME;
    if (is_stopping_) {
      kind = TALVIK_TRANSITION_STOP;
    } else if (applied_resync_count_ != state.resync_count) {
      kind = TALVIK_TRANSITION_RESYNC;
    } else if (conditions.status.state == RunState::kPaused) {
      kind = TALVIK_TRANSITION_PAUSE;
    } else if (state.is_resync_requested || !hold_reason_.empty() || conditions.needs_final_count) {
      kind = TALVIK_TRANSITION_HOLD;
    }
    if (kind != mode_ &&
        apply_transition(kind, conditions, builder_.get_counters(), now) == TALVIK_OK &&
        kind == TALVIK_TRANSITION_RESYNC) {
      applied_resync_count_ = state.resync_count;
    }
    device_.set_credit_limit(conditions.credit_limit.value_or(0), now);
  }

  // True once the hardware has given TALVIK_NO_RUN for long enough to rule out a corrupt result.
  bool confirm_lost_run(int result, Time now) {
    if (result == TALVIK_OK) no_run_count_ = 0;
    if (result != TALVIK_NO_RUN) return false;
    no_run_time_ = now;
    return ++no_run_count_ >= kNoRunResultCount;
  }

  // Returns false if the hardware has lost the run.
  bool read_device(const Conditions& conditions, bool was_enabled, Time now) {
    talvik_trigger_counters counters{};
    const int result = read_counters(counters, now);
    if (result == TALVIK_OK) {
      // Hardware that is busy while the buffers are less than half full is so by itself. The
      // backlog of an outage does not count, because the buffers have grown for it.
      const bool is_half_empty =
          credit_ > conditions.status.released.count_unreleased_below(get_next_event());
      if (is_half_empty) peak_credit_ = std::max(peak_credit_, credit_);
      const bool has_capacity = !conditions.is_storage_limited && !conditions.is_source_hold &&
                                (is_half_empty || (peak_credit_ && credit_ > *peak_credit_ / 2)) &&
                                conditions.credit_limit > counters.next_event;
      BusyCause cause = conditions.busy_cause;
      const bool is_held =
          conditions.control.state.is_resync_requested || cause == BusyCause::kResync;
      const bool is_resuming = !was_enabled && was_paused_;
      if (!is_held && has_capacity && stall_end_time_ > now - kMaxPollDelay) cause = kTriggerId;
      if (!is_held &&
          (!hold_reason_.empty() || (has_capacity && !is_resuming && cause != kTriggerId)))
        cause = BusyCause::kHardware;
      // Each small gain of credit brings a moment of live time, which does not end the busy state.
      needs_credit_ = mode_ == TALVIK_TRANSITION_RESUME && !has_capacity &&
                      dead_reading_time_ > reading_time_ - kMaxPollDelay;
      checker_.add_reading(
          {counters, now, get_sequence(), mode_, cause, highest_limit_, device_.get_paused_time()});
    }
    return !confirm_lost_run(result, now);
  }

  void handle_reading(const Conditions& conditions, const Reading& reading, Time now) {
    const talvik_trigger_counters& counters = reading.counters;
    if (reading.time >= no_run_time_) {
      no_run_time_ = kNever;
      reading_errors_.add_error("the result TALVIK_NO_RUN did not last", now);
    }
    if (counters.clock_ns > clock_ns_) {
      clock_ns_ = counters.clock_ns;
      clock_.add_sample(Duration(clock_ns_), reading.time);
      reading_time_ = now;
    }
    if (std::exchange(event_count_, counters.next_event) != counters.next_event) firing_time_ = now;
    resync_count_ = applied_resync_count_;
    check_busy_level(conditions, counters, now);
    // The record is final once it has ended, although hardware may go on counting time.
    if (has_record_ended_) {
      records_.release_records(counters, now);
    } else {
      record_reading(conditions, reading, now);
    }
    if (phase_ == Phase::kRunning && mode_ != 0 && reading.mode == mode_ &&
        reading.sequence == get_sequence()) {
      confirm_mode(conditions, reading, now);
    }
  }

  void record_reading(const Conditions& conditions, const Reading& reading, Time now) {
    builder_.add_uncertainty(
        {.live_time = reading.unmeasured_time + check_dead_time_counter(reading, now),
         .vetoed_count = reading.unmeasured_vetoed_count});
    const CounterCorrections previous = std::exchange(corrections_, checker_.get_corrections());
    corrections_.start_delay = previous.start_delay;
    corrections_.start_paused_time = previous.start_paused_time;
    measure_start_delay(conditions, reading, now);
    builder_.set_corrections(corrections_);
    const bool is_paused = std::exchange(reading_mode_, reading.mode) == reading.mode &&
                           reading.mode == TALVIK_TRANSITION_PAUSE;
    // A wrong counter moves events between the luminosity blocks on both sides of the reading.
    const bool has_uncounted_trigger = count_freeze_.add_reading(reading, records_, now);
    const bool is_disputed = evidence_.take_contradiction() || has_uncounted_trigger ||
                             reading.is_count_unconfirmed || previous.dispute ||
                             corrections_.dispute;
    const Uncertainty dispute{.flags = is_disputed ? Uncertainty::kCountDisputed : uint8_t{0}};
    builder_.add_uncertainty(dispute);
    const bool is_measured =
        reading.unmeasured_time == 0ns && corrections_.skipped_time == previous.skipped_time;
    const BusyCause cause = is_measured ? reading.busy_cause : BusyCause::kUnmeasured;
    add_reading(reading.counters, is_paused ? std::nullopt : std::optional(cause), now,
                {find_pauses(conditions, now).pauses, was_paused_, measure_paused_time(reading)});
    builder_.add_uncertainty(dispute);
    paused_time_ = reading.paused_time;
    was_paused_ = conditions.status.state == RunState::kPaused ||
                  (was_paused_ && reading.mode != TALVIK_TRANSITION_RESUME);
  }

  // Returns the live time that the vetoes or the credit limit contradict.
  Duration check_dead_time_counter(const Reading& reading, Time now) {
    const Duration uncertain_time = dead_time_freeze_.add_reading(reading);
    if (uncertain_time > 0ns) {
      reading_errors_.add_error(
          fmt::format("dead_time_ns={} stands still, although the hardware vetoes triggers or has "
                      "no credit",
                      reading.counters.dead_time_ns),
          now);
    }
    return uncertain_time;
  }

  // A wrong counter of the time in PAUSE cannot change the run's live time, and only a reading that
  // spans kCommandTimeout depends on it.
  std::optional<Duration> measure_paused_time(const Reading& reading) const {
    if (paused_time_ < 0ns || reading.paused_time < paused_time_) return std::nullopt;
    return *reading.paused_time - *paused_time_;
  }

  // `reading` follows the acknowledgement of the present mode and of the limit that came with it.
  void confirm_mode(const Conditions& conditions, const Reading& reading, Time now) {
    if (std::exchange(unmask_id_, requested_unmask_id_) != requested_unmask_id_) {
      unmask_event_ = reading.counters.next_event;
    }
    if (mode_ == TALVIK_TRANSITION_RESUME) return;
    if (mode_ == TALVIK_TRANSITION_STOP) {
      if (!stop_time_) {
        stop_time_ = now;
        final_count_time_ = reading.time + settings_.source_timeout;
      }
      // Hardware whose other counters do not freeze must not keep the run open.
      if (reading.is_steady || now - std::max(*stop_time_, firing_time_) > kResponseTimeout)
        return check_final_count(conditions, now);
    }
    if (reading.is_steady) {
      final_count_ = reading.counters.next_event;
    } else {
      reading_errors_.add_error("the counters changed after PAUSE, HOLD or STOP was acknowledged",
                                now);
      reset_mode();
    }
  }

  // Only the readouts can show that the counter has missed events. If the last event has a record,
  // a single readout does not outweigh both.
  void check_final_count(const Conditions& conditions, Time now) {
    if (has_record_ended_) return finish_run();
    if (checker_.get_corrections().dispute) return await_support(conditions, now);
    if (checker_.has_last_record()) {
      if (count_freeze_.awaits_evidence(*stop_time_, kEvidenceTimeout, now)) return;
      const Agreement agreement = count_freeze_.find_final_agreement();
      if (agreement != Agreement::kNone)
        builder_.add_uncertainty({.flags = Uncertainty::kCountDisputed});
      if (agreement < Agreement::kSole) return finish_run();
      // The fragments of a sole witness make the count a lower bound, but add no event.
      if (agreement == Agreement::kAll) last_stamp_ns_ = count_freeze_.get_last_stamp_ns();
      return await_fragments(now);
    }
    const CountEvidence evidence = evidence_.check_start(event_count_, now);
    if (evidence.supported_end > event_count_) return await_fragments(now);
    if (evidence.request_time >= stop_time_ || now - *stop_time_ > settings_.source_timeout)
      finish_run();
  }

  // One source's fragments confirm a disputed counter, so the readings continue until none is due.
  void await_support(const Conditions& conditions, Time now) {
    const CountEvidence evidence = evidence_.check_start(event_count_, now);
    const bool awaits_release =
        evidence.has_full_readout && conditions.status.decided_below < event_count_;
    final_count_time_ =
        std::max(final_count_time_, (awaits_release ? now : firing_time_) + kDrainInterval);
    if (evidence.request_time >= final_count_time_) await_fragments(now);
  }

  // With every event decided, the credit cannot grow, so hardware that needs more waits forever.
  void check_busy_level(const Conditions& conditions, const talvik_trigger_counters& counters,
                        Time now) {
    const int64_t live_time_ns = counters.time_ns - counters.dead_time_ns;
    const bool was_live = std::exchange(live_time_ns_, live_time_ns) != live_time_ns;
    if (was_live) live_reading_time_ = now;
    if (std::exchange(dead_time_ns_, counters.dead_time_ns) != counters.dead_time_ns)
      dead_reading_time_ = now;
    if (was_live || conditions.is_storage_limited || mode_ != TALVIK_TRANSITION_RESUME ||
        credit_.value_or(0) == 0 || conditions.status.decided_below < counters.next_event) {
      busy_start_time_.reset();
    } else if (!busy_start_time_) {
      busy_start_time_ = now;
    }
  }

  std::string find_error(Time now) const {
    if (has_lost_run_) return "the hardware has lost the run, which ends with the last fragments";
    if (phase_ != Phase::kCountingFragments && now - reading_time_ > kResponseTimeout) {
      return reading_errors_.get_error(now).empty()
                 ? "the hardware does not answer"
                 : "the hardware does not answer with valid counters";
    }
    if (!hold_reason_.empty()) return "the hardware is held, because " + hold_reason_;
    if (!busy_start_time_ || reading_time_ - *busy_start_time_ < kBusyTimeout) return {};
    return fmt::format(
        "the hardware stays busy although it has credit={} and all buffers are empty; if it needs "
        "a larger margin, raise readout.buffer_size",
        credit_.value_or(0));
  }

  // The hardware's clock starts when START arrives, so it omits the time that START was under way.
  // The first readings may have been delayed too.
  void measure_start_delay(const Conditions& conditions, const Reading& reading, Time now) {
    if (!awaits_start_delay_) return;
    const Duration start_age = conditions.control.start_age + conditions.status_age;
    if (!first_reading_time_) {
      first_reading_time_ = now;
      // Until the managers have the run clock, they date each command from the commit of the start.
      early_pauses_ = find_run_pauses(conditions.control, conditions.control.start_age, 0ns);
    }
    if (reading.time < *first_reading_time_ + kStartAnswerTime && !is_stopping_) return;
    awaits_start_delay_ = false;
    const Duration delay = start_age - *get_run_time(now);
    if (delay <= kRunStartTimeout + 2 * get_max_drift(start_age) || corrections_.time_ns != 0)
      return;
    // A late START sets the clock to the time that had passed before it was sent.
    const Duration send_time = *get_run_time(*first_reading_time_);
    const Duration stop_time = std::clamp(early_pauses_.stop_time, send_time, send_time + delay);
    corrections_.start_delay =
        stop_time - send_time - early_pauses_.sum_paused_time({send_time, stop_time});
    corrections_.start_paused_time = delay - corrections_.start_delay;
  }

  void interrupt_run(const Conditions& conditions, Time now) {
    if (!has_record_ended_) {
      spdlog::warn("run={} was interrupted: the trigger hardware has lost it",
                   conditions.status.run);
    }
    has_lost_run_ = true;
    const Duration run_time = get_run_time(now).value_or(conditions.previous_clock.value_or(0ns));
    loss_time_ = std::min(run_time, find_pauses(conditions, now).stop_time);
    await_fragments(now);
  }

  void await_fragments(Time now) {
    if (has_record_ended_) return finish_run();
    phase_ = Phase::kCountingFragments;
    if (!stop_time_) final_count_time_ = std::min(filter_deadline_, now + settings_.source_timeout);
    next_count_time_ = final_count_time_;
    // A readout's timeout for a missing fragment starts only once its event is counted.
    if (has_lost_run_) next_count_time_ = std::min(final_count_time_, now + kDrainInterval);
  }

  // Counts the events that have a record, and then those on which all sources agree.
  void count_fragments(const Conditions& conditions, Time now) {
    talvik_trigger_counters counters = builder_.get_counters();
    const EventNumber previous_end = counters.next_event;
    const int64_t start_ns = counters.time_ns;
    const int64_t max_time_ns = start_ns + (has_lost_run_ ? kMaxUncountedTime.count() : 0);
    const EventNumber recorded_end = records_.find_recorded_end(previous_end, max_time_ns);
    // A record that follows a lost one needs the counter as a second witness.
    const EventNumber confirmed_end =
        std::max(recorded_end, has_lost_run_ ? latest_counters_.next_event : 0);
    // Disputed events have fired before the last reading.
    const EventNumber searched_end = std::max(previous_end, searched_end_);
    CountedTriggers counted{
        searched_end, last_stamp_ns_.value_or(
                          corrections_.dispute ? corrections_.dispute->start_time_ns : start_ns)};
    for (const talvik_trigger_record& record : records_.find_records(previous_end, max_time_ns)) {
      if (record.event < confirmed_end) counted = {record.event + 1, record.time_ns};
    }
    const std::optional<TailEvidence> tail =
        evidence_.check_tail(counted, max_time_ns, next_count_time_, now);
    if (!tail) return;
    last_stamp_ns_ = tail->agreed.stamp_ns;
    searched_end_ = tail->agreed.end_event;
    // A front end with flow control delivers the rest only once the counted events are released.
    const bool awaits_release = tail->has_full_readout && !has_outcomes_;
    if (searched_end_ > searched_end) {
      counters.time_ns = std::max(start_ns, *last_stamp_ns_);
    } else if (!awaits_release) {
      skip_known_events(conditions, *tail);
    }
    counters.next_event = std::max({previous_end, skipped_end_, searched_end_ - stampless_count_});
    const bool has_progress = searched_end_ > searched_end;
    has_outcomes_ = conditions.status.decided_below >= counters.next_event;
    const bool is_early = next_count_time_ < final_count_time_;
    is_draining_ = has_progress || is_early || awaits_release;
    // The hardware's dead time and luminosity blocks in that interval are lost.
    const Duration length(counters.time_ns - start_ns);
    builder_.add_uncertainty({length, counters.next_event - recorded_end,
                              length > 0ns ? checker_.get_max_offered_count(length) : 0});
    add_reading(counters, BusyCause::kHardware, now);
    if (!is_draining_) return finish_with_lower_bound();
    resync_count_ = conditions.control.state.resync_count;
    next_count_time_ =
        has_progress ? now : std::min(now + kDrainInterval, is_early ? final_count_time_ : kNever);
  }

  // Continues the search after the events that an earlier process has counted. Without the stamp of
  // the last one, as many later fragments may be of those triggers, under wrong numbers.
  void skip_known_events(const Conditions& conditions, const TailEvidence& tail) {
    const ManagerStatus& status = conditions.status;
    CountedTriggers stamped = tail.stamped;
    if (status.last_stamp && status.fired_end > stamped.end_event)
      stamped = {status.fired_end, status.last_stamp->count()};
    const EventNumber known_end =
        std::max({tail.known_end, conditions.control.issued_end, status.assigned_end.value_or(0)});
    if (stamped.end_event > searched_end_) {
      skipped_end_ = searched_end_ = stamped.end_event;
      last_stamp_ns_ = std::max(*last_stamp_ns_, stamped.stamp_ns);
      stampless_count_ = 0;
    } else if (known_end > searched_end_) {
      stampless_count_ += known_end - searched_end_;
      skipped_end_ = searched_end_ = known_end;
    } else {
      skipped_end_ = std::max(skipped_end_, known_end);
    }
  }

  void finish_with_lower_bound() {
    // The manager then waits for every readout to save its further fragments.
    corrections_.dispute = {builder_.get_counters().time_ns};
    builder_.set_corrections(corrections_);
    builder_.add_uncertainty({.flags = Uncertainty::kCountIsLowerBound});
    builder_.add_unmeasured_time(loss_time_);
    finish_run();
  }

  EvidenceCollector& evidence_;
  Phase phase_;
  ReadingChecker checker_;
  CountFreezeDetector count_freeze_{evidence_, builder_.get_counters()};
  DeadTimeFreezeDetector dead_time_freeze_;
  bool may_have_fired_;               // A START with credit may have reached the hardware.
  std::optional<Time> unfired_time_;  // No trigger had fired by then.
  bool has_fired_ = false;            // A readout has shown it, before any reading.
  Time filter_deadline_ = kNever;     // Of the wait for ManagerStatus::assigned_end.
  bool has_lost_run_ = false;
  Duration loss_time_{};   // The run time at which this process saw that, or of an earlier stop.
  Time next_count_time_;   // Of the fragments, in kCountingFragments.
  Time final_count_time_;  // Every fragment that finds room arrives by then.
  EventNumber searched_end_ = 0;          // The next count of the fragments begins there.
  std::optional<int64_t> last_stamp_ns_;  // Each trigger from `searched_end_` on has a later one.
  EventNumber skipped_end_ = 0;           // An earlier process has counted the lower events.
  uint64_t stampless_count_ = 0;          // Of the skipped events that no known stamp follows.
  bool has_outcomes_ = false;             // Every event had one at the last count of the fragments.
  std::string hold_reason_;
  std::optional<uint64_t> peak_credit_;
  int no_run_count_ = 0;
  Time no_run_time_ = kNever;  // Of the last such result, until a later reading is accepted.
  uint64_t requested_unmask_id_ = 0;
  EventNumber event_count_ = 0;
  Time firing_time_;  // At which `event_count_` last changed.
  std::optional<Time> stop_time_;
  int64_t live_time_ns_ = 0;
  int64_t dead_time_ns_ = builder_.get_counters().dead_time_ns;
  std::optional<Time> dead_reading_time_;  // Of the last accepted reading with dead time.
  std::optional<Time> busy_start_time_;
  bool has_sent_start_ = false;
  bool is_stopping_ = false;
  uint32_t applied_resync_count_ = 0;
  int64_t clock_ns_ = -1;
  uint32_t reading_mode_ = 0;            // Of the last accepted reading.
  std::optional<Duration> paused_time_;  // Of the last accepted reading.
  bool awaits_start_delay_ = !has_record_ended_ && builder_.get_counters().time_ns == 0;
  std::optional<Time> first_reading_time_;
  RunPauses early_pauses_;  // At that time, counted from the commit of the start.
  Time poll_time_ = reading_time_;
  Time live_reading_time_ = reading_time_;  // Of the last accepted reading with live time.
  std::optional<Time>
      stall_end_time_;  // Of the last stall of this process that began in live time.
};

}  // namespace

std::unique_ptr<DeviceDriver> create_hardware_driver(const TriggerSettings& settings,
                                                     TriggerDevice& device,
                                                     EvidenceCollector& evidence,
                                                     DeviceDriver::Origin origin,
                                                     bool is_first_process, Time now) {
  const CounterCorrections corrections = origin.corrections;
  const Duration unmeasured_time = origin.unmeasured_time;
  return std::make_unique<HardwareDriver>(settings, device, evidence, corrections, unmeasured_time,
                                          std::move(origin), is_first_process, now);
}

}  // namespace talvik
