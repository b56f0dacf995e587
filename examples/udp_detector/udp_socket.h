#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>
#include <string>
#include <system_error>

namespace udp_detector {

inline sockaddr_in parse_address(const std::string& host, uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument("address=" + host + " is not an IPv4 address");
  }
  return address;
}

/// A non-blocking socket. A datagram that cannot be sent is lost, and the protocol repeats it.
class UdpSocket {
 public:
  UdpSocket() : descriptor_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    check_result(descriptor_, "socket");
  }
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }

  /// Returns the port, which the kernel chooses if that of `address` is 0.
  uint16_t bind_address(sockaddr_in address) const {
    socklen_t size = sizeof address;
    check_result(bind(descriptor_, reinterpret_cast<sockaddr*>(&address), size), "bind");
    check_result(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size),
                 "getsockname");
    return ntohs(address.sin_port);
  }

  /// Returns the size that the kernel grants, which net.core.rmem_max limits.
  size_t resize_receive_buffer(int size) const {
    socklen_t length = sizeof size;
    check_result(setsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &size, length), "setsockopt");
    check_result(getsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &size, &length), "getsockopt");
    return size;
  }

  void send_datagram(const sockaddr_in& peer, const void* data, size_t size) const {
    sendto(descriptor_, data, size, 0, reinterpret_cast<const sockaddr*>(&peer), sizeof peer);
  }

  /// Returns the size of the next datagram, or 0 if there is none.
  size_t receive_datagram(sockaddr_in& peer, void* data, size_t capacity) const {
    socklen_t size = sizeof peer;
    return std::max<ssize_t>(
        recvfrom(descriptor_, data, capacity, 0, reinterpret_cast<sockaddr*>(&peer), &size), 0);
  }

 private:
  static void check_result(int result, const char* call) {
    if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  }

  int descriptor_;
};

}  // namespace udp_detector
