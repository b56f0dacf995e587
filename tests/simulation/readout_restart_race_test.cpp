// Restarts of a readout whose buffer survives. The checkers run in all of them.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class ReadoutRestartRace : public Race {
 protected:
  /// Odd seeds have trigger hardware, and every second pair has all sources in one process.
  void start_variant(std::vector<std::string> overrides = {}) {
    overrides.push_back(fmt::format("cluster.sources_per_process={}", GetParam() % 4 < 2 ? 1 : 3));
    start_cluster(std::move(overrides),
                  {.should_hold = [this](uint16_t, EventNumber) { return is_farm_stalled; }},
                  GetParam() % 2 == 1 ? std::optional(HardwareSettings{}) : std::nullopt);
  }

  /// Leaves the run paused, with at least 50 undecided events in every buffer.
  void build_backlog() {
    is_farm_stalled = true;
    wait_for("a backlog", [&] { return get_seen_end() > cluster->get_run().decided_below + 50; });
    execute_command(*cluster, {.kind = Command::kPause});
    simulator.run_for(300ms);
    // The filters have pulled some of these events, and must do so again.
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter) cluster->stop_node(node, StopMode::kKill);
    }
    backlog_count = get_seen_end() - cluster->get_run().decided_below;
  }

  void decide_backlog() {
    is_farm_stalled = false;
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter) cluster->start_node(node);
    }
    wait_for("the backlog is decided",
             [&] { return cluster->get_run().decided_below >= get_seen_end(); });
  }

  /// Returns the number of incomplete events.
  uint64_t restart_with_backlog(StopMode mode) {
    start_variant();
    build_backlog();
    restart_node(kReadout1, mode);
    decide_backlog();
    return finish_test().incomplete_count;
  }

  bool is_farm_stalled = false;
  uint64_t backlog_count = 0;
};

TEST_P(ReadoutRestartRace, ServeBacklogAfterKill) {
  EXPECT_EQ(restart_with_backlog(StopMode::kKill), 0);
}

TEST_P(ReadoutRestartRace, LoseBacklogWithPower) {
  const uint64_t incomplete_count = restart_with_backlog(StopMode::kPowerLoss);
  EXPECT_EQ(incomplete_count, backlog_count);
}

TEST_P(ReadoutRestartRace, ServeNothingFromStaleBuffer) {
  const uint64_t incomplete_count = restart_with_backlog(StopMode::kStaleBuffer);
  EXPECT_EQ(incomplete_count, backlog_count);
}

TEST_P(ReadoutRestartRace, ServeNoDamagedFragment) {
  EXPECT_GT(restart_with_backlog(StopMode::kDamagedBuffer), 0);
}

TEST_P(ReadoutRestartRace, ServeBacklogAfterRepeatedKills) {
  start_variant();
  build_backlog();
  for (const Duration uptime : {0ms, 1ms, 5ms, 30ms, 200ms}) {
    restart_node(kReadout1, StopMode::kKill);
    simulator.run_for(uptime);
  }
  decide_backlog();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRestartRace, KeepBacklogWhileTriggerIsDown) {
  start_variant();
  build_backlog();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  restart_node(kReadout1, StopMode::kKill);
  cluster->start_node(kFilter0);
  is_farm_stalled = false;
  simulator.run_for(3 * cluster->get_config().manager.source_timeout);
  cluster->start_node(kTriggerId);
  decide_backlog();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRestartRace, MissNoFragmentInPlannedRestart) {
  start_variant();
  for (const bool restarts_all : {false, true}) {
    const uint64_t generation = cluster->get_process(kReadout1).get_generation();
    for (const NodeId node : cluster->get_nodes()) {
      if (node == kReadout1 || (restarts_all && node.role == Role::kReadout))
        cluster->request_restart(node, 100ms);
    }
    wait_for("the readout has restarted",
             [&] { return cluster->get_process(kReadout1).get_generation() >= generation + 2; });
    wait_for_events(100);
  }
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.incomplete_count, 0);
  EXPECT_LT(run.inactive_time, 2 * 300ms);
}

TEST_P(ReadoutRestartRace, RestartDuringBacklogWithoutWaitingForOutcomes) {
  start_variant();
  is_farm_stalled = true;
  simulator.run_for(100ms);
  cluster->request_restart(kReadout1, 200ms);
  simulator.run_for(200ms);
  EXPECT_FALSE(cluster->get_process(kReadout1).is_running());
  is_farm_stalled = false;
  wait_for_events(200);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRestartRace, ExitAfterTimeoutIfTriggerHangs) {
  start_variant();
  cluster->get_process(kTriggerId).pause();
  cluster->request_restart(kReadout1, 200ms);
  simulator.run_for(900ms);
  EXPECT_TRUE(cluster->get_process(kReadout1).is_running());
  simulator.run_for(200ms);
  EXPECT_FALSE(cluster->get_process(kReadout1).is_running());
  cluster->get_process(kTriggerId).resume();
  wait_for_events(100);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, ReadoutRestartRace, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace talvik::simulation
