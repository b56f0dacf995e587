#pragma once

#include "config/config.h"

namespace talvik {

/// Returns false, with `errno` set, if the kernel refuses the option.
bool set_option(int socket, int level, int name, int value);

/// Sets the options that every connection shares. Accepted sockets inherit them from the listener.
/// Throws InputError if the kernel refuses a configured option.
void set_common_options(int socket, const TcpConfig& config);

/// Sets the options that depend on the roles at the two ends.
void set_peer_options(int socket, Role local, Role remote);

}  // namespace talvik
