#include "detector_address.h"

#include <nlohmann/json.hpp>

namespace udp_detector {

sockaddr_in read_detector_address(const char* parameters) {
  const auto values = nlohmann::json::parse(parameters);
  const int64_t port = values.at("port");
  if (port < 1 || port > UINT16_MAX) {
    throw std::invalid_argument("port=" + std::to_string(port) + " is not in 1..65535");
  }
  return parse_address(values.value("address", "127.0.0.1"), static_cast<uint16_t>(port));
}

}  // namespace udp_detector
