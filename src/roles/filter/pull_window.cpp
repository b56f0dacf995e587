#include "roles/filter/pull_window.h"

#include <algorithm>

namespace talvik {
namespace {

// The measurements behind these are in journal/incast.md.
constexpr size_t kMinWindowBytes = 32'000;
constexpr size_t kInitialWindowBytes = 48'000;
/// The window of a filter that shares its address with all readouts, and so has no switch port.
constexpr size_t kLoopbackWindowBytes = 64 << 20;
constexpr size_t kMaxWindowBytes = 32 << 20;
constexpr size_t kResponsesPerSmallWindow = 4;
constexpr size_t kResponsesPerLargeWindow = 16;
constexpr size_t kSmallResponseBytes = 32'000;
/// The window grows by this share of the bytes received. A loss shows only after a retransmission
/// timeout, which can be a hundred round trips, so doubling would overshoot without bound.
constexpr size_t kGrowthDivisor = 32;
/// A response that is later than the base time by less than this was only reordered, or repaired
/// at no cost: every retransmission timer of TCP takes longer.
constexpr Duration kMinRecoveryTime = 4ms;
/// A loss removes this share of the part of the window that is waiting in a queue, which the
/// response times tell, and at least the minimum share of the whole.
constexpr double kQueueReduction = 0.3;
constexpr double kMinReduction = 0.1;
/// Each suspected loss takes 1 from the credibility, and each confirmed one adds this weight. Under
/// jitter, false confirmations come in bursts, which the minimum absorbs (journal/scale-out.md).
constexpr int kConfirmationWeight = 3;
/// A lost request takes this much for each packet of a response, which outweighs the responses that
/// the same rate of random loss destroys.
constexpr int kRequestLossWeight = 4;
constexpr int kMinCredibility = -256;
constexpr int kMaxCredibility = 32;
constexpr int kInitialCredibility = 8;
constexpr int kMeanWindow = 32;
/// After this long without a loss, the window grows again whatever the response times are.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kBaseTimeLifetime = 10s;
constexpr Duration kPortLimitLifetime = 5s;
/// A response met no queue if it took at most the base time, this share of it, and this slack.
/// The maximum is below the delay of a shallow queue.
constexpr int kQueueDelayDivisor = 16;
constexpr Duration kQueueDelaySlack = 100us;
constexpr Duration kMaxQueueDelaySlack = 250us;
/// Pacing spreads a window over this share of the base time, in bursts of a part of the window.
constexpr double kPacingFraction = 0.5;
constexpr int kBurstsPerWindow = 8;

size_t get_initial_size(const Config& config) {
  if (!config.filter.shaping) return SIZE_MAX;
  return config.pull.window.value_or(
      shares_one_address(config) ? kLoopbackWindowBytes
                                 : config.pull.initial_window.value_or(kInitialWindowBytes));
}

}  // namespace

PullWindow::PullWindow(const Config& config)
    : config_(config.pull),
      is_adaptive_(config.filter.shaping && !config.pull.window && !shares_one_address(config)),
      size_(get_initial_size(config)),
      loss_credibility_(kInitialCredibility) {}

bool PullWindow::is_port_limited(Time now) const {
  return reduction_time_ && now - *reduction_time_ < kPortLimitLifetime;
}

uint32_t PullWindow::get_max_response_bytes() const {
  if (!config_.split_requests) return UINT32_MAX;
  // A large window mostly fills a long path, but each response reaches the queue as one burst.
  const size_t max_bytes = std::max(std::min(size_ / kResponsesPerSmallWindow, kSmallResponseBytes),
                                    size_ / kResponsesPerLargeWindow);
  return static_cast<uint32_t>(std::min<size_t>(max_bytes, UINT32_MAX));
}

std::optional<PullWindow::Share> PullWindow::acquire_share(size_t expected_bytes, Time now) {
  is_paced_ = false;
  if (outstanding_bytes_ > 0 && outstanding_bytes_ + expected_bytes > size_) return std::nullopt;
  is_paced_ = !consume_pacing_budget(expected_bytes, now);
  if (is_paced_) return std::nullopt;
  outstanding_bytes_ += expected_bytes;
  return Share{expected_bytes, outstanding_bytes_ + expected_bytes > size_ - size_ / 8};
}

void PullWindow::release_share(Share& share) {
  outstanding_bytes_ -= share.bytes;
  share = {};
}

Time PullWindow::get_pacing_time(Time now) const {
  return is_paced_ && pacing_time_ > now ? pacing_time_ : kNever;
}

// Without pacing, the first window after an idle time reaches the port as one burst.
bool PullWindow::consume_pacing_budget(size_t bytes, Time now) {
  // A window that small is one burst anyway.
  if (!config_.pacing || !base_time_ || size_ <= kInitialWindowBytes) return true;
  if (pacing_time_ > now) return false;
  const double window_time_s = kPacingFraction * to_seconds(*base_time_);
  const auto get_send_time = [&](size_t size) {
    return from_seconds(window_time_s * static_cast<double>(size) / static_cast<double>(size_));
  };
  const size_t burst_bytes = std::max(size_ / kBurstsPerWindow, kMinWindowBytes);
  pacing_time_ = std::max(pacing_time_, now - get_send_time(burst_bytes)) + get_send_time(bytes);
  return true;
}

void PullWindow::handle_response(const Share& share, Duration response_time, Time now) {
  if (share.bytes == 0) return;
  if (!base_time_ || now >= base_expiry_) {
    base_time_ = response_time;
    base_expiry_ = now + kBaseTimeLifetime;
  }
  base_time_ = std::min(*base_time_, response_time);
  mean_time_ += (std::min(response_time, 2 * mean_time_ + 1ms) - mean_time_) / kMeanWindow;
  const bool met_no_queue =
      response_time <= *base_time_ + std::min(*base_time_ / kQueueDelayDivisor + kQueueDelaySlack,
                                              kMaxQueueDelaySlack);
  const bool is_probing = !reduction_time_ || now - *reduction_time_ > kProbeInterval;
  if (is_adaptive_ && share.fills_window && (is_probing || met_no_queue)) {
    size_ = std::min(size_ + share.bytes / kGrowthDivisor, kMaxWindowBytes);
  }
}

void PullWindow::confirm_loss() {
  loss_credibility_ = std::min(loss_credibility_ + kConfirmationWeight, kMaxCredibility);
}

void PullWindow::confirm_request_loss(uint32_t packets_per_response) {
  const int64_t debit = int64_t{kRequestLossWeight} * packets_per_response;
  loss_credibility_ =
      static_cast<int>(std::max<int64_t>(loss_credibility_ - debit, kMinCredibility));
}

void PullWindow::handle_loss(Time request_time, Time now) {
  const Duration base_time = base_time_.value_or(0s);
  if (!is_adaptive_ || now - request_time < base_time + kMinRecoveryTime) return;
  loss_credibility_ = std::max(loss_credibility_ - 1, kMinCredibility);
  // A request from before the last reduction says nothing about the present size.
  if (request_time <= reduction_time_ || loss_credibility_ < 0) return;
  reduction_time_ = now;
  const double queued_share = 1 - to_seconds(base_time) / to_seconds(std::max(mean_time_, 1ns));
  const double reduction = std::max(kQueueReduction * queued_share, kMinReduction);
  size_ =
      std::max(static_cast<size_t>((1 - reduction) * static_cast<double>(size_)), kMinWindowBytes);
}

}  // namespace talvik
