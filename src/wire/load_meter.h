// A node's own load, which its environment measures.
#pragma once

#include "base/loop_times.h"
#include "wire/message_types.h"

namespace talvik {

/// Filled by Transport::read_load_counters. No value ever decreases.
struct LoadCounters {
  std::vector<LoopTimes> loops;  ///< The node's own event loop, then those of its I/O threads.
  /// The bytes that crossed the link of its machine, divided by the rate. 0 if that is unknown.
  Duration link_send_time{};
  Duration link_receive_time{};
};

/// Turns the counters of a Transport into the load during the latest measuring interval. All
/// values are 0 until the first interval ends, and in an environment that measures nothing.
class LoadMeter {
 public:
  /// `transport` must outlive the meter.
  explicit LoadMeter(const Transport& transport, Duration min_interval = 100ms)
      : transport_(transport), min_interval_(min_interval) {}

  /// Ends the interval and returns true if it has lasted `min_interval`. Otherwise it costs one
  /// comparison.
  bool update_load(Time now);

  /// The share of the time, from 0 to 1, in which the busiest thread did not wait for input.
  double get_utilization() const { return utilization_; }
  /// Of the busier direction.
  double get_link_utilization() const { return link_utilization_; }
  /// The mean time from the arrival of an input until the node handles it.
  Duration get_queue_delay() const { return queue_delay_; }
  NodeLoad get_load() const;

 private:
  const Transport& transport_;
  Duration min_interval_;
  std::optional<Time> start_time_;
  LoadCounters start_counters_;
  double utilization_ = 0;
  double cpu_utilization_ = 0;
  double link_utilization_ = 0;
  Duration queue_delay_{};
};

}  // namespace talvik
