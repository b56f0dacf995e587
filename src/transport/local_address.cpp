#include "transport/local_address.h"

#include <netdb.h>
#include <sys/socket.h>

#include <cstring>
#include <memory>

#include "base/system.h"

namespace talvik {

std::optional<std::string> find_bind_error(const Endpoint& endpoint) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const int error =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &addresses);
  if (error != 0) return gai_strerror(error);
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> address(addresses, freeaddrinfo);
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(listener.get(), address->ai_addr, address->ai_addrlen) != 0) return std::strerror(errno);
  return std::nullopt;
}

}  // namespace talvik
