// Emulates a trigger unit and its front ends. It runs until a signal ends it.
#include <poll.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <iostream>
#include <thread>

#include "emulator/front_end.h"
#include "emulator/reading_fault.h"
#include "emulator/trigger_unit.h"

namespace udp_detector {
namespace {

constexpr timespec kTriggerPollInterval{0, 400'000};
constexpr size_t kMaxBurstRecordCount = 16384;
constexpr int64_t kLogFlushIntervalNs = 100'000'000;

struct Options {
  std::string address = "127.0.0.1";
  uint16_t port = 47000;
  uint32_t source_count = 4;
  double rate_hz = 1000;
  std::optional<double> calibration_rate_hz;
  uint64_t seed = 1;
  std::string log_path = "detector.csv";
  uint32_t thread_count = 1;
  uint32_t send_interval_us = 1000;
  double drop_fraction = 0;
  std::vector<uint64_t> missed_trigger;  // A source, an event and optionally a period; or empty.
  std::optional<std::tuple<std::string, unsigned, double>> corrupt_reading;
  std::vector<double> clock_step;   // A time and a length in seconds, or empty.
  std::vector<double> busy_period;  // Likewise.
};

std::optional<ReadingFault> create_reading_fault(const Options& options) {
  if (!options.corrupt_reading) return std::nullopt;
  using enum ReadingFault::Counter;
  const std::map<std::string, ReadingFault::Counter> counters{
      {"triggers", kTriggers}, {"vetoes", kVetoes}, {"time", kTime}, {"dead_time", kDeadTime}};
  const auto& [name, bit, time_s] = *options.corrupt_reading;
  if (!counters.contains(name) || bit > 63) {
    throw std::invalid_argument(
        "--corrupt-reading needs triggers, vetoes, time or dead_time, and a bit in 0..63");
  }
  return ReadingFault(counters.at(name), bit, std::llround(time_s * 1e9));
}

int64_t get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

[[noreturn]] void run_front_ends(const Options& options, std::deque<FrontEnd>& front_ends,
                                 uint32_t thread_index) {
  while (true) {
    const auto start_time = std::chrono::steady_clock::now();
    for (size_t source = thread_index; source < front_ends.size(); source += options.thread_count) {
      front_ends[source].send_fragments(get_time_ns());
    }
    std::this_thread::sleep_until(start_time + std::chrono::microseconds(options.send_interval_us));
  }
}

[[noreturn]] void run_trigger_unit(TriggerUnit& unit, const UdpSocket& socket,
                                   std::deque<FrontEnd>& front_ends,
                                   std::optional<ReadingFault> fault, TriggerLog& log) {
  // Returns the unit's fencing token.
  const auto send_status = [&](const sockaddr_in& peer, size_t max_record_count = 0) {
    Status status = unit.get_status(0);
    if (fault) fault->corrupt_status(status);
    for (size_t count = status.record_count;; count += status.record_count) {
      socket.send_datagram(peer, &status, status.get_size());
      if (status.record_count < status.records.size() || count >= max_record_count) break;
      status = unit.get_status(count);
    }
    return status.fencing_token;
  };
  sockaddr_in controller{};
  for (int64_t flush_time_ns = 0;;) {
    pollfd descriptor{socket.get_descriptor(), POLLIN};
    ppoll(&descriptor, 1, &kTriggerPollInterval, nullptr);
    const int64_t now_ns = get_time_ns();
    if (unit.advance_time(now_ns)) send_status(controller);
    sockaddr_in peer{};
    Command command;
    while (const size_t size = socket.receive_datagram(peer, &command, sizeof command)) {
      LinkRequest request;
      if (size == sizeof command) {
        const uint64_t first_record = unit.get_first_record();
        unit.execute_command(command);
        // Repeated acknowledgements would each start the same burst.
        const size_t max_count = unit.get_first_record() > first_record ? kMaxBurstRecordCount : 0;
        if (send_status(peer, max_count) == command.fencing_token) controller = peer;
      } else if (size == sizeof request) {
        std::memcpy(static_cast<void*>(&request), &command, size);
        if (request.source < front_ends.size())
          front_ends[request.source].connect_peer(peer, request);
      }
    }
    if (fault) fault->handle_empty_queue();
    if (now_ns >= flush_time_ns) {
      flush_time_ns = now_ns + kLogFlushIntervalNs;
      log.flush_rows();
    }
  }
}

[[noreturn]] void run_emulator(const Options& options) {
  TriggerLog log(options.log_path);
  const sockaddr_in address = parse_address(options.address, options.port);
  const UdpSocket socket;
  const uint16_t port = socket.bind_address(address);
  socket.resize_receive_buffer(1 << 20);
  TriggerLine line;
  TriggerUnit unit(options.rate_hz, options.seed, line, log);
  if (options.calibration_rate_hz)
    unit.set_calibration_interval(std::llround(1e9 / *options.calibration_rate_hz));
  if (const std::vector<double>& step = options.clock_step; !step.empty()) {
    unit.set_clock_step(std::llround(step[0] * 1e9), std::llround(step[1] * 1e9));
  }
  if (const std::vector<double>& period = options.busy_period; !period.empty()) {
    unit.set_busy_period(std::llround(period[0] * 1e9), std::llround(period[1] * 1e9));
  }
  const std::optional<ReadingFault> reading_fault = create_reading_fault(options);
  std::deque<FrontEnd> front_ends;
  for (uint32_t source = 0; source < options.source_count; ++source) {
    FrontEnd::Faults faults{options.drop_fraction};
    if (!options.missed_trigger.empty() && options.missed_trigger[0] == source) {
      faults.missed_event = options.missed_trigger[1];
      if (options.missed_trigger.size() > 2) faults.miss_period = options.missed_trigger[2];
    }
    front_ends.emplace_back(source, address, faults, line);
  }
  for (uint32_t index = 0; index < options.thread_count; ++index) {
    std::thread([&, index] { run_front_ends(options, front_ends, index); }).detach();
  }
  std::cout << "listening on " << options.address << ':' << port << std::endl;
  run_trigger_unit(unit, socket, front_ends, reading_fault, log);
}

}  // namespace
}  // namespace udp_detector

int main(int argc, char** argv) try {
  udp_detector::Options options;
  CLI::App app("Emulates a trigger unit and its front ends over UDP");
  app.option_defaults()->always_capture_default();
  app.add_option("--address", options.address, "The IPv4 address to listen on");
  app.add_option("--port", options.port, "The main port; 0 takes a free one");
  app.add_option("--sources", options.source_count, "The number of front ends");
  app.add_option("--rate", options.rate_hz, "The offered trigger rate in Hz")
      ->check(CLI::Range(0.001, 1e7));
  app.add_option("--calibration-rate", options.calibration_rate_hz,
                 "The part of that rate, in Hz, that has the trigger type 4")
      ->check(CLI::Range(0.001, 1e7));
  app.add_option("--seed", options.seed, "The seed of the trigger times");
  app.add_option("--log", options.log_path, "The CSV file for every trigger and veto");
  app.add_option("--threads", options.thread_count, "The threads that send fragments")
      ->check(CLI::Range(1, 256));
  app.add_option("--send-interval-us", options.send_interval_us, "How often a front end sends");
  app.add_option("--drop-fraction", options.drop_fraction, "The share of fragment datagrams lost")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--miss-trigger", options.missed_trigger,
                 "SOURCE EVENT [PERIOD]: that front end misses that trigger and every PERIOD-th "
                 "after it, and loses synchronization")
      ->expected(2, 3)
      ->check(CLI::PositiveNumber.application_index(2));
  app.add_option("--corrupt-reading", options.corrupt_reading,
                 "COUNTER BIT SECONDS: flips that bit in the reading of triggers, vetoes, time or "
                 "dead_time at that time of each run");
  app.add_option("--step-clock", options.clock_step,
                 "SECONDS LENGTH: at that time of each run, the clock skips LENGTH seconds")
      ->expected(2)
      ->check(CLI::Range(0.001, 1e5));
  app.add_option("--busy", options.busy_period,
                 "SECONDS LENGTH: from that time of each run, the unit is busy for LENGTH seconds")
      ->expected(2)
      ->check(CLI::Range(0.001, 1e5));
  CLI11_PARSE(app, argc, argv);
  udp_detector::run_emulator(options);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
