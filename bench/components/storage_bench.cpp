// Measures the storage write path of several nodes on one disk, and its effect on a neighbor that
// syncs 4 kB every 5 ms, as etcd and the trigger do. Usage:
//
//   storage_bench DIRECTORY SECONDS MB_PER_S BATCH_BYTES [storage.KEY=VALUE]...
//
// MB_PER_S is the offered total, with Poisson arrivals; 0 saturates the disk.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <thread>

#include "base/random.h"
#include "config/load.h"
#include "roles/storage/intake/segment_writer.h"
#include "runtime/event_loop.h"
#include "runtime/posix_disk.h"

namespace talvik {
namespace {

struct Workload {
  std::filesystem::path directory;
  Time end_time;
  double node_bytes_per_second = 0;
  size_t batch_bytes = 0;
  StorageConfig config;
};

/// Returns the time from the arrival to the sync of each batch.
std::vector<Duration> run_node(const Workload& workload, uint16_t index) {
  EventLoop loop;
  storage::BufferPool pool(workload.config.memory);
  storage::SegmentWriter writer(workload.config, [&] {
    return create_disk_queue(workload.directory / std::to_string(index), loop);
  });
  Random random(index);
  std::vector<uint64_t> source(workload.batch_bytes / sizeof(uint64_t) + 1);
  std::ranges::generate(source, [&] { return random.draw_bits(); });
  std::vector<Duration> latencies;
  Time arrival_time = get_monotonic_time();
  constexpr size_t kQueueCount = storage::SegmentWriter::kMaxQueueCount;
  std::array<uint64_t, kQueueCount> segment_counts{};
  std::array<uint64_t, kQueueCount> offsets{};
  offsets.fill(kSegmentAlignment);
  const auto add_batch = [&] {
    auto buffer = pool.acquire_buffer(workload.batch_bytes);
    std::memcpy(buffer->data, source.data(), buffer->size);  // As recv does.
    source[0] = compute_crc32c(buffer->get_view());
    const size_t queue_index = writer.select_queue();
    const uint64_t segment_id = segment_counts.at(queue_index) * kQueueCount + queue_index;
    uint64_t& offset = offsets.at(queue_index);
    writer.add_write(
        {queue_index, segment_id, offset, buffer, [&, arrival_time](bool synced, Time now) {
           if (synced) latencies.push_back(now - arrival_time);
         }});
    offset += buffer->get_padded_view().size();
    if (offset >= workload.config.segment_size) {
      ++segment_counts.at(queue_index);
      offset = kSegmentAlignment;
    }
  };
  loop.add_poller([&](Time now) {
    if (now >= workload.end_time) loop.stop();
    while (arrival_time <= now && writer.is_writable() && pool.has_capacity(workload.batch_bytes)) {
      if (workload.node_bytes_per_second == 0) arrival_time = now;
      add_batch();
      arrival_time += from_seconds(random.draw_exponential(to_seconds(
          storage::get_transfer_time(workload.batch_bytes, workload.node_bytes_per_second))));
    }
    return std::min(writer.advance(now), arrival_time > now ? arrival_time : workload.end_time);
  });
  loop.run();
  return latencies;
}

std::vector<Duration> run_neighbor(const Workload& workload) {
  const auto file = create_file_system(workload.directory)->open_file("neighbor");
  const Bytes record(4096, 1);
  std::vector<Duration> latencies;
  for (Time start = get_monotonic_time(); start < workload.end_time; start = get_monotonic_time()) {
    file->write(latencies.size() * record.size(), record);
    file->sync();
    latencies.push_back(get_monotonic_time() - start);
    std::this_thread::sleep_until(start + 5ms);
  }
  return latencies;
}

std::string format_latencies(std::vector<Duration> latencies) {
  if (latencies.empty()) return "none";
  std::ranges::sort(latencies);
  const auto get_ms = [&](size_t percent) {
    return 1e3 * to_seconds(latencies[(latencies.size() - 1) * percent / 100]);
  };
  return fmt::format("{:.1f}/{:.1f}/{:.1f}", get_ms(50), get_ms(99), get_ms(100));
}

void run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() < 4) throw InputError("expected DIRECTORY SECONDS MB_PER_S BATCH_BYTES");
  std::vector<std::string> overrides{"cluster.storage_nodes=4"};
  overrides.insert(overrides.end(), arguments.begin() + 4, arguments.end());
  const Config config = parse_config("", "arguments", overrides);
  const uint16_t node_count = config.cluster.storage_nodes;
  const double seconds = std::stod(arguments[1]);
  const Workload workload{
      std::filesystem::path(arguments[0]) / fmt::format("bench-{:x}", draw_system_random()),
      get_monotonic_time() + from_seconds(seconds), std::stod(arguments[2]) * 1e6 / node_count,
      std::stoull(arguments[3]), config.storage};

  std::vector<std::vector<Duration>> results(node_count);
  std::vector<std::jthread> threads;
  for (uint16_t index = 0; index < node_count; ++index) {
    threads.emplace_back([&, index] { results[index] = run_node(workload, index); });
  }
  const std::vector<Duration> neighbor_latencies = run_neighbor(workload);
  threads.clear();
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  std::vector<Duration> latencies;
  for (const auto& result : results)
    latencies.insert(latencies.end(), result.begin(), result.end());
  const double gigabytes = static_cast<double>(latencies.size() * workload.batch_bytes) / 1e9;
  fmt::print("{:.2f} GB/s, {:.2f} CPU s/GB; p50/p99/max ms: write {}, neighbor {}\n",
             gigabytes / seconds, cpu_seconds / gigabytes, format_latencies(latencies),
             format_latencies(neighbor_latencies));
  std::filesystem::remove_all(workload.directory);
}

}  // namespace
}  // namespace talvik

int main(int argument_count, char** arguments) {
  spdlog::set_level(spdlog::level::warn);
  try {
    talvik::run_benchmark({arguments + 1, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "storage_bench: {}\n", error.what());
    return 2;
  }
}
