// IPv4 addresses as integers in host byte order.
#pragma once

#include <arpa/inet.h>

#include <optional>
#include <string>

namespace talvik {

inline std::optional<uint32_t> parse_ipv4_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) return std::nullopt;
  return ntohl(address.s_addr);
}

inline bool is_loopback_address(uint32_t number) {
  return number >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

/// True for "localhost" and for an address in 127.0.0.0/8. It resolves no name.
inline bool is_loopback_host(const std::string& host) {
  const std::optional<uint32_t> number = parse_ipv4_address(host);
  return number ? is_loopback_address(*number) : host == "localhost";
}

inline std::string format_ipv4_address(uint32_t number) {
  const in_addr address{htonl(number)};
  std::string text(INET_ADDRSTRLEN, '\0');
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

}  // namespace talvik
