#pragma once

#include <optional>

#include "roles/storage/intake/peak_rate.h"

namespace talvik::storage {

/// Bounds the batches that are granted and have not arrived by what the node's link delivers, so
/// that the others wait in order in their filters, and not in the network.
///
/// The window holds 50 ms of the measured rate, or a number of batches. Longer transfers either
/// share the link, or are slow because of their senders, and only an experiment tells which. So
/// that number moves up and down while the window is full, and stays high only if the rate follows
/// it.
class LinkWindow {
 public:
  void add_grant(uint64_t size_bytes);
  void remove_grant(uint64_t size_bytes);
  /// Call it for each batch that arrives, before remove_grant.
  void add_arrival(uint64_t size_bytes, Time now);
  /// The node has received `size_bytes` in the `time` from a grant to the arrival of its batch.
  void add_transfer(uint64_t size_bytes, Duration time, Time now) {
    rate_.add_sample(size_bytes, time, now);
  }

  /// False until the first transfer.
  bool is_full() const;
  uint64_t get_unreceived_bytes() const { return unreceived_bytes_; }
  /// The time until a batch of `size_bytes` would have arrived behind the granted ones.
  Duration predict_time(uint64_t size_bytes, Time now) const {
    return rate_.predict_time(unreceived_bytes_ + size_bytes, now);
  }

 private:
  struct Round {
    Time start_time;
    uint64_t arrival_count = 0;
    uint64_t full_count = 0;  // Of the arrivals that found the window full.
    uint64_t byte_count = 0;  // Since `start_time`.
  };
  struct Measurement {
    uint64_t batch_count = 0;
    double rate = 0;
  };

  void end_round(Time now);

  PeakRate rate_;
  uint64_t unreceived_bytes_ = 0;
  uint64_t unreceived_count_ = 0;
  uint64_t batch_count_ = 4;
  Round round_;
  std::optional<Measurement> previous_;  // Of the last round, if its window was full.
};

}  // namespace talvik::storage
