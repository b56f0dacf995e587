// Compares two designs on loopback: filters that pull small blocks from all readouts, and builders
// that pull large blocks and send whole events to filters. Nothing is managed, selected or stored.
// In both, a filter verifies the checksum of every fragment. See journal/builder-stage.md.
#include <sys/epoll.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "base/shared_memory.h"
#include "loopback.h"

namespace talvik {
namespace {

constexpr size_t kRingEvents = 256;  // A readout serves these in a cycle.
constexpr size_t kWindowBytes = 2 << 20;
constexpr size_t kSourcesPerLargeSource = 50;
constexpr double kSmallFragmentSize = 2347;
constexpr double kLargeFragmentSize = 10'000;
constexpr double kFragmentSigma = 0.3;
constexpr size_t kFragmentHeaderSize = 32;
constexpr Duration kWarmUpTime = 1s;
constexpr Duration kDrainTimeout = 20s;

struct Options {
  size_t readout_count = 400;
  size_t filter_count = 15;
  size_t builder_count = 0;
  size_t block_events = 4;
  size_t datagram_size = 0;
  double trigger_rate = 1000;
  int seconds = 4;

  size_t get_puller_count() const { return builder_count > 0 ? builder_count : filter_count; }
};

struct Counters {
  std::atomic<size_t> ready_count;
  std::atomic<Time> start_time;
  std::atomic<uint64_t> request_count;
  std::atomic<uint64_t> socket_bytes;  // Without the headers of TCP, UDP and IP.
  std::atomic<uint64_t> event_bytes;
  std::atomic<uint64_t> event_count;
};

/// The triggers and the fragment sizes, which all processes know, and the results that they share.
class Workload {
 public:
  explicit Workload(const Options& options)
      : offsets_(options.readout_count),
        trigger_times_(round_up(static_cast<size_t>(options.trigger_rate *
                                                    to_seconds(kWarmUpTime + options.seconds * 1s)),
                                options.block_events)),
        results_(SharedMemory::create_memory(
            "results", sizeof(Counters) + trigger_times_.size() * sizeof(Duration))) {
    std::mt19937_64 engine(draw_system_random());
    std::lognormal_distribution factors(-kFragmentSigma * kFragmentSigma / 2, kFragmentSigma);
    for (size_t source = 0; source < offsets_.size(); ++source) {
      const double mean =
          (source + 1) % kSourcesPerLargeSource == 0 ? kLargeFragmentSize : kSmallFragmentSize;
      for (size_t index = 0; index < kRingEvents; ++index) {
        offsets_[source][index + 1] = offsets_[source][index] + kFragmentHeaderSize +
                                      round_up(static_cast<size_t>(mean * factors(engine)), 8);
      }
    }
    std::exponential_distribution intervals(options.trigger_rate);
    Duration time{};
    for (Duration& trigger_time : trigger_times_)
      trigger_time = time += from_seconds(intervals(engine));
    get_counters().start_time = kNever;
  }

  size_t get_source_count() const { return offsets_.size(); }
  size_t get_event_count() const { return trigger_times_.size(); }
  size_t get_offset(size_t source, size_t event) const {
    return offsets_[source][event % kRingEvents];
  }
  /// The events must not cross the end of the ring.
  size_t get_size(size_t source, size_t event, size_t count) const {
    return offsets_[source][event % kRingEvents + count] - get_offset(source, event);
  }
  size_t find_max_block_size(size_t block_events) const {
    size_t max_size = 0;
    for (size_t event = 0; event < kRingEvents; event += block_events)
      max_size = std::max(max_size, get_block_size(event, block_events));
    return max_size;
  }
  size_t get_block_size(size_t event, size_t count) const {
    size_t size = 0;
    for (size_t source = 0; source < offsets_.size(); ++source)
      size += get_size(source, event, count);
    return size;
  }
  /// Returns the time of the last trigger of the block that has `event`.
  Time get_block_time(size_t event, size_t block_events) const {
    return get_counters().start_time.load() + trigger_times_[round_up(event + 1, block_events) - 1];
  }

  Counters& get_counters() const {
    return *reinterpret_cast<Counters*>(results_.get_bytes().data());
  }
  std::span<Duration> get_latencies() const {
    return {reinterpret_cast<Duration*>(&get_counters() + 1), get_event_count()};
  }
  void wait_for_start() const {
    ++get_counters().ready_count;
    while (get_counters().start_time.load() == kNever) std::this_thread::sleep_for(50ms);
  }

 private:
  std::vector<std::array<size_t, kRingEvents + 1>> offsets_;  // By source.
  std::vector<Duration> trigger_times_;
  SharedMemory results_;
};

class SocketPoller {
 public:
  explicit SocketPoller(const Sockets& sockets) : epoll_(epoll_create1(0)) {
    for (size_t index = 0; index < sockets.size(); ++index) {
      epoll_event event{EPOLLIN, {.u64 = index}};
      check_result(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets[index], &event), "epoll_ctl");
    }
  }

