#pragma once

#include <cstdint>

namespace talvik {

/// The result of one step that reads from a non-blocking socket, or writes to it.
enum class SocketProgress : uint8_t {
  kReady,    ///< A further step can follow at once.
  kBlocked,  ///< A further step has to wait for the socket.
  kComplete,
  kFailed,  ///< The socket has failed, so a further step fails too.
};

}  // namespace talvik
