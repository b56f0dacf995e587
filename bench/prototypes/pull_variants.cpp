// Compares ways to pull blocks over loopback, with nothing managed, selected or stored. Each byte
// is written, checksummed, sent, received and verified. See journal/transport-variants.md.
#include "pull_variants.h"

#include <fmt/core.h>
#include <liburing.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>

#include <CLI/CLI.hpp>

namespace talvik {
namespace {

constexpr size_t kHeaderSize = 41;      // A FragmentResponse, sent by a call of its own.
constexpr size_t kFirstReadSize = 256;  // As in TcpTransport.
constexpr unsigned kRingEntries = 512;

void send_request(int socket) { check_result(send(socket, "R", 1, 0), "send"); }

void send_part(int socket, const SharedMemory& memory, size_t offset, size_t size, size_t head) {
  check_result(send(socket, &memory.get_bytes()[offset], head, head < size ? MSG_MORE : 0), "send");
  for (auto cursor = static_cast<off_t>(offset + head); std::cmp_less(cursor, offset + size);) {
    check_result(sendfile(socket, memory.get_descriptor(), &cursor, offset + size - cursor),
                 "sendfile");
  }
}

/// Calls `handler` with the index of each readable socket, and `prepare` before each wait.
[[noreturn]] void run_epoll(const Sockets& sockets, auto&& prepare, auto&& handler) {
  const int epoll = check_result(epoll_create1(0), "epoll_create1");
  for (size_t index = 0; index < sockets.size(); ++index) {
    epoll_event event{EPOLLIN, {.u64 = index}};
    check_result(epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[index], &event), "epoll_ctl");
  }
  for (std::array<epoll_event, kRingEntries> events{};;) {
    prepare();
    const int count =
        check_result(epoll_wait(epoll, events.data(), events.size(), -1), "epoll_wait");
    for (const epoll_event& event : std::span(events).first(count)) handler(event.data.u64);
  }
}

/// An io_uring on which one system call submits all requests and waits for a completion.
class Ring {
 public:
  explicit Ring(const Sockets& sockets) : sockets_(sockets) {
    check_status(io_uring_queue_init(2 * kRingEntries, &ring_,
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN));
    check_status(io_uring_register_files(&ring_, sockets.data(), sockets.size()));
  }

  void queue_request(size_t index) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_send(entry, static_cast<int>(index), "R", 1, 0);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
  }

  /// Completes when `buffer` is full. An empty `buffer` starts a multishot receive.
  void queue_receive(size_t index, MutableByteView buffer) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_recv(entry, static_cast<int>(index), buffer.data(), buffer.size(),
                       buffer.empty() ? 0 : MSG_WAITALL);
    entry->flags = IOSQE_FIXED_FILE | (buffer.empty() ? IOSQE_BUFFER_SELECT : 0);
    entry->ioprio = IORING_RECVSEND_POLL_FIRST | (buffer.empty() ? IORING_RECV_MULTISHOT : 0);
    entry->buf_group = 0;
    entry->user_data = index;
  }

  /// Starts a multishot receive on each socket, into `memory` in pieces of `size` bytes.
  void start_multishot(MutableByteView memory, size_t size) {
    io_uring_buf_reg registration{reinterpret_cast<uint64_t>(get_buffer_ring()), kRingEntries};
    check_status(io_uring_register_buf_ring(&ring_, &registration, 0));
    for (size_t id = 0; id < std::min<size_t>(memory.size() / size, kRingEntries); ++id) {
      buffers_.push_back(memory.subspan(id * size, size));
      provide_buffer(id);
    }
    for (size_t index = 0; index < sockets_.size(); ++index) queue_receive(index, {});
  }

  /// Calls `handler` with the socket index and, for a multishot receive, the bytes.
  [[noreturn]] void run(auto&& prepare, auto&& handler) {
    while (true) {
      prepare();
      check_status(io_uring_submit_and_wait(&ring_, 1));
      for (io_uring_cqe* entry = nullptr; io_uring_cq_ready(&ring_) > 0;
           io_uring_cqe_seen(&ring_, entry)) {
        io_uring_peek_cqe(&ring_, &entry);
        if (entry->res != -ENOBUFS) {
          check_status(entry->res);
          const size_t id = entry->flags >> IORING_CQE_BUFFER_SHIFT;
          handler(entry->user_data, buffers_.empty() ? ByteView() : buffers_[id].first(entry->res));
          if (!buffers_.empty()) provide_buffer(id);
        }
        if (!buffers_.empty() && (entry->flags & IORING_CQE_F_MORE) == 0)
          queue_receive(entry->user_data, {});
      }
    }
  }

 private:
  static void check_status(int status) {
    if (status < 0) throw std::system_error(-status, std::generic_category(), "io_uring");
  }
  io_uring_buf_ring* get_buffer_ring() {
    return reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
  }
  void provide_buffer(size_t id) {
    io_uring_buf_ring_add(get_buffer_ring(), buffers_[id].data(), buffers_[id].size(), id,
                          kRingEntries - 1, 0);
    io_uring_buf_ring_advance(get_buffer_ring(), 1);
  }

  alignas(4096) std::array<io_uring_buf, kRingEntries> buffer_ring_{};
  const Sockets& sockets_;
  io_uring ring_{};
  std::vector<MutableByteView> buffers_;
};

