#include "roles/filter/pull_window.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMinSize = 32'000;
constexpr size_t kInitialSize = 64'000;
constexpr size_t kMaxSize = 64 << 20;
constexpr size_t kResponsesPerSmallWindow = 4;
constexpr size_t kResponsesPerLargeWindow = 32;
constexpr size_t kGrowthDivisor = 20;
// After congestion, only responses that met no queue enlarge the window for this long.
constexpr Duration kHoldTime = 1s;
constexpr Duration kLossLifetime = 5s;
// A longer queue gains nothing. It delays the filter's other messages and the repair of a loss.
constexpr Duration kMaxQueueDelay = 5ms;
// The event loop has no finer timer.
constexpr Duration kMinPacedRoundTrip = 1ms;
constexpr int kBurstsPerWindow = 8;

}  // namespace

PullWindow::PullWindow(std::optional<size_t> fixed_size)
    : is_fixed_(fixed_size.has_value()), size_(fixed_size.value_or(kInitialSize)) {}

uint32_t PullWindow::get_max_response_bytes(size_t source_count) const {
  const size_t bytes = std::max(size_ / std::min(source_count, kResponsesPerLargeWindow),
                                std::min(size_ / kResponsesPerSmallWindow, kMinSize));
  return static_cast<uint32_t>(std::min<size_t>(bytes, UINT32_MAX));
}

std::optional<PullWindow::Share> PullWindow::acquire_share(size_t bytes, Time now) {
  const bool was_paced = std::exchange(is_paced_, pacing_time_ > now);
  if ((held_bytes_ > 0 && held_bytes_ + bytes > size_) || is_paced_) return std::nullopt;
  if (!is_fixed_ && get_round_trip() >= kMinPacedRoundTrip) {
    const auto get_send_time = [&](size_t size) {
      return from_seconds(to_seconds(get_round_trip()) * static_cast<double>(size) /
                          static_cast<double>(size_));
    };
    if (now != burst_start_) {
      // A burst makes up for a late timer, but not for idle time.
      const Duration lateness =
          was_paced ? std::min(get_round_trip() / kBurstsPerWindow, kMinPacedRoundTrip) : 0ns;
      pacing_time_ = std::max(pacing_time_, now - std::max(lateness, get_send_time(kMinSize)));
      burst_start_ = now;
    }
    pacing_time_ += get_send_time(std::min(bytes, size_));
  }
  return Share{bytes, size_,
               path_.mark_request(std::exchange(held_bytes_, held_bytes_ + bytes), now), true};
}

void PullWindow::release_share(Share& share) {
  if (!std::exchange(share.is_held, false)) return;
  TALVIK_ASSERT(share.bytes <= held_bytes_, "bytes={} held_bytes={}", share.bytes, held_bytes_);
  held_bytes_ -= share.bytes;
}

bool PullWindow::can_queue(size_t window_size, size_t response_bytes) const {
  return window_size > path_.get_transit_bytes() + std::max(response_bytes, kMinSize);
}

void PullWindow::handle_arrival(size_t bytes) {
  path_.add_bytes(bytes);
  excess_lost_bytes_ -= std::min(excess_lost_bytes_, bytes / kGrowthDivisor);
}

void PullWindow::handle_response(const Share& share, size_t bytes, Time first_byte_time, Time now) {
  if (share.bytes == 0) return;
  path_.add_response(share.mark, first_byte_time, now);
  const bool is_holding = congestion_time_ && now - *congestion_time_ < kHoldTime;
  if (is_fixed_ || !share.is_held || path_.count_bytes_since(share.mark) <= share.window_size / 2 ||
      now - share.mark.send_time > get_round_trip() + kMaxQueueDelay ||
      (is_holding && can_queue(size_, share.bytes))) {
    return;
  }
  size_ = std::min(size_ + bytes / (congestion_time_ ? kGrowthDivisor : 1), kMaxSize);
}

void PullWindow::handle_loss(const Share& share, size_t lost_bytes, bool is_burst, Time now) {
  loss_expiry_ = now + kLossLifetime;
  if (is_fixed_ || share.bytes == 0) return;
  if (!can_queue(share.window_size, share.bytes)) {
    excess_lost_bytes_ = std::min(excess_lost_bytes_ + lost_bytes, size_);
    if (!is_burst && excess_lost_bytes_ < size_) return;
    path_.reset_unloaded_time();
  }
  congestion_time_ = now;
  const size_t floor = std::max(share.window_size / 2, kMinSize);
  if (size_ > floor) size_ -= std::min(lost_bytes, size_ - floor);
}

}  // namespace talvik
