#include "roles/filter/pull/pull_window.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kInitialSize = 64'000;
// In bytes per second. On a long path, the window skips the sizes below this rate.
constexpr double kStartRate = 12.5e6;
constexpr size_t kMaxSize = 64 << 20;
constexpr size_t kResponsesPerSmallWindow = 4;
constexpr size_t kResponsesPerLargeWindow = 32;
constexpr size_t kBytesPerRandomLoss = 20;
// Of the growth factor: its value after congestion, and its rise in each round trip of growth.
constexpr double kGrowthStep = 0.5 / kBytesPerRandomLoss;
// After congestion, only responses that met no queue enlarge the window for this long.
constexpr Duration kHoldTime = 1s;
// A longer queue gains nothing. It delays the filter's other messages and the repair of a loss.
constexpr Duration kMaxQueueDelay = 5ms;
constexpr int kBurstsPerWindow = 8;

}  // namespace

PullWindow::PullWindow(std::optional<size_t> fixed_size)
    : is_fixed_(fixed_size.has_value()), size_(fixed_size.value_or(kInitialSize)) {}

uint32_t PullWindow::get_max_response_bytes(size_t source_count, Time now) const {
  const bool has_loss = has_recent_loss(now);
  if (has_loss) source_count = kResponsesPerLargeWindow;
  // A window that is small without a loss is new, or waits for busy readouts, which must not get
  // more requests for that.
  const size_t min_bytes = has_loss || is_fixed_
                               ? std::min(size_ / kResponsesPerSmallWindow, kMinQueueBytes)
                               : kInitialSize;
  const size_t bytes =
      std::max(size_ / std::min(source_count, kResponsesPerLargeWindow), min_bytes);
  return static_cast<uint32_t>(std::min<size_t>(bytes, INT32_MAX));
}

std::optional<PullWindow::Share> PullWindow::acquire_share(size_t bytes, Time now) {
  const bool was_paced = std::exchange(is_paced_, pacing_time_ > now);
  if ((held_bytes_ > 0 && held_bytes_ + bytes > size_) || is_paced_) return std::nullopt;
  if (!is_fixed_ && path_.is_long()) {
    const auto get_send_time = [&](size_t size) {
      return from_seconds(to_seconds(get_round_trip()) * static_cast<double>(size) /
                          static_cast<double>(size_));
    };
    if (now != burst_start_) {
      // A burst makes up for a late timer, but not for idle time.
      const Duration lateness =
          was_paced ? std::min(get_round_trip() / kBurstsPerWindow, kTimerResolution) : 0ns;
      pacing_time_ =
          std::max(pacing_time_, now - std::max(lateness, get_send_time(kMinQueueBytes)));
      burst_start_ = now;
    }
    pacing_time_ += get_send_time(std::min(bytes, size_));
  }
  return Share{bytes, size_,
               path_.mark_request(std::exchange(held_bytes_, held_bytes_ + bytes), now), true,
               bytes};
}

void PullWindow::release_share(Share& share) {
  TALVIK_ASSERT(share.held_bytes <= held_bytes_, "share.held_bytes={} held_bytes={}",
                share.held_bytes, held_bytes_);
  share.is_held = false;
  held_bytes_ -= std::exchange(share.held_bytes, 0);
}

void PullWindow::handle_arrival(Share& share, size_t bytes) {
  const size_t released_bytes = std::min(bytes, share.held_bytes);
  share.held_bytes -= released_bytes;
  held_bytes_ -= released_bytes;
  path_.add_bytes(bytes);
  excess_lost_bytes_ -= std::min(excess_lost_bytes_, bytes / kBytesPerRandomLoss);
}

void PullWindow::handle_response(const Share& share, size_t bytes, Time first_byte_time, Time now) {
  if (share.bytes == 0) return;
  path_.add_response(share.mark, first_byte_time, now);
  const Time congestion_time = path_.get_event_time(PathEvent::kCongestion);
  const bool is_holding = now < congestion_time + kHoldTime;
  const Duration max_time =
      std::max(get_round_trip() + kMaxQueueDelay, 2 * path_.get_unloaded_time());
  if (is_fixed_ || !share.is_held || path_.count_bytes_since(share.mark) <= share.window_size / 2 ||
      now - share.mark.send_time > max_time || size_ > path_.get_capacity(max_time) ||
      (is_holding && (path_.has_queue() || share.mark.send_time < congestion_time))) {
    return;
  }
  if (growth_factor_ == 1)
    size_ = std::max(size_, static_cast<size_t>(kStartRate * to_seconds(get_round_trip())));
  const auto byte_count = static_cast<double>(bytes);
  size_ = std::min(size_ + static_cast<size_t>(growth_factor_ * byte_count), kMaxSize);
  growth_factor_ =
      std::min(growth_factor_ + kGrowthStep * byte_count / static_cast<double>(size_), 1.0);
}

void PullWindow::handle_loss(const Share& share, size_t lost_bytes, bool is_burst, Time now) {
  path_.record_event(PathEvent::kLoss, now);
  if (is_fixed_ || share.bytes == 0) return;
  if (!path_.has_queue()) {
    excess_lost_bytes_ = std::min(excess_lost_bytes_ + lost_bytes, size_);
    if (!is_burst && excess_lost_bytes_ < size_) return;
    path_.reset_unloaded_time();
  }
  path_.record_event(PathEvent::kCongestion, now);
  growth_factor_ = kGrowthStep;
  const size_t floor = std::max(share.window_size / 2, kMinQueueBytes);
  if (size_ > floor) size_ -= std::min(lost_bytes, size_ - floor);
}

}  // namespace talvik
