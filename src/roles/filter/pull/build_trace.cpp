#include "roles/filter/pull/build_trace.h"

#include <fmt/core.h>

#include <numeric>

namespace talvik {
namespace {

size_t get_index(BuildWait wait) { return static_cast<size_t>(wait); }

}  // namespace

void BuildTrace::start_wait(BuildWait wait, Duration pause, Time now) {
  const Duration elapsed = now - wait_start_.value_or(now);
  pause = std::min(pause, elapsed);
  wait_times_[get_index(BuildWait::kCpu)] += pause;
  wait_times_[get_index(wait_)] += elapsed - pause;
  wait_ = wait;
  wait_start_ = now;
}

void BuildTrace::add_source(SourceId source, const SourceTrace& trace, Time now) {
  if (now - trace.start_time < slowest_time_) return;
  slowest_source_ = source;
  slowest_time_ = now - trace.start_time;
  slowest_trace_ = trace;
}

Duration BuildTrace::get_total_time() const {
  return std::reduce(wait_times_.begin(), wait_times_.end());
}

// Only afterwards is it known that an awaited response was lost.
std::array<Duration, kBuildWaitNames.size()> BuildTrace::get_wait_times() const {
  auto times = wait_times_;
  if (slowest_trace_.loss_count > 0)
    std::swap(times[get_index(BuildWait::kResponses)], times[get_index(BuildWait::kLoss)]);
  return times;
}

BuildWait BuildTrace::find_longest_wait() const {
  const auto times = get_wait_times();
  return static_cast<BuildWait>(std::ranges::max_element(times) - times.begin());
}

std::string BuildTrace::format_details() const {
  const auto times = get_wait_times();
  std::string text;
  for (size_t index = 0; index < times.size(); ++index)
    text += fmt::format("{}_ms={} ", kBuildWaitNames[index], times[index] / 1ms);
  return text + fmt::format(
                    "slowest=readout:{} (time_ms={} protocol={} requests={} probes={} losses={} "
                    "pending={})",
                    slowest_source_, slowest_time_ / 1ms,
                    slowest_trace_.has_used_connection ? "tcp" : "udp",
                    slowest_trace_.request_count, slowest_trace_.probe_count,
                    slowest_trace_.loss_count, slowest_trace_.has_waited);
}

}  // namespace talvik
