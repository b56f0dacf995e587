#include "testbed/network/datagram_relay.h"

#include <sys/epoll.h>

#include "testbed/network/socket_address.h"

namespace talvik {
namespace {

constexpr int kReceiveBufferSize = 16 << 20;

// The socket blocks, so that a throttled link delays datagrams instead of losing them.
FileDescriptor create_bound_socket(const sockaddr_in& address) {
  FileDescriptor result(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  check_system_call(
      result && bind(result.get(), view_generic_address(address), sizeof address) == 0,
      "bind a UDP socket for delay_responses");
  setsockopt(result.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferSize, sizeof kReceiveBufferSize);
  return result;
}

}  // namespace

DatagramRelay::DatagramRelay(const sockaddr_in& address, const sockaddr_in& node_address,
                             EventLoop& loop)
    : node_address_(node_address), loop_(loop), listener_(create_bound_socket(address)) {
  loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t, Time) { receive_from_clients(); });
}

void DatagramRelay::receive_from_clients() {
  sockaddr_in client{};
  socklen_t address_size = sizeof client;
  for (ssize_t size = 0;
       (size = recvfrom(listener_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT,
                        reinterpret_cast<sockaddr*>(&client), &address_size)) >= 0;) {
    FileDescriptor& socket = client_sockets_[{client.sin_addr.s_addr, client.sin_port}];
    if (!socket) {
      socket = create_bound_socket({.sin_family = AF_INET});
      loop_.watch(socket.get(), EPOLLIN,
                  [this, descriptor = socket.get(), client](uint32_t, Time now) {
                    receive_from_node(descriptor, client, now);
                  });
    }
    sendto(socket.get(), buffer_.data(), size, 0, view_generic_address(node_address_),
           sizeof node_address_);
  }
}

void DatagramRelay::receive_from_node(int socket, const sockaddr_in& client, Time now) {
  for (ssize_t size = 0;
       (size = recv(socket, buffer_.data(), buffer_.size(), MSG_DONTWAIT)) >= 0;) {
    datagrams_.push_back({now, client, Bytes(buffer_.begin(), buffer_.begin() + size)});
  }
}

Time DatagramRelay::forward_datagrams(Duration delay, Time now) {
  for (; !datagrams_.empty(); datagrams_.pop_front()) {
    const auto& [arrival_time, client, bytes] = datagrams_.front();
    if (arrival_time + delay > now) return arrival_time + delay;
    sendto(listener_.get(), bytes.data(), bytes.size(), 0, view_generic_address(client),
           sizeof client);
  }
  return kNever;
}

}  // namespace talvik
