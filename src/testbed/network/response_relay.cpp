#include "testbed/network/response_relay.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include "testbed/network/socket_address.h"

namespace talvik {
namespace {

constexpr int kSocketFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;

void enable_option(const FileDescriptor& socket, int level, int option) {
  const int enabled = 1;
  setsockopt(socket.get(), level, option, &enabled, sizeof enabled);
}

/// Returns no descriptor on failure.
FileDescriptor create_bound_socket(const sockaddr_in& address) {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  enable_option(result, SOL_SOCKET, SO_REUSEADDR);
  const bool is_bound = bind(result.get(), view_generic_address(address), sizeof address) == 0;
  return is_bound ? std::move(result) : FileDescriptor();
}

}  // namespace

ResponseRelay::ResponseRelay(const Endpoint& endpoint)
    : node_address_(make_socket_address(endpoint.host, 0)) {
  listener_ = create_bound_socket(make_socket_address(endpoint.host, endpoint.port));
  check_system_call(listener_ && listen(listener_.get(), SOMAXCONN) == 0,
                    fmt::format("listen on {}:{}", endpoint.host, endpoint.port));
  port_reservation_ = create_bound_socket(node_address_);
  socklen_t size = sizeof node_address_;
  check_system_call(
      getsockname(port_reservation_.get(), reinterpret_cast<sockaddr*>(&node_address_), &size) == 0,
      "reserve a port for delay_responses");
  thread_.get_loop().watch(listener_.get(), EPOLLIN | EPOLLET,
                           [this](uint32_t, Time) { accept_connections(); });
  datagrams_.emplace(make_socket_address(endpoint.host, endpoint.port), node_address_,
                     thread_.get_loop());
  thread_.start([this](Time now) { return forward_all_chunks(now); });
}

void ResponseRelay::set_delay(Duration delay) {
  delay_ = delay;
  thread_.get_loop().post([](Time) {});
}

void ResponseRelay::accept_connections() {
  while (FileDescriptor client{accept4(listener_.get(), nullptr, nullptr, kSocketFlags)}) {
    FileDescriptor node(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
    if (connect(node.get(), view_generic_address(node_address_), sizeof node_address_) != 0 &&
        errno != EINPROGRESS) {
      continue;
    }
    Connection& connection =
        connections_.emplace_back(Connection{{std::move(client)}, {std::move(node)}});
    watch_stream(connection.client, connection.node);
    watch_stream(connection.node, connection.client);
  }
}

void ResponseRelay::watch_stream(Stream& stream, Stream& opposite) {
  enable_option(stream.socket, IPPROTO_TCP, TCP_NODELAY);
  thread_.get_loop().watch(stream.socket.get(), EPOLLIN | EPOLLOUT | EPOLLET,
                           [this, &stream, &opposite](uint32_t, Time now) {
                             opposite.destination_is_full = false;
                             receive_chunks(stream, now);
                           });
}

void ResponseRelay::receive_chunks(Stream& stream, Time now) {
  while (!stream.ended) {
    const ssize_t size = recv(stream.socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    stream.ended = size <= 0;
    stream.chunks.push_back({now, Bytes(buffer_.begin(), buffer_.begin() + std::max(size, 0L))});
  }
}

bool ResponseRelay::forward_chunks(Stream& source, const Stream& destination, Time arrival_limit) {
  while (!source.destination_is_full && !source.chunks.empty() &&
         source.chunks.front().arrival_time <= arrival_limit) {
    Chunk& chunk = source.chunks.front();
    if (chunk.bytes.empty()) return false;
    const ssize_t size = send(destination.socket.get(), chunk.bytes.data() + chunk.sent_size,
                              chunk.bytes.size() - chunk.sent_size, MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) return false;
    source.destination_is_full = size < 0;
    chunk.sent_size += std::max(size, 0L);
    if (chunk.sent_size == chunk.bytes.size()) source.chunks.pop_front();
  }
  return true;
}

Time ResponseRelay::forward_all_chunks(Time now) {
  const Duration delay = delay_;
  Time deadline = datagrams_->forward_datagrams(delay, now);
  connections_.remove_if([&](Connection& connection) {
    auto& [client, node] = connection;
    if (!forward_chunks(client, node, kNever) || !forward_chunks(node, client, now - delay)) {
      thread_.get_loop().unwatch(client.socket.get());
      thread_.get_loop().unwatch(node.socket.get());
      return true;
    }
    if (!node.chunks.empty() && !node.destination_is_full) {
      deadline = std::min(deadline, node.chunks.front().arrival_time + delay);
    }
    return false;
  });
  return deadline;
}

}  // namespace talvik