  /// Waits, then calls `handler` with the index of each readable socket.
  void poll_sockets(const auto& handler) {
    const size_t count =
        check_result(epoll_wait(epoll_.get(), events_.data(), events_.size(), -1), "epoll_wait");
    for (const epoll_event& event : std::span(events_).first(count)) handler(event.data.u64);
  }

 private:
  FileDescriptor epoll_;
  std::array<epoll_event, 64> events_{};
};

void receive_exactly(int socket, void* buffer, size_t size) {
  check_system_call(std::cmp_equal(recv(socket, buffer, size, MSG_WAITALL), size), "recv");
}

// A request is a Header, followed by the first event of the block.
[[noreturn]] void serve_datagrams(const Options& options, const Workload& workload, size_t source,
                                  int socket, MutableByteView ring) {
  const size_t part_size = options.datagram_size - sizeof(Header);
  ReceiveBatch requests(sizeof(Header) + sizeof(uint64_t));
  SendBatch responses;
  workload.wait_for_start();
  while (true) {
    for (size_t count = requests.receive(socket), index = 0; index < count; ++index) {
      uint64_t event = 0;
      std::memcpy(&event, &requests.get_bytes(index)[sizeof(Header)], sizeof event);
      const auto data = ring.subspan(workload.get_offset(source, event),
                                     workload.get_size(source, event, options.block_events));
      Header header{static_cast<uint32_t>(source)};
      for (size_t part = 0; header.offset < data.size(); ++part, header.offset += part_size) {
        if (part % (kMaxSendSize / options.datagram_size) == 0)
          responses.start_message(requests.addresses[index]);
        responses.add_datagram(
            header, data.subspan(header.offset, std::min(part_size, data.size() - header.offset)));
      }
    }
    responses.flush(socket);
  }
}

[[noreturn]] void run_readout(const Options& options, const Workload& workload, size_t source,
                              int socket) {
  const auto ring = SharedMemory::create_memory("ring", workload.get_size(source, 0, kRingEvents));
  Random random(source);
  for (size_t event = 0; event < kRingEvents; ++event) {
    generate_unit(ring.get_bytes().subspan(workload.get_offset(source, event),
                                           workload.get_size(source, event, 1)),
                  random);
  }
  if (options.datagram_size > 0)
    serve_datagrams(options, workload, source, socket, ring.get_bytes());
  const Sockets pullers = accept_sockets(socket, options.get_puller_count());
  SocketPoller poller(pullers);
  workload.wait_for_start();
  while (true) {
    poller.poll_sockets([&](size_t puller) {
      uint64_t event = 0;
      receive_exactly(pullers[puller], &event, sizeof event);
      auto offset = static_cast<off_t>(workload.get_offset(source, event));
      for (size_t rest = workload.get_size(source, event, options.block_events); rest > 0;)
        rest -= check_result(sendfile(pullers[puller], ring.get_descriptor(), &offset, rest),
                             "sendfile");
    });
  }
}

/// Pulls one block at a time from all readouts, for a filter or a builder.
class BlockPuller {
 public:
  BlockPuller(const Options& options, const Workload& workload, const Sockets& readouts)
      : options_(options),
        workload_(workload),
        addresses_(list_addresses(readouts)),
        connections_(options.datagram_size > 0 ? Sockets() : connect_sockets(readouts)),
        poller_(connections_),
        socket_(open_datagram_socket(kWindowBytes, options.datagram_size)),
        memory_(workload.find_max_block_size(options.block_events)),
        responses_(readouts.size()) {}

  void pull_block(uint64_t first_event) {
    first_event_ = first_event;
    const size_t first_source = mix_bits(first_event) % responses_.size();
    MutableByteView free_memory = memory_;
    for (size_t count = 0; count < responses_.size() || outstanding_size_ > 0;) {
      for (; count < responses_.size() && outstanding_size_ < kWindowBytes; ++count) {
        const size_t source = (first_source + count) % responses_.size();
        const size_t size = workload_.get_size(source, first_event, options_.block_events);
        responses_[source] = {std::exchange(free_memory, free_memory.subspan(size)).first(size)};
        outstanding_size_ += size;
        send_request(source);
      }
      connections_.empty() ? receive_datagrams() : receive_streams();
    }
    workload_.get_counters().request_count += responses_.size();
    workload_.get_counters().socket_bytes += std::exchange(socket_bytes_, 0);
  }

  MutableByteView get_fragment(size_t source, size_t event) const {
    return responses_[source].bytes.subspan(
        workload_.get_size(source, first_event_, event - first_event_),
        workload_.get_size(source, event, 1));
  }

