// What counts as an outage, and how much memory the readouts allocate for one.
#include "format/time_accounting.h"
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr size_t kBufferSize = 32'000;
// Two filters of 8 slots decide 250 events a second, and a buffer holds about 400.
const Workload kWorkload{
    .accept_fraction = 0.1, .max_selection_time = 100us, .event_selection_time = 64ms};

class OutageDetectionRace : public Race {
 protected:
  void prepare_cluster(std::vector<std::string> settings) {
    settings.insert(settings.begin(),
                    {"trigger.arrivals=periodic", "selection.slots=8", "filter.memory=1MB",
                     "manager.block_events=0", fmt::format("readout.buffer_size={}B", kBufferSize),
                     "readout.outage_time=30s"});
    start_cluster(settings, kWorkload);
  }

  void pause_filters(Duration duration) {
    std::vector<NodeId> filters = cluster->get_nodes();
    std::erase_if(filters, [](NodeId node) { return node.role != Role::kFilter; });
    for (const NodeId node : filters) cluster->get_process(node).pause();
    simulator.run_for(duration);
    for (const NodeId node : filters) cluster->get_process(node).resume();
  }

  double get_dead_seconds() {
    return to_seconds(sum_dead_times(cluster->get_status(cluster->get_leader()).dead_times));
  }
  size_t get_extension_size() { return cluster->get_pages(kReadout0).get_allocated_size(); }
};

INSTANTIATE_TEST_SUITE_P(Timing, OutageDetectionRace, testing::Range<uint64_t>(0, 2));

TEST_P(OutageDetectionRace, OverloadFromTheStartOfTheRunUsesNoExtension) {
  prepare_cluster({"trigger.rate=1200Hz"});
  execute_command(*cluster, {Command::kStop});
  wait_for("the run stops",
           [&] { return cluster->get_status(cluster->get_leader()).state == RunState::kStopped; });
  simulator.run_for(2s);
  start_run(*cluster);
  simulator.run_for(2s);
  EXPECT_GT(get_dead_seconds(), 1);
  EXPECT_EQ(get_extension_size(), 0);
  finish_test();
}

TEST_P(OutageDetectionRace, ShortOutageInOverloadAllocatesLittleMemory) {
  prepare_cluster({"trigger.rate=300Hz"});
  simulator.run_for(15s);
  EXPECT_GT(get_dead_seconds(), 0.5);
  pause_filters(500ms);
  simulator.run_for(10s);
  const ReadoutStatus status = cluster->get_status(cluster->get_leader()).readouts.at(0).status;
  EXPECT_GT(status.outage_bytes, 0);
  EXPECT_LT(get_extension_size(), status.outage_bytes + kBufferSize / 4);
  finish_test();
}

}  // namespace
}  // namespace talvik::simulation
