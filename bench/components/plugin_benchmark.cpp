// Measures the built-in source and selection with the memory access pattern of a run, in which
// both work on memory that is not in any cache.
#include <fmt/core.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <future>

#include "config/load.h"
#include "plugin/plugin_setup.h"
#include "plugin/plugin_source.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/synthetic_oracle.h"

namespace talvik {
namespace {

constexpr Duration kMeasurementTime = 500ms;
constexpr size_t kRingSize = size_t{128} << 20;
constexpr size_t kTriggersPerTick = 240;

struct Totals {
  double fragment_count = 0;
  double byte_count = 0;
  Duration time{};
};

struct Experiment {
  Config config;
  uint32_t block_events;
  std::barrier<>& start_barrier;
};

/// One readout that fills a ring buffer.
Totals measure_source(const Experiment& experiment, uint16_t thread_index) {
  const Config& config = experiment.config;
  const SourceId source_id = config.cluster.readouts - 1 - thread_index % config.cluster.readouts;
  const auto source = create_plugin_source(config, source_id);
  const size_t wrap_offset = kRingSize - get_fragment_size(get_payload_limit(config, source_id));
  auto* ring = static_cast<uint8_t*>(
      mmap(nullptr, kRingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  check_system_call(ring != MAP_FAILED, "mmap");
  madvise(ring, kRingSize, MADV_HUGEPAGE);
  std::memset(ring, 0, kRingSize);
  experiment.start_barrier.arrive_and_wait();

  Totals totals;
  std::vector<talvik_trigger> triggers(kTriggersPerTick);
  EventNumber event = 0;
  size_t offset = 0;
  for (const Time start = get_monotonic_time(); totals.time < kMeasurementTime;
       totals.time = get_monotonic_time() - start) {
    for (talvik_trigger& trigger : triggers) trigger = {++event, totals.time.count(), 1};
    source->add_triggers(triggers, start);
    for (auto* header = reinterpret_cast<FragmentHeader*>(ring + offset); read_one_fragment(
             *source, {.max_fragment_size = static_cast<uint32_t>(kRingSize - wrap_offset)}, header,
             start);
         header = reinterpret_cast<FragmentHeader*>(ring + offset)) {
      totals.byte_count += header->payload_size;
      offset += get_fragment_size(header->payload_size);
      if (offset > wrap_offset) offset = 0;
    }
  }
  totals.fragment_count = static_cast<double>(event);
  munmap(ring, kRingSize);
  return totals;
}

/// Lays out a block as a filter does, source after source, at `offset`, which it advances.
SelectionJob write_block(const Experiment& experiment, SyntheticOracle& oracle,
                         MutableByteView memory, size_t& offset) {
  SelectionJob job{1, offset, experiment.block_events, experiment.config.cluster.readouts, offset};
  auto* location = reinterpret_cast<FragmentLocation*>(memory.data() + offset);
  offset += sizeof *location * job.event_count * job.source_count;
  for (uint32_t source = 0; source < job.source_count; ++source) {
    for (uint32_t index = 0; index < job.event_count; ++index) {
      const FragmentHeader& header = oracle.generate_fragment(source, {job.first_event + index});
      const size_t size = get_fragment_size(header.payload_size);
      if (offset + size > memory.size()) throw InputError("the block exceeds filter.memory");
      std::memcpy(memory.data() + offset, &header, size);
      *location++ = {static_cast<uint32_t>(offset / 8), header.payload_size};
      offset += size;
      if (source == 0) job.event_indices.push_back(index);
    }
  }
  return job;
}

/// One filter that selects, in turn, the blocks that fill half of its memory.
Totals measure_selection(const Experiment& experiment, uint16_t /*thread_index*/) {
  EventLoop loop;
  const auto pool = create_selection_pool(make_pool_settings(experiment.config, 0), loop);
  const SelectionCode code = load_menu_request(experiment.config).code;
  pool->set_selections({.selections = {{code}}});
  SyntheticOracle oracle(experiment.config);
  std::vector<SelectionJob> jobs;
  size_t used_size = 0;
  while (used_size < pool->get_event_memory().size() / 2) {
    jobs.push_back(write_block(experiment, oracle, pool->get_event_memory(), used_size));
    jobs.back().selection_id = code.compute_id();
  }
  const double fragments_per_job = jobs[0].event_count * jobs[0].source_count;
  const double bytes_per_job =
      static_cast<double>(used_size) / static_cast<double>(jobs.size()) -
      fragments_per_job * (sizeof(FragmentHeader) + sizeof(FragmentLocation));
  Totals totals;
  size_t finished_count = 0;
  Time start = kNever;
  size_t result_count = 0;
  SelectionPool::Callback submit_next = [&](std::span<const EventResult> results, Time now) {
    result_count += results.size();
    if (result_count % jobs[0].event_count != 0) return;
    // The first two passes take the page faults.
    if (++finished_count == 2 * jobs.size()) {
      experiment.start_barrier.arrive_and_wait();
      start = get_monotonic_time();
    } else if (start != kNever) {
      totals = {totals.fragment_count + fragments_per_job, totals.byte_count + bytes_per_job,
                now - start};
    }
    if (totals.time >= kMeasurementTime) return loop.stop();
    pool->submit(jobs[finished_count % jobs.size()], submit_next);
  };
  loop.add_poller([&, has_started = false](Time) mutable {
    const SelectionState state = pool->get_status().selections.at(0);
    if (state.phase == SelectionState::kFailed) throw InputError(state.error);
    if (state.phase == SelectionState::kReady && !std::exchange(has_started, true))
      pool->submit(jobs[0], submit_next);
    return kNever;
  });
  loop.run();
  return totals;
}

int run_benchmark(int argc, char** argv) {
  std::string stage;
  std::string scenario;
  std::vector<std::string> overrides;
  uint16_t thread_count = 1;
  uint32_t block_events = 64;
  CLI::App parser("Measures a built-in plug-in");
  parser.add_option("stage", stage)->required()->check(CLI::IsMember({"source", "selection"}));
  parser.add_option("scenario", scenario)->required();
  parser.add_option("--set", overrides, "TABLE.KEY=VALUE");
  parser.add_option("--threads", thread_count, "Concurrent readouts or filters")
      ->check(CLI::PositiveNumber);
  parser.add_option("--block-events", block_events)->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argc, argv);

  std::barrier start_barrier(thread_count);
  const Experiment experiment{load_config(scenario, overrides), block_events, start_barrier};
  const auto measure = stage == "source" ? measure_source : measure_selection;
  std::vector<std::future<Totals>> results;
  for (uint16_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, measure, std::cref(experiment), index));
  }
  Totals sum;
  for (auto& result : results) {
    const Totals totals = result.get();
    sum = {sum.fragment_count + totals.fragment_count, sum.byte_count + totals.byte_count,
           sum.time + totals.time};
  }
  const auto time_ns = static_cast<double>(sum.time.count());
  fmt::print("{:.4f} ns/B, {:.1f} ns/fragment, {:.1f} GB/s in all\n", time_ns / sum.byte_count,
             time_ns / sum.fragment_count, sum.byte_count / time_ns * thread_count);
  return 0;
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) {
  try {
    return talvik::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
