#include "transport/sockets.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <cstring>

#include "transport/socket_options.h"

namespace talvik {
namespace {

constexpr int kEnabled = 1;
constexpr int kListenBacklog = 8192;

FileDescriptor open_socket(const TcpConfig& config) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor) return descriptor;
  // A restarted node can bind its port only if every socket on that port has this option, which
  // includes outgoing connections that drew it as their source port.
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &kEnabled, sizeof kEnabled);
  set_common_options(descriptor.get(), config);
  return descriptor;
}

const sockaddr* as_generic(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

/// True if connect() drew the destination as the source, which TCP treats as a simultaneous open.
bool is_self_connection(int socket, const sockaddr_in& remote) {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size);
  return local.sin_port == remote.sin_port && local.sin_addr.s_addr == remote.sin_addr.s_addr;
}

}  // namespace

sockaddr_in resolve_endpoint(const Endpoint& endpoint) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(endpoint.host.c_str(), nullptr, &hints, &results)) {
    const auto message =
        fmt::format("cannot resolve host={}: {}", endpoint.host, gai_strerror(error));
    // The systemd units do not restart a node that exits with the status of an InputError.
    if (error == EAI_AGAIN) throw std::runtime_error(message);
    throw InputError(message);
  }
  sockaddr_in address = *reinterpret_cast<sockaddr_in*>(results->ai_addr);
  freeaddrinfo(results);
  address.sin_port = htons(endpoint.port);
  return address;
}

FileDescriptor open_listener(const Endpoint& endpoint, const TcpConfig& config) {
  const sockaddr_in address = resolve_endpoint(endpoint);
  FileDescriptor listener = open_socket(config);
  check_system_call(static_cast<bool>(listener), "socket");
  if (bind(listener.get(), as_generic(address), sizeof address) != 0 ||
      listen(listener.get(), kListenBacklog) != 0) {
    throw InputError(fmt::format("cannot listen on {}:{}: {}", endpoint.host, endpoint.port,
                                 std::strerror(errno)));
  }
  set_delayed_acknowledgements(listener.get(), true);
  return listener;
}

uint16_t read_local_port(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0,
                    "getsockname");
  return ntohs(address.sin_port);
}

FileDescriptor start_connection(sockaddr_in local, const sockaddr_in& remote,
                                const TcpConfig& config) {
  FileDescriptor connection = open_socket(config);
  if (!connection) return connection;
  // Lets connect() choose the port, so that connections to different peers can share one.
  setsockopt(connection.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &kEnabled, sizeof kEnabled);
  set_delayed_acknowledgements(connection.get(), true);
  local.sin_port = 0;
  if (bind(connection.get(), as_generic(local), sizeof local) != 0 ||
      (connect(connection.get(), as_generic(remote), sizeof remote) != 0 && errno != EINPROGRESS) ||
      is_self_connection(connection.get(), remote)) {
    return FileDescriptor();
  }
  return connection;
}

bool is_connected(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
}

std::string format_peer_address(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  // Unlike getpeername, this also works after the peer has reset the connection.
  getsockopt(socket, SOL_SOCKET, SO_PEERNAME, &address, &size);
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size());
  return fmt::format("{}:{}", text.data(), ntohs(address.sin_port));
}

}  // namespace talvik