/// Calls `respond` with the socket index of each request. A peer has at most one outstanding.
[[noreturn]] void serve_requests(const Options& options, const Sockets& sockets, auto&& respond) {
  std::array<uint8_t, 64> requests{};
  if (options.uring_requests) {
    Ring ring(sockets);
    ring.start_multishot(requests, 1);
    ring.run([] {}, [&](size_t index, ByteView) { respond(index); });
  }
  run_epoll(
      sockets, [] {},
      [&](size_t index) {
        check_result(recv(sockets[index], requests.data(), requests.size(), 0), "recv");
        respond(index);
      });
}

// Each peer has two slots. As in a readout, the data is written well before it is requested.
void run_sender(const Options& options, int listener) {
  const Sockets sockets = accept_sockets(listener, options.group_size > 1 ? 1 : options.receivers);
  const size_t unit_size = options.get_unit_size();
  const size_t slot_size = unit_size * options.get_units_per_request();
  const auto memory = SharedMemory::create_memory("slots", 2 * sockets.size() * slot_size);
  memory.populate(memory.get_bytes().size());
  Random random(listener);
  const auto generate_slot = [&](size_t slot) {
    for (size_t offset = slot * slot_size; offset < (slot + 1) * slot_size; offset += unit_size) {
      generate_unit(memory.get_bytes().subspan(offset, unit_size), random);
    }
  };
  const size_t copied_size = options.send == "copy" ? slot_size : kHeaderSize;
  std::vector<size_t> slots(sockets.size());
  for (size_t index = 0; index < slots.size(); ++index) generate_slot(slots[index] = 2 * index);
  serve_requests(options, sockets, [&](size_t index) {
    send_part(sockets[index], memory, slots[index] * slot_size, slot_size, copied_size);
    generate_slot(slots[index] ^= 1);
  });
}

// Pulls several blocks at once from its senders, and serves each block as one super-fragment.
void run_concentrator(const Options& options, int listener, std::span<const int> sender_listeners) {
  const Sockets senders = connect_sockets(sender_listeners);
  const Sockets sockets = accept_sockets(listener, options.receivers);
  const size_t unit_size = options.get_unit_size();
  const size_t block_count = options.get_units_per_request();
  const size_t block_size = unit_size * senders.size();
  const auto memory =
      SharedMemory::create_memory("blocks", sockets.size() * block_count * block_size);
  memory.populate(memory.get_bytes().size());
  std::vector<size_t> request_counts(sockets.size());
  serve_requests(options, sockets, [&](size_t index) {
    const size_t block = request_counts[index]++ % block_count;
    const size_t offset = (index * block_count + block) * block_size;
    if (block == 0) std::ranges::for_each(senders, send_request);
    for (size_t sender = 0; block == 0 && sender < senders.size(); ++sender) {
      std::vector<iovec> parts(block_count);
      for (size_t part = 0; part < block_count; ++part) {
        parts[part] = {&memory.get_bytes()[offset + part * block_size + sender * unit_size],
                       unit_size};
      }
      msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
      check_result(recvmsg(senders[sender], &message, MSG_WAITALL), "recvmsg");
    }
    send_part(sockets[index], memory, offset, block_size, kHeaderSize);
  });
}

