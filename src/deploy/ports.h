#pragma once

#include <optional>

#include "base/system.h"
#include "config/config.h"

namespace talvik {

/// Consecutive free loopback ports below the ephemeral range. No other launcher in this network
/// namespace chooses them during the lifetime of this object, even while a node is down.
class PortReservation {
 public:
  /// Tries `preferred_port` first. Throws InputError if no `port_count` ports are free.
  PortReservation(size_t port_count, std::optional<uint16_t> preferred_port);

  uint16_t get_first_port() const { return first_port_; }
  const std::vector<FileDescriptor>& get_locks() const { return locks_; }

 private:
  bool try_reserve(size_t first_port, size_t port_count);

  uint16_t first_port_ = 0;
  std::vector<FileDescriptor> locks_;
};

/// Throws InputError, naming the cause, if `node` could not listen on one of its ports.
void check_node_ports(NodeId node, const NodeConfig& node_config);

}  // namespace talvik
