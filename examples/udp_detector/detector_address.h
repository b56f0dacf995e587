#pragma once

#include "udp_socket.h"

namespace udp_detector {

/// Reads `address` and `port`, those of the detector's main port, from a plug-in's `parameters`.
sockaddr_in read_detector_address(const char* parameters);

}  // namespace udp_detector
