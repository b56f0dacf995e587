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
  /// Of a filter's connections to the readouts; 0 is the system's. On one address it prevents
  /// hedges at the start of a run. Across a network it is not measured, and off
  /// (journal/rated-rate.md).
  uint64_t min_receive_buffer = 0;
};

/// How a filter shapes its requests. `filter.shaping = false` turns all of it off.
struct PullConfig {
  /// A fixed window in bytes. It avoids the adaptive window's probing losses, but no one size suits
  /// both a shallow port and a long path; set it only for a known network (journal/incast.md).
  std::optional<uint64_t> window;
  std::optional<uint64_t> initial_window;  ///< Of the adaptive window; the default suits any port.
  bool rotation = true;                    ///< Each block starts at a random source.
  bool pacing = true;                      ///< Spreads a window of requests over a round trip.
  bool split_requests = true;              ///< Limits a response to a part of the window.
};

}  // namespace talvik
