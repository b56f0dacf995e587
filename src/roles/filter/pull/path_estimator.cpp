#include "roles/filter/pull/path_estimator.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kPeriod = 5s;
constexpr int kUnloadedSampleCount = 8;

}  // namespace

PathEstimator::Mark PathEstimator::mark_request(size_t outstanding_bytes, Time now) {
  if (outstanding_bytes == 0) answered_send_time_ = now;
  return {now, answered_send_time_, received_bytes_, outstanding_bytes < kMinQueueBytes};
}

void PathEstimator::add_response(const Mark& mark, Time first_byte_time, Time now) {
  answered_send_time_ = std::max(answered_send_time_, mark.send_time);
  if (now >= period_end_) {
    period_end_ = now + kPeriod;
    peak_rate_ = std::exchange(period_peak_rate_, 0);
    round_trip_ = std::exchange(period_round_trip_, Duration::max());
  }
  period_round_trip_ = std::min(period_round_trip_, first_byte_time - mark.send_time);
  round_trip_ = std::min(round_trip_, period_round_trip_);
  unloaded_time_ = std::max(unloaded_time_, round_trip_);
  if (mark.is_unloaded)
    unloaded_time_ += (now - mark.send_time - unloaded_time_) / kUnloadedSampleCount;
  // A filter that reads a backlog receives bytes faster than the link delivered them, but it did
  // not request them faster.
  const Duration interval =
      std::max({now - mark.send_time, mark.send_time - mark.answered_send_time, Duration(1)});
  const double rate = static_cast<double>(count_bytes_since(mark)) / to_seconds(interval);
  outstanding_bytes_.add_sample(static_cast<double>(count_bytes_since(mark)));
  period_peak_rate_ = std::max(period_peak_rate_, rate);
  peak_rate_ = std::max(peak_rate_, rate);
}

void PathEstimator::record_event(PathEvent event, Time now) {
  expiry_times_[static_cast<size_t>(event)] = now + kPeriod;
}

Time PathEstimator::get_event_time(PathEvent event) const {
  return expiry_times_[static_cast<size_t>(event)] - kPeriod;
}

bool PathEstimator::has_queue() const {
  return outstanding_bytes_.get_value() >
         peak_rate_ * to_seconds(unloaded_time_) + kMinQueueBytes / 2.0;
}

}  // namespace talvik
