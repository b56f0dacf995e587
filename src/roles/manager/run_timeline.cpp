#include "roles/manager/run_timeline.h"

namespace talvik {
namespace {

constexpr size_t kMaxPauseCount = 16;

}  // namespace

void RunTimeline::handle_state(RunState state, bool is_recent, Time now) {
  if (!start_time_) {
    start_time_ = now;
    has_seen_start_ = is_recent;
  }
  const bool is_paused = !pauses_.empty() && !pauses_.back().end;
  if (state != (is_paused ? RunState::kRunning : RunState::kPaused)) return;
  if (!is_recent) {
    pauses_.clear();
    if (!is_paused) pauses_.emplace_back();
  } else if (is_paused) {
    pauses_.back().end = now;
  } else {
    if (pauses_.size() == kMaxPauseCount) pauses_.pop_front();
    pauses_.push_back({now});
  }
}

void RunTimeline::fill_control(TriggerControl& control, Time now) const {
  const auto get_age = [now](std::optional<Time> time) {
    return time ? std::optional(now - *time) : std::nullopt;
  };
  control.start_age = get_age(start_time_).value_or(0ns);
  control.has_seen_start = has_seen_start_;
  for (const Pause& pause : pauses_) {
    control.pauses.push_back({get_age(pause.start), get_age(pause.end)});
  }
}

}  // namespace talvik
