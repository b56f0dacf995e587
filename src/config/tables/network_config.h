// The [tcp] and [pull] tables.
#pragma once

#include "config/syntax/node_selector.h"

namespace talvik {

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
  /// A response that is expected to be larger uses TCP, except after a loss. With 0 all do, and the
  /// window is fixed, because only datagrams show losses.
  uint64_t max_datagram_response = 64'000;
};

}  // namespace talvik