 private:
  struct Response {
    MutableByteView bytes;
    size_t received_size = 0;
  };

  void send_request(size_t source) {
    socket_bytes_ += sizeof first_event_;
    if (!connections_.empty()) {
      check_result(send(connections_[source], &first_event_, sizeof first_event_, 0), "send");
      return;
    }
    requests_.start_message(addresses_[source]);
    requests_.add_datagram({}, {reinterpret_cast<uint8_t*>(&first_event_), sizeof first_event_});
    socket_bytes_ += sizeof(Header);
  }

  void receive_datagrams() {
    requests_.flush(socket_);
    for (size_t count = datagrams_.receive(socket_), index = 0; index < count; ++index) {
      for (ByteView rest = datagrams_.get_bytes(index); !rest.empty();) {
        const size_t size = std::min(rest.size(), options_.datagram_size);
        const Header header = read_header(rest);
        std::memcpy(&responses_[header.sender].bytes[header.offset], &rest[sizeof header],
                    size - sizeof header);
        outstanding_size_ -= size - sizeof header;
        socket_bytes_ += size;
        rest = rest.subspan(size);
      }
    }
  }

  void receive_streams() {
    poller_.poll_sockets([this](size_t source) {
      Response& response = responses_[source];
      const MutableByteView rest = response.bytes.subspan(response.received_size);
      const size_t size =
          check_result(recv(connections_[source], rest.data(), rest.size(), 0), "recv");
      response.received_size += size;
      outstanding_size_ -= size;
      socket_bytes_ += size;
    });
  }