/// Requests from its peers in turn, within a window, and verifies every unit.
class Receiver {
 public:
  Receiver(const Options& options, std::span<const int> listeners,
           std::atomic<uint64_t>& byte_count, size_t first_peer)
      : options_(options),
        random_(first_peer),
        sockets_(connect_sockets(listeners)),
        unit_size_(options.get_unit_size()),
        response_size_(unit_size_ * options.group_size),
        memory_(SharedMemory::create_memory("block", response_size_ * sockets_.size())),
        peers_(sockets_.size()),
        next_peer_(first_peer),
        free_count_(std::clamp<size_t>(options.window_bytes / response_size_, 2, sockets_.size())),
        byte_count_(byte_count) {
    memory_.populate(memory_.get_bytes().size());
  }

  [[noreturn]] void pull_with_epoll(bool sets_low_watermark) {
    const int watermark = sets_low_watermark ? static_cast<int>(response_size_) : 1;
    for (const int socket : sockets_) {
      check_result(setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &watermark, sizeof watermark),
                   "SO_RCVLOWAT");
    }
    run_epoll(
        sockets_, [&] { fill_window([&](size_t index) { send_request(sockets_[index]); }); },
        [&](size_t index) {
          if (peers_[index].received_size == 0) read_socket(index, kFirstReadSize);
          read_socket(index, response_size_ - peers_[index].received_size);
        });
  }

  [[noreturn]] void pull_with_uring(bool is_multishot) {
    Ring ring(sockets_);
    if (is_multishot) ring.start_multishot(memory_.get_bytes(), response_size_);
    const auto queue_request = [&](size_t index) {
      ring.queue_request(index);
      if (!is_multishot) ring.queue_receive(index, get_buffer(index));
    };
    ring.run([&] { fill_window(queue_request); },
             [&](size_t index, ByteView bytes) {
               verify_bytes(index, is_multishot ? bytes : get_buffer(index));
             });
  }

 private:
  struct Peer {
    bool is_requested = false;
    size_t received_size = 0;
    uint32_t checksum = 0;
  };

  MutableByteView get_buffer(size_t index) const {
    return memory_.get_bytes().subspan(index * response_size_, response_size_);
  }

  void fill_window(auto&& request) {
    for (; free_count_ > 0 && !peers_[next_peer_].is_requested; --free_count_, ++request_count_) {
      if (options_.block_rate > 0 && request_count_ % peers_.size() == 0) {
        if (response_count_ < request_count_) return;
        wait_for_block(options_, random_);
      }
      peers_[next_peer_].is_requested = true;
      request(std::exchange(next_peer_, (next_peer_ + 1) % peers_.size()));
    }
  }

  void read_socket(size_t index, size_t max_size) {
    uint8_t* cursor = &get_buffer(index)[peers_[index].received_size];
    const ssize_t size = recv(sockets_[index], cursor, max_size, MSG_DONTWAIT);
    check_system_call(size >= 0 || errno == EAGAIN, "recv");
    if (size > 0) verify_bytes(index, {cursor, static_cast<size_t>(size)});
  }

  void verify_bytes(size_t index, ByteView bytes) {
    Peer& peer = peers_[index];
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), unit_size_ - peer.received_size % unit_size_);
      peer.checksum = compute_crc32c(bytes.first(size), peer.checksum);
      peer.received_size += size;
      bytes = bytes.subspan(size);
      if (peer.received_size % unit_size_ == 0 &&
          std::exchange(peer.checksum, 0) != kChecksumResidue) {
        throw std::runtime_error(fmt::format("bad checksum from peer={}", index));
      }
    }
    if (peer.received_size < response_size_) return;
    peer = {};
    ++free_count_;
    ++response_count_;
    byte_count_ += response_size_;
  }

  const Options& options_;
  Random random_;
  Sockets sockets_;
  size_t unit_size_;
  size_t response_size_;
  SharedMemory memory_;
  std::vector<Peer> peers_;
  size_t next_peer_;
  size_t free_count_;
  size_t request_count_ = 0;
  size_t response_count_ = 0;
  std::atomic<uint64_t>& byte_count_;
};

