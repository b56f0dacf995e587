// Creation of non-blocking IPv4 TCP sockets.
#pragma once

#include <netinet/in.h>

#include "base/system.h"
#include "config/config.h"

namespace talvik {

/// Blocks. Throws InputError if `endpoint.host` has no IPv4 address, and std::runtime_error if the
/// name server is unavailable.
sockaddr_in resolve_endpoint(const Endpoint& endpoint);

/// Throws InputError if the address cannot be bound.
FileDescriptor open_listener(const Endpoint& endpoint, const TcpConfig& config);
uint16_t read_local_port(int socket);

/// Starts a connection from the host of `local`. Returns an empty descriptor if it fails at once.
FileDescriptor start_connection(sockaddr_in local, const sockaddr_in& remote,
                                const TcpConfig& config);

/// True if the TCP handshake of `socket` has succeeded.
bool is_connected(int socket);

/// Returns "ADDRESS:PORT" of the other end of a connected socket.
std::string format_peer_address(int socket);

}  // namespace talvik
