#include "deploy/ports.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "transport/local_address.h"

namespace talvik {
namespace {

constexpr size_t kLowestPort = 10240;
constexpr size_t kPortsPerLock = 64;
constexpr size_t kPortLimit = 65536;

/// The lock is a name in the abstract socket namespace, which the kernel frees with its owner.
FileDescriptor try_lock_ports(size_t lock_index) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "talvik-ports-{}", lock_index * kPortsPerLock);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return FileDescriptor();
  }
  return lock;
}

size_t get_first_ephemeral_port() {
  size_t port = kPortLimit;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> port;
  return port;
}

}  // namespace

PortReservation::PortReservation(size_t port_count, std::optional<uint16_t> preferred_port) {
  if (preferred_port && try_reserve(*preferred_port, port_count)) return;
  size_t end_port = get_first_ephemeral_port();
  // A host that is tuned for many connections may have no ports below its ephemeral range.
  if (end_port < kLowestPort + port_count) end_port = kPortLimit;
  const size_t candidate_count =
      (end_port - std::min(end_port, kLowestPort + port_count)) / kPortsPerLock + 1;
  const size_t offset = draw_system_random() % candidate_count;
  for (size_t index = 0; index < candidate_count; ++index) {
    const size_t first_port = kLowestPort + (offset + index) % candidate_count * kPortsPerLock;
    if (try_reserve(first_port, port_count)) return;
  }
  throw InputError(fmt::format("no {} consecutive loopback ports are free between {} and {}",
                               port_count, kLowestPort, end_port - 1));
}

bool PortReservation::try_reserve(size_t first_port, size_t port_count) {
  const size_t end_port = first_port + port_count;
  if (end_port > kPortLimit) return false;
  std::vector<FileDescriptor> locks;
  for (size_t index = first_port / kPortsPerLock; index * kPortsPerLock < end_port; ++index) {
    if (!locks.emplace_back(try_lock_ports(index))) return false;
  }
  for (size_t port = first_port; port < end_port; ++port) {
    if (find_bind_error({.port = static_cast<uint16_t>(port)})) return false;
  }
  first_port_ = static_cast<uint16_t>(first_port);
  locks_ = std::move(locks);
  return true;
}

void check_node_ports(NodeId node, const NodeConfig& node_config) {
  const std::string& host = node_config.endpoint.host;
  for (const uint16_t port : list_ports(node_config)) {
    if (const auto error = find_bind_error({host, port})) {
      throw InputError(
          fmt::format("{} cannot listen on {}:{}: {}", format_node_id(node), host, port, *error));
    }
  }
}

}  // namespace talvik
