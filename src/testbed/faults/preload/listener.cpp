// Moves a readout's listener behind its ResponseRelay.
#include <netinet/in.h>

#include <cstring>

#include "testbed/faults/preload/shared_state.h"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int bind(int socket, const sockaddr* address, socklen_t size) {
  TALVIK_FIND_ORIGINAL(bind);
  const talvik::ProcessFaultState& state = talvik::get_fault_state();
  sockaddr_in replacement{};
  if (state.relayed_port != 0 && size >= sizeof replacement && address->sa_family == AF_INET) {
    std::memcpy(&replacement, address, sizeof replacement);
    if (ntohs(replacement.sin_port) == state.relayed_port) {
      replacement.sin_port = htons(state.replacement_port);
      return original(socket, reinterpret_cast<const sockaddr*>(&replacement), sizeof replacement);
    }
  }
  return original(socket, address, size);
}
