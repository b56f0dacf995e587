#include "roles/filter/pull/source_latency.h"

#include <algorithm>
#include <cmath>

namespace talvik {
namespace {

constexpr int kSlowFactor = 4;
constexpr Duration kMinLag = 15ms;
constexpr int kMedianStepDivisor = 16;
constexpr double kTimeoutSampleCount = 64;
constexpr size_t kSourcesPerStraggler = 8;
constexpr Duration kMaxLagAllowance = 1s;
// A second sample would take as long again, and the dead time meanwhile would name no readout.
constexpr Duration kMaxOutlierLag = 500ms;
// A shorter response time of all sources may be that of a healthy network.
constexpr Duration kMaxCommonTime = 100ms;

Duration compute_late_time(Duration usual_time) { return kSlowFactor * usual_time + kMinLag; }

}  // namespace

SourceLatency::SourceLatency(size_t source_count)
    : sources_(source_count),
      mean_seconds_(kTimeoutSampleCount),
      deviation_seconds_(kTimeoutSampleCount),
      timeout_(get_late_time()) {}

void SourceLatency::add_sample(SourceId source, Duration response_time, bool has_waited,
                               bool overlaps) {
  Source& state = sources_[source];
  if (!overlaps) {
    state.recent_time = std::min(state.last_time, response_time);
    state.last_time = response_time;
  }
  state.wait_history = static_cast<uint8_t>(state.wait_history << 1 | (has_waited ? 1 : 0));
  late_count_ -= state.was_late ? 1 : 0;
  state.was_late = is_late(state);
  late_count_ += state.was_late ? 1 : 0;
  const auto is_reported = [this](SourceId id) {
    return typical_time_ + get_reported_lag(id) > get_late_time();
  };
  if (slowest_ && !is_reported(*slowest_)) slowest_.reset();
  if (is_reported(source) && (!slowest_ || get_reported_lag(source) > get_reported_lag(*slowest_)))
    slowest_ = source;
  if (has_waited) return;
  state.path_time = response_time;
  // Equal steps in both directions settle at the median, however late a minority is.
  const Duration step = typical_time_ / kMedianStepDivisor + 1us;
  typical_time_ += std::clamp(response_time - typical_time_, -step, step);
  // TCP's estimator (RFC 6298). Its samples are capped, so that stragglers delay no repair by much.
  const double seconds = to_seconds(std::min(response_time, get_late_time()));
  deviation_seconds_.add_sample(std::abs(seconds - mean_seconds_.get_value()));
  mean_seconds_.add_sample(seconds);
  const double mean = mean_seconds_.get_value();
  timeout_ = from_seconds(mean + std::max(4 * deviation_seconds_.get_value(), mean / 4));
}

Duration SourceLatency::get_timeout(SourceId source) const {
  return timeout_ + std::clamp(2 * get_lag(source), 0ns, kMaxLagAllowance);
}

Duration SourceLatency::get_reported_time(SourceId source) const {
  const Source& state = sources_[source];
  return state.last_time - typical_time_ > kMaxOutlierLag ? state.last_time : state.recent_time;
}

Duration SourceLatency::get_reported_lag(SourceId source) const {
  return get_reported_time(source) - typical_time_;
}

std::vector<LateSource> SourceLatency::list_late_sources() const {
  std::vector<Duration> times;
  Duration common_time = Duration::max();
  for (size_t source = 0; source < sources_.size(); ++source) {
    if (sources_[source].recent_time <= 0ns) continue;
    times.push_back(get_reported_time(source));
    common_time = std::min(common_time, sources_[source].recent_time);
  }
  std::ranges::sort(times);
  // If most sources are late, so is the typical time. A gap then separates them from the others,
  // which a shared queue does not cause.
  const auto gap = std::ranges::adjacent_find(
      times, [](Duration lower, Duration upper) { return upper > compute_late_time(lower); });
  const Duration base_time = gap == times.end() ? typical_time_ : std::min(*gap, typical_time_);
  std::vector<LateSource> late_sources;
  const auto add_lag = [&](SourceId source, Duration lag) {
    late_sources.push_back(
        {source, static_cast<uint16_t>(std::min<int64_t>(lag / 1ms, UINT16_MAX))});
  };
  for (size_t source = 0; source < sources_.size(); ++source) {
    const Duration time = get_reported_time(source);
    if (time > compute_late_time(base_time)) add_lag(source, time - base_time);
  }
  if (!times.empty() && common_time > kMaxCommonTime) add_lag(LateSource::kAllSources, common_time);
  return late_sources;
}

Duration SourceLatency::get_late_time() const { return compute_late_time(typical_time_); }

size_t SourceLatency::get_max_straggler_count() const {
  return std::max<size_t>(sources_.size() / kSourcesPerStraggler, 1);
}

bool SourceLatency::is_slow(SourceId source, bool has_recent_overflow) const {
  const bool has_shared_queue = has_recent_overflow && late_count_ > get_max_straggler_count();
  return sources_[source].wait_history != 0 || (is_late(sources_[source]) && !has_shared_queue);
}

}  // namespace talvik
