// The [network], [tcp] and [pull] tables. Link rates are in bits per second; 0 means unlimited.
#pragma once

#include "config/node_selector.h"

namespace talvik {

/// [[network.cross_traffic]]: unrelated traffic into the ports of `target`.
struct CrossTraffic {
  NodeSelector target;
  double rate = 0;
  Duration at{};
  std::optional<Duration> length;  ///< The key is `for`. Absent means until the end of the run.
};

struct NetworkConfig {
  bool enabled = false;  ///< Defaults to true if the file has a [network] table.
  double link_rate = 0;  ///< The default of the next three. See NodeConfig::link_rate.
  double readout_link_rate = 0;
  double filter_link_rate = 0;
  double storage_link_rate = 0;
  double rack_uplink_rate = 0;
  uint64_t port_queue = 1'000'000;
  uint32_t mtu = 9000;
  Duration delay{};  ///< One way.
  double loss = 0;   ///< The fraction of packets.
  std::vector<CrossTraffic> cross_traffic;
};

/// Options of every TCP connection between nodes.
struct TcpConfig {
  std::string congestion_control;         ///< Empty means the system default.
  Duration min_retransmission_timeout{};  ///< 0 means the system default.
  /// Not a key: the file sets the timeout, so a kernel without the option is an error.
  bool requires_retransmission_timeout = false;
  /// They make the system calls of a manager's connections to filters and readouts.
  uint16_t manager_io_threads = 0;
};

/// How a filter pulls. `filter.shaping = false` means an unlimited window, and TCP.
struct PullConfig {
  /// A fixed window in bytes. It avoids the adaptive window's probing losses, but no one size suits
  /// both a shallow port and a long path; set it only for a known network (journal/incast.md).
  std::optional<uint64_t> window;
  /// A response that is expected to be larger uses TCP. With 0 all do, and the window is fixed,
  /// because only datagrams show losses.
  uint64_t max_datagram_response = 32'000;
};

}  // namespace talvik
