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
// After a loss, only responses that met no queue enlarge the window for this long.
constexpr Duration kHoldTime = 1s;
constexpr Duration kCongestionLifetime = 5s;
constexpr Duration kBaseTimeLifetime = 10s;
// A response met no queue if it exceeds the base time by at most a quarter, and at most this delay.
constexpr Duration kMaxUnqueuedDelay = 250us;
// A longer queue gains nothing. It delays the filter's other messages and the repair of a loss.
constexpr Duration kMaxQueueDelay = 5ms;
// The event loop has no finer timer.
constexpr Duration kMinPacedBaseTime = 1ms;
constexpr size_t kBurstsPerWindow = 8;

}  // namespace

PullWindow::PullWindow(std::optional<size_t> fixed_size)
    : is_fixed_(fixed_size.has_value()), size_(fixed_size.value_or(kInitialSize)) {}

uint32_t PullWindow::get_max_response_bytes(size_t source_count) const {
  const size_t bytes = std::max(size_ / std::min(source_count, kResponsesPerLargeWindow),
                                std::min(size_ / kResponsesPerSmallWindow, kMinSize));
  return static_cast<uint32_t>(std::min<size_t>(bytes, UINT32_MAX));
}

bool PullWindow::is_congested(Time now) const {
  return loss_time_ && now - *loss_time_ < kCongestionLifetime;
}

std::optional<PullWindow::Share> PullWindow::acquire_share(size_t bytes, Time now) {
  if ((held_bytes_ > 0 && held_bytes_ + bytes > size_) || pacing_time_ > now) return std::nullopt;
  if (base_time_ >= kMinPacedBaseTime) {
    const auto get_send_time = [&](size_t size) {
      return from_seconds(to_seconds(base_time_) * static_cast<double>(size) /
                          static_cast<double>(size_));
    };
    const Duration burst_time = get_send_time(std::max(size_ / kBurstsPerWindow, kMinSize));
    pacing_time_ = std::max(pacing_time_, now - burst_time) + get_send_time(std::min(bytes, size_));
  }
  held_bytes_ += bytes;
  return Share{bytes, size_, received_bytes_, true, held_bytes_ > size_ / 2};
}

void PullWindow::release_share(Share& share) {
  if (!std::exchange(share.is_held, false)) return;
  TALVIK_ASSERT(share.bytes <= held_bytes_, "bytes={} held_bytes={}", share.bytes, held_bytes_);
  held_bytes_ -= share.bytes;
}

void PullWindow::handle_response(const Share& share, size_t bytes, Duration response_time,
                                 Time now) {
  received_bytes_ += bytes;
  if (is_fixed_ || !share.is_held) return;
  if (now >= base_expiry_) {
    base_time_ = response_time;
    base_expiry_ = now + kBaseTimeLifetime;
  }
  base_time_ = std::min(base_time_, response_time);
  const bool is_holding = loss_time_ && now - *loss_time_ < kHoldTime;
  const Duration max_delay =
      is_holding ? std::min(base_time_ / 4, kMaxUnqueuedDelay) : kMaxQueueDelay;
  if (received_bytes_ - share.received_bytes <= share.window_size / 2 ||
      response_time > base_time_ + max_delay)
    return;
  size_ = std::min(size_ + bytes / (loss_time_ ? kGrowthDivisor : 1), kMaxSize);
}

void PullWindow::handle_loss(const Share& share, size_t lost_bytes, Time now) {
  if (share.bytes == 0) return;
  loss_time_ = now;
  const size_t floor = std::max(share.window_size / 2, kMinSize);
  if (!is_fixed_ && size_ > floor) size_ -= std::min(lost_bytes, size_ - floor);
}

}  // namespace talvik
