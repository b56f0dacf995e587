#pragma once

#include "base/moving_average.h"
#include "base/types.h"

namespace talvik {

/// Measures the path from the readouts to a filter: its round trip, and the highest rate that it
/// has delivered. Their product is in transit, and only the outstanding bytes beyond it can queue.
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

  /// The shortest recent time from a request to its first byte; 0 until the first response.
  Duration get_round_trip() const { return round_trip_; }
  Duration get_unloaded_time() const { return unloaded_time_; }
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
};

}  // namespace talvik
