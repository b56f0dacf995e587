#pragma once

#include "config/config.h"

namespace talvik {

/// Returns false, with `errno` set, if the kernel refuses the option.
bool set_option(int socket, int level, int name, int value);

/// Sets the options that every connection shares. Accepted sockets inherit them from the listener.
/// Throws InputError if the kernel refuses a configured option.
void set_common_options(int socket, const TcpConfig& config);

/// Lets the next message carry each acknowledgement, which Linux otherwise sends as a packet of its
/// own early in a connection. Accepted sockets inherit this. `listen` and the answer to `connect`
/// reset it.
void set_delayed_acknowledgements(int socket, bool is_enabled);

/// Returns the least round trip that the kernel has measured in the last 5 minutes, if any.
std::optional<Duration> read_min_round_trip(int socket);

/// Sets the options that depend on the roles at the two ends, and on the number of nodes that have
/// the role of the dialer.
void set_peer_options(int socket, Role local, Role remote, size_t dialer_count = 1);

/// For a filter's connection to a readout, after its handshake. A StallDetector takes over from
/// the short user timeout.
void extend_user_timeout(int socket);

/// Returns the time since the last segment arrived, if `socket` has unacknowledged data.
std::optional<Duration> read_acknowledgement_silence(int socket);

struct SendState {
  size_t unsent_size = 0;  ///< In the socket's buffer.
  Duration idle_time{};    ///< Since data last left.
};
SendState read_send_state(int socket);

}  // namespace talvik
