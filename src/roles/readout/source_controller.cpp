#include "roles/readout/source_controller.h"

#include <algorithm>

#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kPendingInterval = 2ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kHealthInterval = 1s;

const char* get_transition_name(uint32_t kind) {
  constexpr std::array kNames{"start", "join", "pause", "resume", "resync", "stop"};
  return kNames.at(kind - TALVIK_TRANSITION_START);
}

bool is_same_transition(const talvik_transition& left, const talvik_transition& right) {
  return left.kind == right.kind && left.run == right.run &&
         left.resync_count == right.resync_count;
}

}  // namespace

void SourceController::request_start(RunNumber run, uint32_t resync_count,
                                     EventNumber counter_origin, EventNumber first_event) {
  const bool is_paused = run == target_.run && target_.is_paused;
  target_ = {run, resync_count, counter_origin, first_event, is_paused, false};
  is_joining_ = first_event > counter_origin;
  is_join_due_ = false;
  retry_time_ = {};
}

void SourceController::request_state(bool is_paused, bool is_stopped, EventNumber next_event) {
  target_.is_paused = is_paused;
  target_.is_stopped |= is_stopped;
  target_.next_event = std::max(target_.next_event, next_event);
  if (state_.run == target_.run) state_.next_event = target_.next_event;
}

Time SourceController::advance(Time now) {
  if (now >= health_time_) {
    health_ = source_.get_health();
    health_time_ = now + kHealthInterval;
  }
  while (now >= retry_time_) {
    if (!transition_) {
      transition_ = find_next_transition();
      transition_start_time_ = now;
    }
    if (!transition_) {
      failure_.reset();
      return kNever;
    }
    const TransitionResult result = source_.apply_transition(*transition_, now);
    if (result.status == TransitionResult::kDone) {
      complete_transition();
    } else if (result.status == TransitionResult::kFailed) {
      report_failure(result.error);
      transition_.reset();
      retry_time_ = now + kRetryInterval;
    } else {
      retry_time_ = now + kPendingInterval;
      if (now - transition_start_time_ < pending_timeout_) break;
      report_failure(fmt::format("it is still pending after {:g} s", to_seconds(pending_timeout_)));
      const std::optional<talvik_transition> next = find_next_transition();
      if (!next || !is_same_transition(*next, *transition_)) transition_.reset();
    }
  }
  return retry_time_;
}

void SourceController::report_failure(std::string_view reason) {
  const SourceHealth failure{
      SourceHealth::kError,
      fmt::format("the source failed to {} run {}: {}", get_transition_name(transition_->kind),
                  transition_->run, reason)};
  if (failure_ != failure) spdlog::error("{}", failure.message);
  failure_ = failure;
  // A failed stop must not keep the source out of the next run.
  state_.is_stopped |=
      transition_->kind == TALVIK_TRANSITION_STOP && transition_->run != target_.run;
}

std::optional<talvik_transition> SourceController::find_next_transition() const {
  const auto create = [](uint32_t kind, const State& state) {
    const bool resets_counter = kind == TALVIK_TRANSITION_START || kind == TALVIK_TRANSITION_RESYNC;
    return talvik_transition{sizeof(talvik_transition),
                             kind,
                             state.run,
                             state.resync_count,
                             state.counter_origin,
                             resets_counter ? state.counter_origin : state.next_event};
  };
  if (!state_.is_stopped && (state_.run != target_.run || target_.is_stopped)) {
    return create(TALVIK_TRANSITION_STOP, state_);
  }
  if (target_.is_stopped) return std::nullopt;
  if (!is_started()) {
    // A source enters a run only by START or JOIN, also if its counters still need their reset.
    if (is_joining_ || (target_.resync_count > 0 && state_.run != target_.run))
      return create(TALVIK_TRANSITION_JOIN, target_);
    return create(target_.resync_count > 0 ? TALVIK_TRANSITION_RESYNC : TALVIK_TRANSITION_START,
                  target_);
  }
  if (is_join_due_) return create(TALVIK_TRANSITION_JOIN, target_);
  if (state_.is_paused == target_.is_paused) return std::nullopt;
  return create(target_.is_paused ? TALVIK_TRANSITION_PAUSE : TALVIK_TRANSITION_RESUME, target_);
}

void SourceController::complete_transition() {
  const talvik_transition& done = *transition_;
  const bool stays_paused =
      state_.is_paused && done.run == state_.run && done.kind != TALVIK_TRANSITION_RESUME;
  state_ = {done.run,
            done.resync_count,
            done.first_event,
            done.next_event,
            stays_paused || done.kind == TALVIK_TRANSITION_PAUSE,
            done.kind == TALVIK_TRANSITION_STOP};
  if (done.kind == TALVIK_TRANSITION_JOIN) has_reset_ = is_join_due_ = false;
  has_reset_ |= done.kind == TALVIK_TRANSITION_START || done.kind == TALVIK_TRANSITION_RESYNC;
  transition_.reset();
  failure_.reset();
}

}  // namespace talvik
