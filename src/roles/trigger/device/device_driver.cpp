#include "roles/trigger/device/device_driver.h"

#include <utility>

namespace talvik {

DeviceDriver::DeviceDriver(const TriggerSettings& settings, TriggerDevice& device, Origin origin,
                           Time now)
    : settings_(settings),
      device_(device),
      builder_(std::move(origin.builder)),
      was_paused_(origin.is_paused),
      corrections_(origin.corrections),
      has_record_ended_(origin.ends_run),
      reading_time_(now),
      sequence_(origin.transition_sequence) {}

void DeviceDriver::fill_status(TriggerStatus& status, Time now) const {
  status.reading_error = reading_errors_.get_error(now);
  if (!is_finished_) status.credit = credit_;
  status.start_delay = corrections_.start_delay;
  status.unmask_id = unmask_id_;
  status.unmask_event = unmask_event_;
}

bool DeviceDriver::has_run_started(const Conditions& conditions) const {
  return has_record_ended_ || builder_.get_counters().time_ns > 0 ||
         builder_.get_counters().luminosity_block > 0 ||
         conditions.control.issued_end > conditions.control.next_block.first_event;
}

RunPauses DeviceDriver::find_pauses(const Conditions& conditions, Time now) const {
  const std::optional<Duration> clock = get_run_time(now);
  const Duration run_time =
      clock.value_or(conditions.previous_clock.value_or(conditions.start_time));
  // The status may have waited for any time, so its own reading of the run clock is preferred.
  const Duration send_time =
      std::min(conditions.status.run_time.value_or(run_time), run_time - conditions.status_age);
  const Duration duration = conditions.status.run_duration;
  RunPauses pauses = find_run_pauses(conditions.control, send_time,
                                     duration > 0ns ? duration + corrections_.skipped_time : 0ns);
  if (!clock) pauses.confirmed_time = Duration::max();
  return pauses;
}

int DeviceDriver::apply_transition(uint32_t kind, const Conditions& conditions,
                                   const talvik_trigger_counters& counters, Time now) {
  if (std::exchange(pending_kind_, kind) != kind) ++sequence_;
  const TriggerState& state = conditions.control.state;
  const bool may_fire = conditions.status.state == RunState::kRunning && !state.is_resync_requested;
  const talvik_trigger_transition transition{
      .struct_size = sizeof transition,
      .kind = kind,
      .sequence = sequence_,
      .fencing_token = state.fencing_token,
      .run_id = state.run_id,
      .run = conditions.status.run,
      .resync_count = state.resync_count,
      .credit_limit = may_fire ? conditions.credit_limit.value_or(0) : 0,
      .luminosity_block_ns = settings_.luminosity_block.count(),
      .counters = &counters};
  std::string error;
  const int result = device_.apply_transition(transition, now, error);
  mode_ = 0;
  final_count_.reset();
  if (result == TALVIK_FAILED) error_ = error.empty() ? "a run transition failed" : error;
  if (result != TALVIK_OK) return result;
  pending_kind_ = 0;
  if (kind == TALVIK_TRANSITION_START) {
    mode_ = TALVIK_TRANSITION_RESUME;
  } else if (kind != TALVIK_TRANSITION_JOIN && kind != TALVIK_TRANSITION_RESYNC) {
    mode_ = kind;
  }
  return result;
}

void DeviceDriver::reset_mode() {
  mode_ = pending_kind_ = 0;
  final_count_.reset();
}

int DeviceDriver::read_counters(talvik_trigger_counters& counters, Time now) {
  counters = {.struct_size = sizeof counters};
  const int result = device_.read_counters(counters, now);
  if (result == TALVIK_OK) {
    latest_counters_ = counters;
    records_.read_records(device_, builder_.get_counters(), counters, now);
  } else if (result != TALVIK_PENDING && result != TALVIK_NO_RUN) {
    reading_errors_.add_error(fmt::format("read_counters returned {}", result), now);
  }
  return result;
}

void DeviceDriver::update_credit(const Conditions& conditions) {
  const std::optional<EventNumber> limit = conditions.credit_limit;
  highest_limit_ = std::max(highest_limit_, limit.value_or(0));
  credit_.reset();
  if (limit) credit_ = *limit - std::min(*limit, get_next_event());
}

void DeviceDriver::add_reading(const talvik_trigger_counters& counters,
                               std::optional<BusyCause> cause, Time now,
                               const PauseEvidence& pause_evidence) {
  builder_.add_reading(counters, records_.get_records(), cause, pause_evidence);
  records_.release_records(counters, now);
}

void DeviceDriver::finish_run() {
  is_finished_ = true;
  if (!std::exchange(has_record_ended_, true)) builder_.end_run();
}

}  // namespace talvik
