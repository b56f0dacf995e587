// Real managers and etcd members under 400 readouts and 1,500 filters that move no event data.
// See docs/reference/capacity.md.
#include "emulation/cluster_benchmark.h"
#include "wire/pool_messages.h"

using namespace talvik;

int main(int argc, char** argv) {
  CLI::App parser("Measures the manager's CPU time and latency on a production-sized farm");
  double event_time_ms = 1.2;
  parser.add_option("--event-time-ms", event_time_ms, "A filter's time for each event")
      ->check(CLI::Range(0.0, 1000.0));
  uint16_t pool_size = 1;
  parser.add_option("--pool-size", pool_size, "The filters of a slot pool")
      ->check(CLI::Range(size_t{1}, kMaxPoolSize));
  bool kills_manager = false;
  parser.add_flag("--kill-manager", kills_manager, "Kill the active manager after the warm-up");
  return run_cluster_benchmark(parser, argc, argv, [&](ClusterBenchmark& benchmark) {
    benchmark.scenario = R"(
        cluster = {readouts = 400, filters = 1500, storage_nodes = 4}
        trigger = {rate = "1MHz"})";
    benchmark.emulated_roles = {Role::kTrigger, Role::kReadout, Role::kFilter, Role::kStorage};
    benchmark.kills_manager = kills_manager;
    benchmark.emulation.pool_size = pool_size;
    benchmark.emulation.event_time = from_seconds(event_time_ms / 1000);
  });
}
