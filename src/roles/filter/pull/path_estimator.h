#pragma once

#include <array>

#include "base/moving_average.h"
#include "base/types.h"

namespace talvik {

/// Of the event loop.
inline constexpr Duration kTimerResolution = 1ms;
/// Any switch port queues this many bytes.
inline constexpr size_t kMinQueueBytes = 32'000;

enum class PathEvent : uint8_t {
  kLoss,        ///< Of any kind.
  kCongestion,  ///< A loss that the window took for a full queue.
  kOverflow,    ///< A queue dropped consecutive datagrams, or stalled a connection.
  kReordering,
  kCount,
};

/// Measures the path from the readouts to a filter: its round trip, and the highest rate that it
/// has delivered. Their product is in transit, and only the outstanding bytes beyond it can queue.
/// The window, the choice of protocol, the repair of losses and the search for stragglers all read
/// this one model, in which each observation expires after the same period.
class PathEstimator {
 public:
  /// The estimator's state when a request was sent.
  struct Mark {
    Time send_time;
    Time answered_send_time;  ///< Of the latest request that had been answered.
    uint64_t received_bytes = 0;
    bool is_unloaded = false;  ///< Too few bytes were outstanding to fill any queue.
  };

  /// `outstanding_bytes` are those of the other requests.
  Mark mark_request(size_t outstanding_bytes, Time now);
  void add_bytes(size_t bytes) { received_bytes_ += bytes; }
  /// A response began to arrive at `first_byte_time`, and has ended `now`.
  void add_response(const Mark& mark, Time first_byte_time, Time now);
  void record_event(PathEvent event, Time now);

  bool has_recent_event(PathEvent event, Time now) const {
    return now < expiry_times_[static_cast<size_t>(event)];
  }
  /// Returns a time before the clock's epoch if there was no such event.
  Time get_event_time(PathEvent event) const;
  /// True if a timer can divide the round trip.
  bool is_long() const { return round_trip_ >= kTimerResolution; }
  /// The shortest recent time from a request to its first byte; 0 until the first response.
  Duration get_round_trip() const { return round_trip_; }
  Duration get_unloaded_time() const { return unloaded_time_; }
  /// The bytes that the path delivers in `time` at its highest recent rate.
  size_t get_capacity(Duration time) const {
    return static_cast<size_t>(peak_rate_ * to_seconds(time));
  }
  uint64_t count_bytes_since(const Mark& mark) const {
    return received_bytes_ - mark.received_bytes;
  }
  /// True if the latest responses had more bytes ahead of them than the path holds in transit.
  bool has_queue() const;
  /// Losses have shown a queue that `has_queue` missed.
  void reset_unloaded_time() { unloaded_time_ = round_trip_; }

 private:
  uint64_t received_bytes_ = 0;
  Time answered_send_time_;
  Duration round_trip_{};
  // The mean time of unloaded requests, with jitter, a source's slow link and busy processors.
  Duration unloaded_time_{};
  MovingAverage outstanding_bytes_{8};  // That arrived while a request was outstanding.
  double peak_rate_ = 0;                // Bytes per second.
  // The extremes of the period that ends at `period_end_`. The estimates also cover the one before.
  double period_peak_rate_ = 0;
  Duration period_round_trip_ = Duration::max();
  Time period_end_;
  std::array<Time, static_cast<size_t>(PathEvent::kCount)> expiry_times_{};
};

}  // namespace talvik
