// Drives the outcome log for tests/cluster/test_etcd.py and tests/cluster/etcd_benchmark.py.
//
//   outcome_log_client CONFIG append COUNT ENTRY_BYTES INTERVAL_US RETAINED_COUNT
//       Prints "sequence chain_hash monotonic_time_s latency_s" for each acknowledged entry.
//   outcome_log_client CONFIG read
//       Prints "sequence chain_hash" for each entry. Fails unless they form a chain up to the head.
//   outcome_log_client CONFIG leader
#include <fmt/core.h>

#include <future>
#include <thread>

#include "config/load.h"
#include "etcd/etcd_leader.h"
#include "etcd/etcd_log.h"

namespace talvik {
namespace {

/// Blocking calls on the outcome log.
class BlockingLog {
 public:
  explicit BlockingLog(const Config& config)
      : log_(create_etcd_log(config, loop_)), thread_([this] { loop_.run(); }) {}
  ~BlockingLog() { loop_.stop(); }

  std::optional<LogHead> write(const LogWrite& write) {
    return wait_for_callback<LogHead>([&](auto callback) { log_->write(write, callback); });
  }

  std::optional<LogSnapshot> read(uint64_t from_sequence) {
    return wait_for_callback<LogSnapshot>(
        [&](auto callback) { log_->read(from_sequence, true, callback); });
  }

 private:
  template <class Result>
  std::optional<Result> wait_for_callback(const auto& start) {
    const auto promise = std::make_shared<std::promise<std::optional<Result>>>();
    auto future = promise->get_future();
    loop_.post([start, promise](Time) {
      start(
          [promise](std::optional<Result> result, Time) { promise->set_value(std::move(result)); });
    });
    return future.get();
  }

  EventLoop loop_;
  std::unique_ptr<OutcomeLog> log_;
  std::jthread thread_;
};

/// An entry starts with its predecessor's position. Each trim stores the new head as checkpoint.
LogWrite create_append(const LogHead& head, size_t entry_bytes, uint64_t retained_count) {
  LogWrite write{.expected = head, .next = head, .entry = encode(head.position)};
  Encoder(write.entry).write(draw_system_random());
  write.entry.resize(std::max(write.entry.size(), entry_bytes), 'x');
  ++write.next.write_count;
  write.next.position = advance_position(head.position, write.entry);
  if (write.next.position.sequence >= head.first_sequence + 2 * retained_count) {
    write.next.first_sequence += retained_count;
    write.checkpoint = encode(write.next);
  }
  return write;
}

void append_entries(const Config& config, uint64_t count, size_t entry_bytes, Duration interval,
                    uint64_t retained_count) {
  BlockingLog log(config);
  std::optional<LogSnapshot> snapshot;
  while (!snapshot) snapshot = log.read(UINT64_MAX);
  LogHead head = snapshot->head;
  while (count > 0) {
    LogWrite write = create_append(head, entry_bytes, retained_count);
    const Time start_time = get_monotonic_time();
    std::optional<LogHead> result;
    while (!result) result = log.write(write);
    const Time now = get_monotonic_time();
    // A cold start alone changes nothing else in the head.
    const bool is_cold_start = result->cold_start_id != head.cold_start_id;
    head.cold_start_id = write.next.cold_start_id = result->cold_start_id;
    if (is_cold_start && *result == head) continue;
    if (result->write_count <= head.write_count) throw std::runtime_error("the head moved back");
    head = *result;
    if (head != write.next) continue;
    --count;
    fmt::print("{} {} {:.6f} {:.6f}\n", head.position.sequence, head.position.chain_hash,
               to_seconds(now.time_since_epoch()), to_seconds(now - start_time));
    std::fflush(stdout);
    std::this_thread::sleep_until(start_time + interval);
  }
}

void print_entries(const Config& config) {
  BlockingLog log(config);
  std::optional<LedgerPosition> position;
  while (true) {
    const std::optional<LogSnapshot> snapshot = log.read(position ? position->sequence + 1 : 0);
    if (!snapshot) throw std::runtime_error("the log is unavailable");
    const LogHead& head = snapshot->head;
    if (decode<LogHead>(snapshot->checkpoint).value_or(LogHead{}).first_sequence !=
        head.first_sequence) {
      throw std::runtime_error("the checkpoint does not match the head");
    }
    for (const Bytes& entry : snapshot->entries) {
      LedgerPosition previous;
      if (!Decoder(entry).read(previous) ||
          (position ? previous != *position : previous.sequence + 1 != head.first_sequence)) {
        throw std::runtime_error("the chain is broken");
      }
      position = advance_position(previous, entry);
      fmt::print("{} {}\n", position->sequence, position->chain_hash);
    }
    if (position.value_or(LedgerPosition{}) == head.position) return;
    if (snapshot->entries.empty()) throw std::runtime_error("the entries end before the head");
  }
}

int run_command(const std::vector<std::string>& arguments) {
  const Config config = load_config(arguments.at(1));
  const std::string& command = arguments.at(2);
  const auto get_number = [&](size_t index) { return std::stoull(arguments.at(index)); };
  if (command == "append") {
    append_entries(config, get_number(3), get_number(4), std::chrono::microseconds(get_number(5)),
                   get_number(6));
  } else if (command == "read") {
    print_entries(config);
  } else if (const auto leader = find_etcd_leader(config)) {
    fmt::print("{}\n", *leader);
  }
  return 0;
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) {
  try {
    return talvik::run_command({argv, argv + argc});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
