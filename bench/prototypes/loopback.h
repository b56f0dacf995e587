// Sockets, processes and test data for the benchmarks that run without the product.
#pragma once

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <functional>

#include "base/checksum.h"
#include "base/random.h"
#include "cpu_time.h"

namespace talvik {

/// The CRC32C of any data that is followed by its own CRC32C.
inline constexpr uint32_t kChecksumResidue = 0x48674bc7;

inline int check_result(ssize_t result, std::string_view operation) {
  check_system_call(result >= 0, operation);
  return static_cast<int>(result);
}

/// Fills `unit`, and ends it with its checksum.
inline void generate_unit(MutableByteView unit, Random& random) {
  const uint64_t value = random.draw_bits();
  auto* words = reinterpret_cast<uint64_t*>(unit.data());
  for (size_t index = 0; index < unit.size() / 8; ++index) words[index] = value + index;
  const uint32_t checksum = compute_crc32c(unit.first(unit.size() - 4));
  std::memcpy(unit.last(4).data(), &checksum, 4);
}

using Sockets = std::vector<int>;  // Blocking, and open until the process ends.

inline int open_socket() {
  const int descriptor = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  return descriptor;
}

inline Sockets open_listeners(size_t count) {
  Sockets listeners(count);
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  for (int& listener : listeners) {
    listener = open_socket();
    check_result(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address),
                 "bind");
    check_result(listen(listener, SOMAXCONN), "listen");
  }
  return listeners;
}

inline Sockets connect_sockets(std::span<const int> listeners) {
  Sockets sockets;
  for (const int listener : listeners) {
    sockaddr address{};
    socklen_t size = sizeof address;
    check_result(getsockname(listener, &address, &size), "getsockname");
    check_result(connect(sockets.emplace_back(open_socket()), &address, size), "connect");
  }
  return sockets;
}

inline Sockets accept_sockets(int listener, size_t count) {
  Sockets sockets(count);
  for (int& socket : sockets) socket = check_result(accept(listener, nullptr, nullptr), "accept");
  return sockets;
}

inline constexpr size_t kBatchSize = 16;
inline constexpr size_t kMaxSendSize = 65'000;

struct Header {
  uint32_t sender = 0;
  uint32_t offset = 0;
  std::array<uint8_t, 40> unused{};  // The product's header has about this size.
};

inline void set_option(int socket, int level, int name, size_t value) {
  const auto integer = static_cast<int>(value);
  check_result(setsockopt(socket, level, name, &integer, sizeof integer), "setsockopt");
}

/// Collects datagrams for one sendmmsg.
class SendBatch {
 public:
  SendBatch() {
    headers_.reserve(1 << 14);
    vectors_.reserve(1 << 15);
  }
  void start_message(sockaddr_in& address) {
    messages_.push_back({{&address, sizeof address, vectors_.data() + vectors_.size()}});
  }
  void add_datagram(const Header& header, MutableByteView payload) {
    vectors_.push_back({&headers_.emplace_back(header), sizeof header});
    vectors_.push_back({payload.data(), payload.size()});
    messages_.back().msg_hdr.msg_iovlen += 2;
  }
  void flush(int socket) {
    for (size_t index = 0; index < messages_.size();) {
      index += check_result(sendmmsg(socket, &messages_[index], messages_.size() - index, 0),
                            "sendmmsg");
    }
    headers_.clear();
    vectors_.clear();
    messages_.clear();
  }

 private:
  std::vector<Header> headers_;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> messages_;
};

/// The buffers of one recvmmsg.
struct ReceiveBatch {
  explicit ReceiveBatch(size_t slot_size) : memory(kBatchSize * slot_size) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {&memory[index * slot_size], slot_size};
      messages[index] = {{&addresses[index], sizeof(sockaddr_in), &vectors[index], 1}};
    }
  }
  size_t receive(int socket) {
    return check_result(recvmmsg(socket, messages.data(), kBatchSize, MSG_WAITFORONE, nullptr),
                        "recvmmsg");
  }
  ByteView get_bytes(size_t index) const {
    return {static_cast<uint8_t*>(vectors[index].iov_base), messages[index].msg_len};
  }

  Bytes memory;
  std::array<sockaddr_in, kBatchSize> addresses{};
  std::array<iovec, kBatchSize> vectors{};
  std::array<mmsghdr, kBatchSize> messages{};
};

inline Header read_header(ByteView datagram) {
  Header header;
  std::memcpy(&header, datagram.data(), sizeof header);
  return header;
}

/// Returns a blocking UDP socket on a free port. `segment_size` 0 turns GSO and GRO off.
inline int open_datagram_socket(size_t window_bytes, size_t segment_size) {
  const int descriptor = check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  check_result(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
               "bind");
  set_option(descriptor, SOL_SOCKET, SO_RCVBUF, 4 * window_bytes);
  set_option(descriptor, SOL_UDP, UDP_SEGMENT, segment_size);
  set_option(descriptor, SOL_UDP, UDP_GRO, segment_size > 0 ? 1 : 0);
  return descriptor;
}

inline std::vector<sockaddr_in> list_addresses(std::span<const int> sockets) {
  std::vector<sockaddr_in> addresses(sockets.size());
  for (size_t index = 0; index < sockets.size(); ++index) {
    socklen_t size = sizeof(sockaddr_in);
    check_result(getsockname(sockets[index], reinterpret_cast<sockaddr*>(&addresses[index]), &size),
                 "getsockname");
  }
  return addresses;
}

/// Child processes that end with this object or with this process.
class Children {
 public:
  ~Children() {
    for (const int signal_number : {SIGSTOP, SIGKILL}) {  // None sees a connection close.
      for (const pid_t child : children_) kill(child, signal_number);
    }
    for (const pid_t child : children_) waitpid(child, nullptr, 0);
  }

  void start_child(const std::function<void()>& body) {
    const pid_t child = check_result(fork(), "fork");
    if (child > 0) return children_.push_back(child);
    children_.clear();
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    body();
  }

  /// Of the children from `first_index` on, in the order of their start.
  double measure_cpu_seconds(size_t first_index = 0) const {
    siginfo_t ended{};
    waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT);
    if (ended.si_pid != 0) throw std::runtime_error(fmt::format("process {} ended", ended.si_pid));
    Duration total{};
    for (const pid_t child : std::span(children_).subspan(first_index))
      total += read_cpu_time(child);
    return to_seconds(total);
  }

 private:
  std::vector<pid_t> children_;
};

}  // namespace talvik
