// One real readout or filter with its production data rate and number of peers. See
// docs/reference/capacity.md.
#include <fmt/core.h>

#include "emulation/cluster_benchmark.h"

namespace talvik {
namespace {

// Each emulated filter takes a block only this often, so that the requests use all connections.
constexpr Duration kFilterIntervalPerEvent = 14250us;
constexpr Duration kCreditDelay = 20ms;  // Until a returned credit brings the next block.

void configure_readout(ClusterBenchmark& benchmark, int block_events) {
  benchmark.scenario = R"(
      cluster = {readouts = 1, filters = 1500}
      trigger = {rate = "100kHz"})";
  benchmark.emulated_roles = {Role::kFilter, Role::kStorage};
  benchmark.emulation.block_interval = block_events * kFilterIntervalPerEvent - kCreditDelay;
  benchmark.emulation.pulls_fragments = true;
}

// Every node is real. The long flush_timeout lets a block fill from a rate of one filter's share.
void configure_filter(ClusterBenchmark& benchmark) {
  benchmark.scenario = R"(
      cluster = {readouts = 400, filters = 1}
      trigger = {rate = "67Hz", arrivals = "periodic"}
      readout = {buffer_time = "5s"}
      manager = {flush_timeout = "2s"})";
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) {
  CLI::App parser("Measures the CPU time of one node at its production duty");
  std::string role;
  int block_events = 16;
  parser.add_option("role", role)->required()->check(CLI::IsMember({"readout", "filter"}));
  parser.add_option("--block-events", block_events, "Events per block")->check(CLI::Range(2, 64));
  return talvik::run_cluster_benchmark(
      parser, argc, argv, [&](talvik::ClusterBenchmark& benchmark) {
        if (role == "readout") talvik::configure_readout(benchmark, block_events);
        if (role == "filter") talvik::configure_filter(benchmark);
        benchmark.overrides = {fmt::format("manager.block_events={}", block_events)};
      });
}
