#include "roles/trigger/device_driver.h"

#include <utility>

namespace talvik {

DeviceDriver::DeviceDriver(const TriggerSettings& settings, TriggerDevice& device, Origin origin,
                           Time now)
    : settings_(settings),
      device_(device),
      builder_(std::move(origin.builder)),
      was_paused_(origin.is_paused),
      has_record_ended_(origin.ends_run),
      reading_time_(now),
      sequence_(origin.transition_sequence) {}

bool DeviceDriver::has_run_started(const Conditions& conditions) const {
  return has_record_ended_ || builder_.get_counters().time_ns > 0 ||
         builder_.get_counters().luminosity_block > 0 ||
         conditions.control.issued_end > conditions.control.next_block.first_event;
}

std::vector<TimeInterval> DeviceDriver::find_pauses(const Conditions& conditions,
                                                    Duration run_time) const {
  // The status may have waited for any time, so its own reading of the run clock is preferred.
  const Duration send_time =
      std::min(conditions.status.run_time.value_or(run_time), run_time - conditions.status_age);
  const Duration open_end =
      conditions.status.state == RunState::kPaused ? send_time : Duration::max();
  std::vector<TimeInterval> pauses;
  for (const RunPause& pause : conditions.control.pauses) {
    const Duration end = pause.end_age ? send_time - *pause.end_age : open_end;
    const Duration unknown_start = was_paused_ ? 0ns : std::min(end, send_time);
    pauses.push_back({pause.start_age ? send_time - *pause.start_age : unknown_start, end});
  }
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

void DeviceDriver::read_records() {
  std::array<talvik_trigger_record, 256> records;  // NOLINT(*-member-init): the device fills it.
  while (const size_t count = device_.read_records(records)) {
    records_.insert(records_.end(), records.begin(), records.begin() + count);
  }
}

bool DeviceDriver::accept_counters(const talvik_trigger_counters& counters) {
  if (const std::string defect = builder_.check_counters(counters); !defect.empty()) {
    error_ = "invalid counters: " + defect;
    return false;
  }
  if (mode_ == TALVIK_TRANSITION_HOLD || mode_ == TALVIK_TRANSITION_PAUSE) {
    final_count_ = counters.next_event;
  }
  return true;
}

void DeviceDriver::add_reading(const talvik_trigger_counters& counters,
                               std::span<const TimeInterval> pauses, NodeId cause) {
  builder_.add_reading(counters, records_, pauses, cause);
  std::erase_if(records_, [&](const talvik_trigger_record& record) {
    return record.event < counters.next_event || record.time_ns < counters.time_ns;
  });
}

void DeviceDriver::finish_run() {
  is_finished_ = true;
  if (!std::exchange(has_record_ended_, true)) builder_.end_run();
}

}  // namespace talvik
