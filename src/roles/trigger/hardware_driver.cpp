// Follows trigger hardware, whose counters are the truth about the run.
#include "base/log.h"
#include "roles/trigger/device_driver.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kResponseTimeout = 1s;

class HardwareDriver final : public DeviceDriver {
 public:
  HardwareDriver(const TriggerSettings& settings, TriggerDevice& device, Origin origin,
                 bool is_first_process, Time now)
      : DeviceDriver(settings, device, std::move(origin), now),
        phase_(is_first_process ? Phase::kStarting : Phase::kJoining) {}

  Duration poll_device(const Conditions& conditions, Time now) override {
    if (is_finished()) {
      resync_count_ = conditions.control.state.resync_count;
      return settings_.tick;
    }
    error_.clear();
    if (phase_ == Phase::kJoining) join_run(conditions, now);
    if (phase_ == Phase::kStarting) start_run(conditions, now);
    if (phase_ == Phase::kRunning) {
      const bool was_enabled = mode_ == TALVIK_TRANSITION_RESUME;
      update_mode(conditions, now);
      read_device(conditions, was_enabled ? conditions.busy_cause : kTriggerId, now);
    }
    if (error_.empty() && !is_finished() && now - reading_time_ > kResponseTimeout) {
      error_ = "the hardware does not answer";
    }
    return kPollInterval;
  }

 private:
  enum class Phase : uint8_t { kJoining, kStarting, kRunning };

  void join_run(const Conditions& conditions, Time now) {
    const int result =
        apply_transition(TALVIK_TRANSITION_JOIN, conditions, builder_.get_counters(), now);
    if (result == TALVIK_OK) {
      phase_ = Phase::kRunning;
    } else if (result == TALVIK_NO_RUN) {
      if (has_run_started(conditions) || conditions.previous_clock) {
        return interrupt_run(conditions);
      }
      phase_ = Phase::kStarting;
    }
  }

  void start_run(const Conditions& conditions, Time now) {
    resync_count_ = conditions.control.state.resync_count;
    if (!has_sent_start_ && !conditions.credit_limit && conditions.start_time == 0ns) {
      reading_time_ = now;
      return;
    }
    has_sent_start_ = true;
    talvik_trigger_counters counters = builder_.get_counters();
    counters.clock_ns = counters.time_ns = counters.dead_time_ns = conditions.start_time.count();
    if (apply_transition(TALVIK_TRANSITION_START, conditions, counters, now) == TALVIK_OK) {
      phase_ = Phase::kRunning;
    }
  }

  void update_mode(const Conditions& conditions, Time now) {
    const TriggerState& state = conditions.control.state;
    const Duration duration = conditions.status.run_duration;
    is_stopping_ |= has_record_ended_ || conditions.status.state >= RunState::kDraining ||
                    (duration > 0ns && get_run_time(now) >= duration);
    uint32_t kind = TALVIK_TRANSITION_RESUME;
    if (is_stopping_) {
      kind = TALVIK_TRANSITION_STOP;
    } else if (applied_resync_count_ != state.resync_count) {
      kind = TALVIK_TRANSITION_RESYNC;
    } else if (conditions.status.state == RunState::kPaused) {
      kind = TALVIK_TRANSITION_PAUSE;
    } else if (state.is_resync_requested) {
      kind = TALVIK_TRANSITION_HOLD;
    }
    if (kind != mode_ &&
        apply_transition(kind, conditions, builder_.get_counters(), now) == TALVIK_OK &&
        kind == TALVIK_TRANSITION_RESYNC) {
      applied_resync_count_ = state.resync_count;
    }
    device_.set_credit_limit(conditions.credit_limit.value_or(0), now);
  }

  void read_device(const Conditions& conditions, NodeId cause, Time now) {
    talvik_trigger_counters counters{.struct_size = sizeof counters};
    const int result = device_.read_counters(counters, now);
    if (result == TALVIK_NO_RUN) return interrupt_run(conditions);
    if (result != TALVIK_OK || !accept_counters(counters)) return;
    read_records();
    const int64_t clock_ns =
        std::clamp(counters.clock_ns, counters.time_ns, kMaxEncodedDuration.count());
    if (clock_ns > clock_ns_) {
      clock_ns_ = clock_ns;
      clock_.add_sample(Duration(clock_ns), now);
      reading_time_ = now;
    }
    resync_count_ = applied_resync_count_;
    const std::vector<TimeInterval> pauses = find_pauses(conditions, *get_run_time(now));
    const bool is_paused = conditions.status.state == RunState::kPaused && !is_stopping_;
    // Whether inhibited time is paused or dead is known only once a later status has arrived.
    if (is_paused && !pauses.empty()) {
      if (!unconfirmed_counters_) unconfirmed_counters_ = counters;
      if (Duration(unconfirmed_counters_->time_ns) > pauses.back().end) return;
      counters = *unconfirmed_counters_;
    }
    unconfirmed_counters_.reset();
    add_reading(counters, pauses, cause);
    was_paused_ = is_paused;
    if (mode_ == TALVIK_TRANSITION_STOP) finish_run();
  }

  // Only the ledger's count is left, and every outcome lies within it.
  void interrupt_run(const Conditions& conditions) {
    if (!has_record_ended_) {
      spdlog::warn("run={} was interrupted: the trigger hardware has lost it",
                   conditions.status.run);
      builder_.add_lost_events(conditions.control.issued_end,
                               Duration(builder_.get_counters().time_ns));
    }
    finish_run();
  }

  Phase phase_;
  bool has_sent_start_ = false;
  bool is_stopping_ = false;
  uint32_t applied_resync_count_ = 0;
  int64_t clock_ns_ = -1;
  std::optional<talvik_trigger_counters> unconfirmed_counters_;
};

}  // namespace

std::unique_ptr<DeviceDriver> create_hardware_driver(const TriggerSettings& settings,
                                                     TriggerDevice& device,
                                                     DeviceDriver::Origin origin,
                                                     bool is_first_process, Time now) {
  return std::make_unique<HardwareDriver>(settings, device, std::move(origin), is_first_process,
                                          now);
}

}  // namespace talvik
