#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Limits the response bytes that a filter has requested and not yet received, so that they fit in
/// the path and in the queue of its narrowest port.
///
/// A response enlarges the window if more than half a window arrived while it was outstanding, and
/// it took at most 5 ms longer than the fastest. Until the first loss it adds its size, and later a
/// twentieth of that; for one second after a loss, only if it met no queue at all. Lost bytes are
/// the bytes that did not fit, so the window shrinks by as many, but to no less than half its size
/// at the time of the request. Response times never shrink it, because busy processors delay
/// responses more than a port does.
class PullWindow {
 public:
  /// What one request takes of the window. A default-constructed share takes nothing.
  struct Share {
    size_t bytes = 0;
    size_t window_size = 0;
    uint64_t received_bytes = 0;  ///< By the filter before the request.
    bool is_held = false;
    bool fills_window = false;  ///< More than half of the window was in use.
  };

  /// With `fixed_size`, the window never changes.
  explicit PullWindow(std::optional<size_t> fixed_size);

  size_t get_size() const { return size_; }
  /// The largest response to ask for. The window is spread over many sources, because the link of
  /// one may be much slower than the filter's.
  uint32_t get_max_response_bytes(size_t source_count) const;
  /// True if there was a loss in the last few seconds.
  bool is_congested(Time now) const;

  /// Returns nothing if a request for about `bytes` has to wait, for a response or for
  /// get_pacing_time. An empty window has room for any response.
  std::optional<Share> acquire_share(size_t bytes, Time now);
  /// On a long path, a window of requests is spread over a round trip. Returns the time at
  /// which that allows the next request, or kNever if it does now.
  Time get_pacing_time(Time now) const { return pacing_time_ > now ? pacing_time_ : kNever; }
  /// The request was answered or abandoned, or is too late to count. A second call has no effect.
  void release_share(Share& share);

  /// Call it before `release_share`.
  void handle_response(const Share& share, size_t bytes, Duration response_time, Time now);
  void handle_loss(const Share& share, size_t lost_bytes, Time now);

 private:
  bool is_fixed_;
  size_t size_;
  size_t held_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  Duration base_time_{};  // The shortest response time since `base_expiry_` was set.
  Time base_expiry_;
  Time pacing_time_;
  std::optional<Time> loss_time_;
};

}  // namespace talvik
