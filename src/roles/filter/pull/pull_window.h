#pragma once

#include <optional>

#include "roles/filter/pull/path_estimator.h"

namespace talvik {

/// Limits the response bytes that a filter has requested and not yet received, so that they fit in
/// the path and in the queue of its narrowest port.
///
/// A loss is congestion if the path has a queue, if it is a burst, or if more than a twentieth of
/// the bytes is lost. The lost bytes then are those that did not fit, so the window shrinks by as
/// many, but to no less than half its size at the time of the request. Other losses and slow
/// responses never shrink it.
///
/// A response enlarges the window if more than half a window arrived while it was outstanding, and
/// neither it nor a full window would queue for over 5 ms or the time of an unloaded request. It
/// adds its own size. After congestion it adds a small part of that, which rises with each round
/// trip, and within 1 s only while the path has no queue.
class PullWindow {
 public:
  /// What one request takes of the window. A default-constructed share takes nothing.
  struct Share {
    size_t bytes = 0;
    size_t window_size = 0;
    PathEstimator::Mark mark;
    bool is_held = false;
    size_t held_bytes = 0;  ///< The part of `bytes` that has not arrived.
  };

  /// With `fixed_size`, the window never changes.
  explicit PullWindow(std::optional<size_t> fixed_size);

  size_t get_size() const { return size_; }
  Duration get_round_trip() const { return path_.get_round_trip(); }
  /// The largest response to ask for. The window is spread over many sources, because the link of
  /// one may be much slower than the filter's. After a loss, responses are short bursts anyway.
  uint32_t get_max_response_bytes(size_t source_count, Time now) const;
  bool has_recent_loss(Time now) const { return path_.has_recent_event(PathEvent::kLoss, now); }
  PathEstimator& get_path() { return path_; }

  /// Returns nothing if a request for about `bytes` has to wait, for a response or for
  /// get_pacing_time. An empty window has room for any response.
  std::optional<Share> acquire_share(size_t bytes, Time now);
  /// On a long path, a window of requests is spread over a round trip. Returns the time at
  /// which that allows the next request, or kNever if it does now.
  Time get_pacing_time(Time now) const { return pacing_time_ > now ? pacing_time_ : kNever; }
  /// The request was answered or abandoned, or is too late to count. A second call has no effect.
  void release_share(Share& share);

  /// A datagram or frame with `bytes` of a response has arrived. They leave the window at once.
  void handle_arrival(Share& share, size_t bytes);
  /// The last of `bytes` has arrived `now`. Call it before `release_share`.
  void handle_response(const Share& share, size_t bytes, Time first_byte_time, Time now);
  /// `is_burst` means that three consecutive datagrams were lost, as a full queue drops them.
  void handle_loss(const Share& share, size_t lost_bytes, bool is_burst, Time now);

 private:
  bool is_fixed_;
  size_t size_;
  double growth_factor_ = 1;  // The part of a response that is added to the window.
  size_t held_bytes_ = 0;
  size_t excess_lost_bytes_ = 0;  // Lost without a queue, less a twentieth of the received bytes.
  PathEstimator path_;
  Time pacing_time_;
  Time burst_start_;
  bool is_paced_ = false;  // The last call of acquire_share came before `pacing_time_`.
};

}  // namespace talvik
