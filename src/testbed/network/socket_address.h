#pragma once

#include <arpa/inet.h>

#include <string>

namespace talvik {

/// `host` is a numeric IPv4 address, as are those of all nodes that the launcher starts.
inline sockaddr_in make_socket_address(const std::string& host, uint16_t port) {
  return {AF_INET, htons(port), {inet_addr(host.c_str())}};
}

inline const sockaddr* view_generic_address(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

}  // namespace talvik
