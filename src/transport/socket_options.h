#pragma once

#include "config/config.h"
#include "wire/node.h"

namespace talvik {

/// Sets the options that every connection shares. Accepted sockets inherit them from the listener.
/// Throws InputError if the kernel refuses a configured option.
void set_common_options(int socket, const TcpConfig& config);

/// Sets the options that depend on the roles at the two ends.
void set_peer_options(int socket, const TcpConfig& config, Role local, Role remote);

LossCounts read_loss_counts(int socket);

}  // namespace talvik
