#pragma once

#include "config/config.h"

namespace talvik {

/// Limits the response bytes that a filter has requested and not yet received, so that the
/// responses fit in the path and in the queue of its switch port (docs/network.md).
///
/// The window grows until TCP reports a lost packet, which shrinks it. For a second after
/// that, only responses that met no queue make it grow. Response times alone never shrink it,
/// because busy processors delay responses far more than a port's queue does.
class PullWindow {
 public:
  /// What one request takes of the window. A default-constructed share takes nothing.
  struct Share {
    size_t bytes = 0;
    bool fills_window = false;
  };

  explicit PullWindow(const Config& config);

  size_t get_size() const { return size_; }
  /// False if the size is fixed, and handle_loss has no effect.
  bool is_adaptive() const { return is_adaptive_; }
  /// True if a loss has shrunk the window in the last few seconds.
  bool is_port_limited(Time now) const;
  /// The largest response to ask for.
  uint32_t get_max_response_bytes() const;

  /// Returns nothing if a request for about `expected_bytes` has to wait, for a response or for
  /// get_pacing_time.
  std::optional<Share> acquire_share(size_t expected_bytes, Time now);
  /// The request was answered, abandoned, or has been outstanding for too long to count.
  void release_share(Share& share);
  /// The time at which pacing lets the last refused request pass, or kNever if that has passed.
  Time get_pacing_time(Time now) const;

  /// Adapts to the answer to a request. Call it before release_share.
  void handle_response(const Share& share, Duration response_time, Time now);
  /// The answer to the request of `request_time` seems to have needed a retransmission.
  void handle_loss(Time request_time, Time now);
  /// A readout has found that it really lost a packet. That is known too late to steer the window,
  /// but it tells whether the calls of handle_loss come from losses or from jitter.
  void confirm_loss();
  /// A request was really lost. Responses cannot congest that direction, so the path also drops
  /// packets at random, and more often those of a response of `packets_per_response` packets.
  void confirm_request_loss(uint32_t packets_per_response);

 private:
  bool consume_pacing_budget(size_t bytes, Time now);

  const PullConfig& config_;
  bool is_adaptive_;
  size_t size_;
  size_t outstanding_bytes_ = 0;
  std::optional<Duration> base_time_;  // The shortest response time since `base_expiry_` was set.
  Time base_expiry_;
  Duration mean_time_{};
  std::optional<Time> reduction_time_;
  int loss_credibility_;  // Suspected losses are ignored while it is negative.
  Time pacing_time_;
  bool is_paced_ = false;  // Pacing refused the last request.
};

}  // namespace talvik