  const Options& options_;
  const Workload& workload_;
  std::vector<sockaddr_in> addresses_;
  Sockets connections_;  // Empty with datagrams.
  SocketPoller poller_;
  int socket_;
  SendBatch requests_;
  ReceiveBatch datagrams_{kMaxSendSize};
  Bytes memory_;
  std::vector<Response> responses_;  // By source.
  uint64_t first_event_ = 0;
  size_t outstanding_size_ = 0;
  size_t socket_bytes_ = 0;
};

/// Calls `get_fragment` for each source in order, and records the event as delivered.
void verify_event(const Options& options, const Workload& workload, size_t event,
                  const auto& get_fragment) {
  size_t size = 0;
  for (size_t source = 0; source < workload.get_source_count(); ++source) {
    const ByteView fragment = get_fragment(source);
    if (compute_crc32c(fragment) != kChecksumResidue)
      throw std::runtime_error(fmt::format("bad checksum of source={} event={}", source, event));
    size += fragment.size();
  }
  workload.get_latencies()[event] =
      get_monotonic_time() - workload.get_block_time(event, options.block_events);
  workload.get_counters().event_bytes += size;
  ++workload.get_counters().event_count;
}

/// Runs a builder, or without `filter_listeners` a filter that pulls directly. Blocks go to the
/// pullers in turn, and so do a builder's events to the filters.
[[noreturn]] void run_puller(const Options& options, const Workload& workload, size_t index,
                             const Sockets& readouts, const Sockets& filter_listeners) {
  BlockPuller puller(options, workload, readouts);
  const Sockets filters = connect_sockets(filter_listeners);
  std::vector<iovec> parts(1 + readouts.size());
  workload.wait_for_start();
  for (size_t first_event = index * options.block_events; first_event < workload.get_event_count();
       first_event += options.get_puller_count() * options.block_events) {
    std::this_thread::sleep_until(workload.get_block_time(first_event, options.block_events));
    puller.pull_block(first_event);
    for (uint64_t event = first_event; event < first_event + options.block_events; ++event) {
      const auto get_fragment = [&](size_t source) { return puller.get_fragment(source, event); };
      if (filters.empty()) {
        verify_event(options, workload, event, get_fragment);
        continue;
      }
      parts[0] = {&event, sizeof event};
      for (size_t source = 0; source < readouts.size(); ++source)
        parts[1 + source] = {get_fragment(source).data(), get_fragment(source).size()};
      workload.get_counters().socket_bytes += check_result(
          writev(filters[event % filters.size()], parts.data(), static_cast<int>(parts.size())),
          "writev");
    }
  }
  while (true) pause();
}

/// Runs a filter that receives whole events from builders.
[[noreturn]] void run_event_receiver(const Options& options, const Workload& workload,
                                     int listener) {
  const Sockets builders = accept_sockets(listener, options.builder_count);
  SocketPoller poller(builders);
  Bytes memory(workload.find_max_block_size(1));
  workload.wait_for_start();
  while (true) {
    poller.poll_sockets([&](size_t builder) {
      uint64_t event = 0;
      receive_exactly(builders[builder], &event, sizeof event);
      receive_exactly(builders[builder], memory.data(), workload.get_block_size(event, 1));
      ByteView rest = memory;
      verify_event(options, workload, event, [&](size_t source) {
        const size_t size = workload.get_size(source, event, 1);
        return std::exchange(rest, rest.subspan(size)).first(size);
      });
    });
  }
}

// Starts the readouts, the builders and the filters, in that order.
void start_processes(const Options& options, const Workload& workload, Children& children) {
  Sockets readouts = open_listeners(options.datagram_size > 0 ? 0 : options.readout_count);
  while (readouts.size() < options.readout_count)
    readouts.push_back(open_datagram_socket(kWindowBytes, options.datagram_size));
  const Sockets filters = open_listeners(options.builder_count > 0 ? options.filter_count : 0);
  for (size_t source = 0; source < readouts.size(); ++source)
    children.start_child([&] { run_readout(options, workload, source, readouts[source]); });
  for (size_t index = 0; index < options.get_puller_count(); ++index)
    children.start_child([&] { run_puller(options, workload, index, readouts, filters); });
  for (const int listener : filters)
    children.start_child([&] { run_event_receiver(options, workload, listener); });
}

void run_benchmark(const Options& options) {
  const Workload workload(options);
  Counters& counters = workload.get_counters();
  Children children;
  start_processes(options, workload, children);
  const size_t first_filter = options.readout_count + options.builder_count;
  const auto read_totals = [&] {
    const double filter_seconds = children.measure_cpu_seconds(first_filter);
    const double receiver_seconds = children.measure_cpu_seconds(options.readout_count);
    return std::array{children.measure_cpu_seconds() - receiver_seconds,
                      options.builder_count > 0 ? receiver_seconds - filter_seconds : 0,
                      filter_seconds, static_cast<double>(counters.event_bytes) / 1e9};
  };
  const auto wait_until = [&](const auto& condition) {
    for (const Time deadline = get_monotonic_time() + kDrainTimeout; !condition();) {
      children.measure_cpu_seconds();  // Throws if a process has ended.
      if (get_monotonic_time() > deadline)
        throw std::runtime_error("a process stalled, or a datagram was lost");
      std::this_thread::sleep_for(50ms);
    }
  };
  wait_until([&] { return counters.ready_count == first_filter + options.filter_count; });
  counters.start_time = get_monotonic_time() + 100ms;
  std::this_thread::sleep_until(counters.start_time.load() + kWarmUpTime);
  const std::array start_totals = read_totals();
  std::this_thread::sleep_for(options.seconds * 1s);
  wait_until([&] { return counters.event_count == workload.get_event_count(); });
  std::array totals = read_totals();
  std::ranges::transform(totals, start_totals, totals.begin(), std::minus());
  const auto [readout_seconds, builder_seconds, filter_seconds, gigabytes] = totals;

  const auto latencies = workload.get_latencies().subspan(
      static_cast<size_t>(options.trigger_rate * to_seconds(kWarmUpTime)));
  std::ranges::sort(latencies);
  const auto get_latency_ms = [&](size_t per_mille) {
    return 1e3 * to_seconds(latencies[latencies.size() * per_mille / 1000]);
  };
  fmt::print(
      "cpu_s_per_gb: readout={:.2f} builder={:.2f} filter={:.2f} requests_per_fragment={:.4f} "
      "socket_bytes_per_byte={:.3f} latency_ms: p50={:.1f} p99={:.1f} p99.9={:.1f}\n",
      readout_seconds / gigabytes, builder_seconds / gigabytes, filter_seconds / gigabytes,
      static_cast<double>(counters.request_count) /
          static_cast<double>(counters.event_count * options.readout_count),
      static_cast<double>(counters.socket_bytes) / static_cast<double>(counters.event_bytes),
      get_latency_ms(500), get_latency_ms(990), get_latency_ms(999));
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) try {
  talvik::Options options;
  CLI::App parser("Compares direct pull with a stage of builders, on loopback");
  parser.footer(
      "Latency runs from the last trigger of a block until a filter has verified the event.");
  parser.add_option("--readouts", options.readout_count)->check(CLI::Range(1, 400));
  parser.add_option("--filters", options.filter_count)->check(CLI::Range(1, 500));
  parser.add_option("--builders", options.builder_count, "Builder processes; 0 is direct pull")
      ->check(CLI::Range(0, 100));
  parser.add_option("--events", options.block_events, "Events per block")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64, 128}));
  parser.add_option("--datagram-size", options.datagram_size, "Pull with UDP instead of TCP")
      ->check(CLI::Range(1024, 65'000));
  parser.add_option("--rate", options.trigger_rate, "Poisson triggers per second")
      ->check(CLI::Range(10.0, 1e6));
  parser.add_option("--seconds", options.seconds, "Measured time")->check(CLI::Range(1, 60));
  CLI11_PARSE(parser, argc, argv);
  talvik::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "builder_stage: {}\n", error.what());
  return 1;
}
