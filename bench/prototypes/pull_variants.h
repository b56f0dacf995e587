// What the TCP and UDP variants of pull_variants share.
#pragma once

#include <atomic>
#include <cstring>
#include <thread>

#include "base/shared_memory.h"
#include "loopback.h"

namespace talvik {

inline constexpr size_t kFragmentSize = 2536;
inline constexpr size_t kConcentratedEvents = 128;  // In one request of a concentrator.

struct Options {
  size_t senders = 400;
  size_t receivers = 32;
  size_t events = 64;
  size_t group_size = 1;  ///< If above 1, the senders behind one concentrator.
  size_t window_bytes = 4 << 20;
  int seconds = 4;
  double block_rate = 0;  ///< Of each receiver, per second; 0 means as fast as possible.
  std::string send = "sendfile";
  std::string receive = "epoll";
  bool uring_requests = false;
  size_t datagram_size = 0;  ///< 0 means TCP.
  bool has_offload = true;   ///< UDP_SEGMENT and UDP_GRO.

  size_t get_segment_size() const { return has_offload ? datagram_size : 0; }
  /// A unit is one sender's part of a block. It ends with its checksum.
  size_t get_unit_size() const { return events * kFragmentSize; }
  size_t get_units_per_request() const { return group_size > 1 ? kConcentratedEvents / events : 1; }
};

/// Sleeps for a random time whose mean is the interval between two blocks.
inline void wait_for_block(const Options& options, Random& random) {
  if (options.block_rate == 0) return;
  const auto thousandths = static_cast<double>(random.draw_below(2000));
  std::this_thread::sleep_for(from_seconds(thousandths / 1000 / options.block_rate));
}

[[noreturn]] void run_datagram_sender(const Options& options, int socket);
[[noreturn]] void run_datagram_receiver(const Options& options, std::span<const int> senders,
                                        std::atomic<uint64_t>& byte_count, size_t first_sender);

}  // namespace talvik