void run_benchmark(const Options& options) {
  const auto shared = SharedMemory::create_memory("counter", 4096);
  auto& byte_count = *new (shared.get_bytes().data()) std::atomic<uint64_t>;
  Children children;
  const bool is_udp = options.datagram_size > 0;
  Sockets senders = open_listeners(is_udp ? 0 : options.senders);
  while (senders.size() < options.senders)
    senders.push_back(open_datagram_socket(options.window_bytes, options.get_segment_size()));
  for (const int socket : senders) {
    children.start_child(
        [&] { is_udp ? run_datagram_sender(options, socket) : run_sender(options, socket); });
  }
  const size_t group_size = options.group_size;
  const Sockets peers = group_size > 1 ? open_listeners(options.senders / group_size) : senders;
  for (size_t group = 0; group_size > 1 && group < peers.size(); ++group) {
    children.start_child([&] {
      run_concentrator(options, peers[group],
                       std::span(senders).subspan(group * group_size, group_size));
    });
  }
  for (size_t index = 0; index < options.receivers; ++index) {
    children.start_child([&] {
      const size_t first_peer = index * peers.size() / options.receivers;
      if (is_udp) run_datagram_receiver(options, peers, byte_count, first_peer);
      Receiver receiver(options, peers, byte_count, first_peer);
      if (options.receive.starts_with("uring"))
        receiver.pull_with_uring(options.receive == "uring-multishot");
      receiver.pull_with_epoll(options.receive == "epoll-lowat");
    });
  }
  // The warm-up lasts for several blocks on each receiver.
  while (byte_count < 8 * options.receivers * options.senders * options.get_unit_size()) {
    children.measure_cpu_seconds();
    std::this_thread::sleep_for(100ms);
  }
  std::this_thread::sleep_for(500ms);
  const double start_cpu_seconds = children.measure_cpu_seconds();
  const double start_receiver_seconds = children.measure_cpu_seconds(options.senders);
  const Time start_time = get_monotonic_time();
  byte_count = 0;
  std::this_thread::sleep_for(options.seconds * 1s);
  const double gigabytes = static_cast<double>(byte_count) / 1e9;
  const double seconds = to_seconds(get_monotonic_time() - start_time);
  const double cpu_seconds = children.measure_cpu_seconds() - start_cpu_seconds;
  const double receiver_seconds =
      children.measure_cpu_seconds(options.senders) - start_receiver_seconds;
  const double million_units = 1e3 * gigabytes / static_cast<double>(options.get_unit_size());
  fmt::print(
      "gb_per_s={:.2f} cores={:.1f} cpu_s_per_gb={:.3f} sender_us={:.1f} receiver_us={:.1f}\n",
      gigabytes / seconds, cpu_seconds / seconds, cpu_seconds / gigabytes,
      (cpu_seconds - receiver_seconds) / million_units, receiver_seconds / million_units);
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) try {
  talvik::Options options;
  CLI::App parser("Measures variants of pull-based event building on loopback");
  parser.add_option("--senders", options.senders)->check(CLI::Range(2, 500));
  parser.add_option("--receivers", options.receivers)->check(CLI::Range(1, 1500));
  parser.add_option("--events", options.events, "Events per block")->check(CLI::Range(1, 128));
  parser.add_option("--seconds", options.seconds, "Measured time")->check(CLI::PositiveNumber);
  parser.add_option("--block-rate", options.block_rate, "Blocks per second of each receiver");
  parser.add_option("--window", options.window_bytes, "Outstanding bytes of each receiver");
  parser.add_option("--datagram-size", options.datagram_size, "Use UDP datagrams of this size")
      ->check(CLI::Range(1024, 65'000));
  parser.add_flag("!--no-offload", options.has_offload, "UDP without GSO and GRO");
  parser.add_option("--send", options.send, "How TCP senders send")
      ->check(CLI::IsMember({"sendfile", "copy"}));
  parser.add_option("--receive", options.receive, "How receivers request and read")
      ->check(CLI::IsMember({"epoll", "epoll-lowat", "uring", "uring-multishot"}));
  parser.add_flag("--uring-requests", options.uring_requests, "Senders use multishot receives");
  parser.add_option("--group-size", options.group_size, "Senders per concentrator; 1 is direct")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argc, argv);
  if (options.senders % options.group_size != 0 || options.senders == options.group_size) {
    throw talvik::InputError("--group-size must divide --senders into at least 2 groups");
  }
  talvik::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "pull_variants: {}\n", error.what());
  return 1;
}
