#include "transport/socket_options.h"

#include <fmt/core.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace talvik {
namespace {

constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US, Linux 6.15 and later.
// Closing and redialling recovers from a partition sooner than TCP's exponential backoff does.
constexpr int kUserTimeoutMs = 1500;
// Triggers stop soon after one readout falls silent, and its control messages are few and small.
constexpr int kReadoutControlUserTimeoutMs = 150;
// A storage node applies back-pressure with a zero window, which the user timeout also limits.
constexpr int kStorageUserTimeoutMs = 10'000;
// Below 2 s, one lost keepalive probe closes an idle connection. Between managers, which send each
// other nothing, a standby would take that for the exit of the active one.
constexpr int kManagerPairUserTimeoutMs = 10'000;
// A filter sends no keepalive probe to a readout, so it would not learn that the readout has given
// up on their handshake or on its FIN. After a partition, the filter's own timeout applies.
constexpr int kReadoutToFilterUserTimeoutMs = 30'000;
// Bounds the queue on a readout's link through which its responses still reach the filters.
constexpr int kExtendedUserTimeoutMs = 120'000;
// Leaves time for two probes within kStorageUserTimeoutMs.
constexpr int kMaxDialerKeepaliveSeconds = 8;
constexpr int kCleanupKeepaliveSeconds = 60;
// From all the nodes of one role, to one listener.
constexpr size_t kMaxProbesPerSecond = 250;
// Lets the first large responses of a run arrive without waiting for TCP's autotuning.
constexpr int kMinPullReceiveBufferSize = 2'000'000;

int get_user_timeout_ms(Role local, Role remote) {
  const auto involves = [&](Role role) { return local == role || remote == role; };
  if (local == Role::kManager && remote == Role::kManager) return kManagerPairUserTimeoutMs;
  if (involves(Role::kStorage) && !involves(Role::kManager)) return kStorageUserTimeoutMs;
  // The trigger takes a closed connection for a dead readout. One that is cut off redials by
  // itself.
  if (local == Role::kTrigger) return kUserTimeoutMs;
  if (involves(Role::kReadout) && !involves(Role::kFilter)) return kReadoutControlUserTimeoutMs;
  if (local == Role::kReadout) return kReadoutToFilterUserTimeoutMs;
  return kUserTimeoutMs;
}

// A farm has thousands of idle connections. The other end of a filter's merely releases memory.
int get_keepalive_idle_seconds(Role local, Role remote, size_t dialer_count) {
  if (remote == Role::kFilter) return kCleanupKeepaliveSeconds;
  if (local == Role::kFilter && remote == Role::kStorage) return kMaxDialerKeepaliveSeconds;
  return std::min(1 + static_cast<int>(dialer_count / kMaxProbesPerSecond),
                  kMaxDialerKeepaliveSeconds);
}

}  // namespace

bool set_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof value) == 0;
}

void set_common_options(int socket, const TcpConfig& config) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  const std::string& algorithm = config.congestion_control;
  if (!algorithm.empty() &&
      setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) != 0) {
    throw InputError(
        fmt::format("tcp.congestion_control={}: {}{}", algorithm, std::strerror(errno),
                    errno == EPERM ? "; add it to net.ipv4.tcp_allowed_congestion_control" : ""));
  }
  const auto timeout_us = static_cast<int>(config.min_retransmission_timeout / 1us);
  if (timeout_us > 0 && !set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, timeout_us) &&
      config.requires_retransmission_timeout) {
    throw InputError(fmt::format("tcp.min_retransmission_timeout={}us needs TCP_RTO_MIN_US: {}",
                                 timeout_us, std::strerror(errno)));
  }
}

void set_delayed_acknowledgements(int socket, bool is_enabled) {
  set_option(socket, IPPROTO_TCP, TCP_QUICKACK, is_enabled ? 0 : 1);
}

SendState read_send_state(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_notsent_bytes, 1ms * info.tcpi_last_data_sent};
}

void extend_user_timeout(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kExtendedUserTimeoutMs);
}

std::optional<Duration> read_acknowledgement_silence(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Data stays unsent if the local route or link is down.
  if (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0) return std::nullopt;
  return 1ms * std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv);
}

std::optional<Duration> read_min_round_trip(int socket) {
  tcp_info info{};
  info.tcpi_min_rtt = UINT32_MAX;  // As the kernel reports it before the first sample.
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  if (info.tcpi_min_rtt == UINT32_MAX) return std::nullopt;
  return info.tcpi_min_rtt * 1us;
}

void set_peer_options(int socket, Role local, Role remote, size_t dialer_count) {
  const auto involves = [&](Role role) { return local == role || remote == role; };
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, get_user_timeout_ms(local, remote));
  if (local == Role::kFilter && remote == Role::kReadout) {
    // Linux grows the buffer to fit the low-water mark. SO_RCVBUF would disable autotuning, and is
    // capped by net.core.rmem_max, which may be only 208 KiB.
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kMinPullReceiveBufferSize);
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  }
  // The filter times out its own requests; probes on readouts x filters connections would be
  // costly.
  if (involves(Role::kReadout) && involves(Role::kFilter)) return;
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE,
             get_keepalive_idle_seconds(local, remote, dialer_count));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

}  // namespace talvik
