#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/system.h"

namespace talvik {

/// A free loopback port, bound without listening: only a server with SO_REUSEADDR can take it.
class ReservedPort {
 public:
  ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const int enabled = 1;
    setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    socklen_t size = sizeof address_;
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    check_system_call(
        bind(socket_.get(), address, size) == 0 && getsockname(socket_.get(), address, &size) == 0,
        "reserve a port");
  }

  uint16_t get_port() const { return ntohs(address_.sin_port); }
  int get_descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

}  // namespace talvik
