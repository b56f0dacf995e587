#include "roles/readout/fragment_timeouts.h"

#include <algorithm>

namespace talvik {
namespace {

/// A readout wakes more often than this, so a longer step means that its process was paused.
constexpr Duration kMaxClockStep = 300ms;
/// Timeouts that start within this time share one deadline.
constexpr Duration kDeadlineResolution = 2ms;
/// A source that is declared down costs the fragments that it does deliver, so a few dropped ones
/// at a low trigger rate must not count as silence.
constexpr uint64_t kMinSilentCount = 8;
/// Added to `source_timeout`. The requests that waited for the overdue events get the fragments
/// that the readout does hold, and the renewed credit lets the source deliver again.
constexpr Duration kSilenceDelay = 500ms;

}  // namespace

void FragmentTimeouts::TimeoutQueue::start_timeout(EventNumber end_event, Duration clock) {
  if (end_event <= started_end) return;
  if (deadlines.empty() || deadlines.back().first < clock + timeout) {
    deadlines.emplace_back(clock + timeout + kDeadlineResolution, end_event);
  }
  deadlines.back().second = started_end = end_event;
}

void FragmentTimeouts::TimeoutQueue::expire_events(Duration clock) {
  for (; !deadlines.empty() && deadlines.front().first <= clock; deadlines.pop_front()) {
    passed_end = deadlines.front().second;
  }
  if (clock >= progress_clock + timeout) expired_end = passed_end;
}

void FragmentTimeouts::advance_clock(bool was_reading, Time now) {
  if (was_reading) clock_ += std::clamp(now - clock_time_.value_or(now), 0ns, kMaxClockStep);
  clock_time_ = now;
}

void FragmentTimeouts::mark_triggered(EventNumber end_event, uint64_t missing_count) {
  triggered_.start_timeout(end_event, clock_);
  add_missing(missing_count);
}

void FragmentTimeouts::mark_delivery(uint64_t missing_count) {
  missing_count_ = 0;
  silence_deadline_.reset();
  add_missing(missing_count);
}

void FragmentTimeouts::mark_progress(EventNumber event, bool is_newest) {
  if (event < triggered_.started_end) triggered_.progress_clock = clock_;
  // Missed triggers start `gap_timeout` too, although the source has not reached them yet.
  if (is_newest && event < overtaken_.started_end) overtaken_.progress_clock = clock_;
}

void FragmentTimeouts::expire_events() {
  triggered_.expire_events(clock_);
  overtaken_.expire_events(clock_);
}

void FragmentTimeouts::add_missing(uint64_t count) {
  missing_count_ += count;
  if (missing_count_ >= kMinSilentCount && !silence_deadline_) {
    silence_deadline_ = clock_ + triggered_.timeout + kSilenceDelay;
  }
}

}  // namespace talvik
