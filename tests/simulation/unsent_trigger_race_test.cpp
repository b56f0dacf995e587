// The generator and a readout both restart in an outage of the managers.
#include <gtest/gtest-spi.h>

#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr double kRate = 200;

using UnsentTriggerRace = Race;

TEST_P(UnsentTriggerRace, SendTriggersOfOutageAfterRestartsOfGeneratorAndReadout) {
  start_cluster({"trigger.rate=200Hz", "readout.buffer_size=200kB"});
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kManager) cluster->stop_node(node, StopMode::kKill);
  }
  simulator.run_for(3s);
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  restart_node(kReadout1, StopMode::kKill);
  simulator.run_for(1s);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kManager) cluster->start_node(node);
  }
  wait_for_events(1000);
  // The killed readout had received the triggers of one lookahead.
  EXPECT_LT(finish_test().incomplete_count, kRate / 2);
}

// The manager commits the last report of the killed trigger process before the
// new one has a status.
TEST_P(UnsentTriggerRace, SendTriggersThatPausedManagerCommitsForKilledGenerator) {
  start_cluster({"cluster.managers=1", "trigger.rate=200Hz", "readout.buffer_size=200kB"});
  Process& manager = cluster->get_process(cluster->get_leader());
  manager.pause();
  simulator.run_for(3s);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  restart_node(kReadout1, StopMode::kKill);
  simulator.run_for(10ms);
  manager.resume();
  simulator.run_for(100ms);
  cluster->start_node(kTriggerId);
  wait_for_events(1000);
  EXPECT_LT(finish_test().incomplete_count, kRate / 2);
}

// Expected failure: a restored log also has a stopping run, and may lack the count of sent
// triggers.
TEST_P(UnsentTriggerRace, SendTriggersOfOutageIfRunStopsBeforeGeneratorReturns) {
  start_cluster({"cluster.managers=1", "trigger.rate=200Hz", "readout.buffer_size=200kB"});
  const NodeId manager = cluster->get_leader();
  cluster->stop_node(manager, StopMode::kKill);
  simulator.run_for(3s);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  restart_node(kReadout1, StopMode::kKill);
  cluster->start_node(manager);
  execute_command(*cluster, {Command::kStop});
  cluster->start_node(kTriggerId);
  const uint64_t incomplete_count = finish_test().incomplete_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(incomplete_count, kRate / 2), "incomplete_count");
}

INSTANTIATE_TEST_SUITE_P(Timing, UnsentTriggerRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
