// What the hardware of a simulated farm costs beyond the scenario's links and selection times.
#pragma once

#include "base/types.h"

namespace talvik::simulation {

/// Each node has one core for its event loop, and each selection slot has another.
struct CostModel {
  Duration wakeup_time = 5us;
  Duration send_time = 8us;     ///< Of one message.
  Duration receive_time = 5us;  ///< Of one message.
  double send_ns_per_byte = 0.3;
  double receive_ns_per_byte = 0.3;  ///< With the checksum.
  double source_ns_per_byte = 0.3;
  double cpu_factor = 1;  ///< Multiplies all of the above.

  Duration slot_overhead = 10us;  ///< Of one event: the hand-over to a worker and back.
  double selection_ns_per_byte = 0.1;

  Duration network_delay = 25us;  ///< One way, without queues.
  Duration commit_time = 3ms;     ///< The mean of one operation of the outcome log.
  Duration sync_time = 1500us;    ///< The mean of one sync.
  double disk_bytes_per_second = 1e9;
};

inline Duration get_byte_time(size_t byte_count, double ns_per_byte) {
  return Duration(static_cast<int64_t>(static_cast<double>(byte_count) * ns_per_byte));
}

}  // namespace talvik::simulation
