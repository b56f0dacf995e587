// The trigger restarts while no other node has the run clock, or the time of the run's start.
#include "format/time_accounting.h"
#include "roles/common/run_time_bound.h"
#include "simulation/race_fixture.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {
namespace {

class RunClockRace : public Race {
 protected:
  /// With an odd seed, the trigger is hardware.
  void finish_first_run(bool has_hardware = GetParam() % 2 == 1) {
    start_cluster({"manager.source_timeout=20s"}, {},
                  has_hardware ? std::optional(HardwareSettings{}) : std::nullopt);
    execute_command(*cluster, {Command::kStop});
    wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  }

  /// Commits a start that the trigger does not hear of. Then the nodes of `roles` are down for 2 s.
  void lose_power_during_start(const std::vector<Role>& roles) {
    cluster->get_network().should_delay = [](const Message& message) {
      return message.receiver == kTriggerId;
    };
    execute_command(*cluster, {Command::kStart});
    for (const NodeId node : cluster->get_nodes()) {
      if (std::ranges::count(roles, node.role) > 0) cluster->stop_node(node, StopMode::kPowerLoss);
    }
    simulator.run_for(2s);
    cluster->get_network().should_delay = nullptr;
    for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
    wait_for_events(50);
  }

  /// Returns the time since the commit of the start that the run clock lacks.
  Duration get_omitted_time() {
    return simulator.get_time() - cluster->get_run().start_time - get_run_time();
  }

  void check_run_clock() {
    ASSERT_EQ(simulator.get_failure(), "");
    simulator.require(abs(get_omitted_time()) < 100ms, "wrong run clock: it lacks {:.3f}s",
                      to_seconds(get_omitted_time()));
    finish_test();
    EXPECT_TRUE(list_unmeasured_blocks().empty());
  }

  /// The run lacks at most the outage, and all its time before the first event is unmeasured.
  void check_unmeasured_start(Duration max_clock_start_time = 1100ms) {
    EXPECT_GT(get_omitted_time(), 0ns);
    EXPECT_LT(get_omitted_time(), 2500ms);
    finish_test();
    const std::vector<TriggerInterval> blocks = list_unmeasured_blocks();
    ASSERT_FALSE(blocks.empty());
    EXPECT_EQ(blocks.front().luminosity_block, 0);
    EXPECT_EQ(blocks.front().dead_times.front().cause, BusyCause::kUnmeasured);
    EXPECT_LE(blocks.back().start_time, max_clock_start_time);
  }

  Duration sum_unmeasured_time() {
    Duration sum{};
    for (const TriggerInterval& block : list_unmeasured_blocks()) {
      for (const auto& [cause, duration] : block.dead_times) {
        if (cause == BusyCause::kUnmeasured) sum += duration;
      }
    }
    return sum;
  }

  std::vector<TriggerInterval> list_unmeasured_blocks() {
    std::vector<TriggerInterval> blocks;
    for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
      if (has_unmeasured_time(block.interval)) blocks.push_back(block.interval);
    }
    return blocks;
  }
};

TEST_P(RunClockRace, CountOutageOfControlNodesDuringStart) {
  finish_first_run();
  lose_power_during_start({Role::kTrigger, Role::kManager});
  check_run_clock();
}

TEST_P(RunClockRace, MarkOutageOfAllNodesDuringStartAsUnmeasured) {
  finish_first_run();
  lose_power_during_start(
      {Role::kTrigger, Role::kManager, Role::kReadout, Role::kFilter, Role::kStorage});
  check_unmeasured_start();
}

bool starts_run(const LogWrite& write) {
  return !write.entry.empty() &&
         std::ranges::any_of(
             decode<LedgerEntry>(write.entry).value().records,
             [](const auto& record) { return std::holds_alternative<RunStart>(record); });
}

TEST_P(RunClockRace, CountStallOfAllManagersDuringCommitOfStart) {
  finish_first_run();
  cluster->get_log().on_commit = [this,
                                  check = cluster->get_log().on_commit](const LogWrite& write) {
    check(write);
    if (!starts_run(write)) return;
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role != Role::kManager) continue;
      cluster->get_process(node).pause();
      simulator.schedule(node.index == write.next.manager ? 3s : 3500ms,
                         [this, node] { cluster->get_process(node).resume(); });
    }
  };
  execute_command(*cluster, {Command::kStart});
  simulator.run_for(2s);  // The standbys return.
  check_run_clock();
}

TEST_P(RunClockRace, CountOutageOfTriggerDuringStart) {
  finish_first_run();
  lose_power_during_start({Role::kTrigger});
  check_run_clock();
}

TEST_P(RunClockRace, CountTimeInWhichReadoutsHadNotReadTheStart) {
  finish_first_run();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.receiver == kTriggerId || message.receiver.role == Role::kReadout;
  };
  execute_command(*cluster, {Command::kStart});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(700ms);
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(50ms);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kManager) restart_node(node, StopMode::kKill);
  }
  simulator.run_for(2s);
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  check_run_clock();
}

TEST_P(RunClockRace, MarkOutageOfAllWitnessesDuringStartAsUnmeasured) {
  finish_first_run();
  lose_power_during_start({Role::kTrigger, Role::kManager, Role::kReadout});
  check_unmeasured_start();
}

TEST_P(RunClockRace, MarkOutageDuringStartAlthoughTriggerLosesItsFirstRecord) {
  finish_first_run();
  bool has_clock_started = false;
  cluster->on_send = [&](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    if (!records || records->run != 2 || !records->run_time) return;
    if (std::exchange(has_clock_started, true)) return;
    // The managers get the run clock, but no totals.
    cluster->get_network().should_delay = [](const Message& other) {
      return other.type == TriggerStatus::kType;
    };
    simulator.schedule(20ms, [this] { cluster->stop_node(kTriggerId, StopMode::kEmptyDisk); });
    simulator.schedule(50ms, [this] {
      for (const NodeId node : cluster->get_nodes())
        cluster->get_network().break_connection(kTriggerId, node, 1ms);
      cluster->get_network().should_delay = nullptr;
      cluster->start_node(kTriggerId);
    });
  };
  lose_power_during_start({Role::kTrigger, Role::kManager, Role::kReadout});
  cluster->on_send = nullptr;
  check_unmeasured_start(2200ms);  // Each of the two processes may wait for 1 s.
}

TEST_P(RunClockRace, MarkUndatedPauseAlthoughManagersRegainRunClock) {
  finish_first_run();
  execute_command(*cluster, {Command::kStart});
  wait_for_events(200);
  const auto restart_managers = [this] {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kManager) restart_node(node, StopMode::kKill);
    }
  };
  cluster->stop_node(kTriggerId, StopMode::kKill);
  // Only the readouts keep the run clock.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kReadout && message.receiver.role == Role::kManager;
  };
  restart_managers();
  execute_command(*cluster, {Command::kPause});
  const Duration pause_time = simulator.get_time() - cluster->get_run().start_time;
  simulator.run_for(5s);  // Hardware first uses its credit.
  execute_command(*cluster, {Command::kResume});
  restart_managers();
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(3s);
  if (GetParam() >= 2) restart_managers();
  simulator.run_for(3s);
  const Duration return_time = simulator.get_time() - cluster->get_run().start_time;
  cluster->start_node(kTriggerId);
  simulator.run_for(3s);
  wait_for_events(200);
  finish_test();
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    const TriggerInterval& interval = block.interval;
    if (block.run == 2 && interval.end_time > pause_time && interval.start_time < pause_time + 5s) {
      EXPECT_EQ(has_unmeasured_time(interval), !interval.dead_times.empty());
    }
  }
  const std::vector<TriggerInterval> blocks = list_unmeasured_blocks();
  ASSERT_FALSE(blocks.empty());
  EXPECT_LT(blocks.back().end_time, return_time - 2s);  // Later dead time has a cause again.
}

TEST_P(RunClockRace, ContinueGeneratorWhoseClockNoNodeHasHeard) {
  finish_first_run(false);
  bool has_clock_started = false;
  cluster->on_send = [&](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    has_clock_started |= records && records->run == 2 && records->run_time;
    const auto status = message.decode_as<TriggerStatus>();
    has_clock_started |= status && status->run == 2 && status->run_time;
  };
  cluster->get_network().should_delay = [&](const Message& message) {
    return has_clock_started && message.sender == kTriggerId;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("the run clock starts", [&] { return has_clock_started; });
  simulator.run_for(50ms);  // The first triggers are synced.
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  }
  cluster->stop_node(kTriggerId, StopMode::kKill);
  cluster->on_send = nullptr;
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(500ms);
  cluster->start_node(kTriggerId);
  wait_for_events(200);
  check_run_clock();
}

TEST_P(RunClockRace, RecoverRunClockFromDelayedSamples) {
  start_cluster({"cluster.managers=1", "manager.source_timeout=20s"});
  const NodeId manager = cluster->get_leader();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  restart_node(manager, StopMode::kKill);
  // With an odd seed, the trigger starts while the manager has only the first, delayed sample.
  bool has_waited = false;
  size_t sample_count = GetParam() % 2 == 1 ? 1 : SIZE_MAX;
  cluster->get_network().should_delay = [&](const Message& message) {
    if (message.sender.role == Role::kReadout && message.receiver == kTriggerId) return true;
    if (message.type != ReadoutStatus::kType) return false;
    if (!has_waited || sample_count == 0) return true;
    --sample_count;
    return false;
  };
  simulator.run_for(3s);
  has_waited = true;
  simulator.run_for(300ms);
  cluster->start_node(kTriggerId);
  simulator.run_for(2s);
  if (GetParam() % 2 == 0) {
    EXPECT_LT(get_omitted_time(), 100ms);
  }
  cluster->get_network().should_delay = nullptr;
  wait_for_events(200);
  check_run_clock();
}

TEST_P(RunClockRace, ContinueRunClockOfKilledGenerator) {
  start_cluster({"manager.source_timeout=20s"});
  std::optional<std::pair<Duration, Duration>> previous;  // The simulated time and the run time.
  cluster->on_send = [&](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    if (!records || !records->run_time) return;
    const Duration time = simulator.get_time();
    if (previous) {
      const Duration interval = time - previous->first;
      const Duration lag = interval - (*records->run_time - previous->second);
      simulator.require(lag <= get_max_drift(interval) + 1us,
                        "wrong run clock: it steps back by {} ns", lag.count());
    }
    previous = {time, *records->run_time};
  };
  for (int restart_index = 0; restart_index < 4; ++restart_index) {
    wait_for_events(50);
    if (restart_index % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
    restart_node(kTriggerId, StopMode::kKill);
  }
  wait_for_events(50);
  cluster->on_send = nullptr;
  ASSERT_TRUE(previous);
  check_run_clock();
}

TEST_P(RunClockRace, MarkOutageOfRebootedGeneratorAsUnmeasured) {
  start_cluster({"manager.source_timeout=20s"});
  wait_for_events(50);
  cluster->stop_node(kTriggerId, StopMode::kPowerLoss);
  simulator.run_for(2s);
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  // The clock of the new boot measures this outage.
  simulator.run_for(300ms);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  finish_test();
  EXPECT_NEAR(to_seconds(sum_unmeasured_time()), 2, 0.2);
}

TEST_P(RunClockRace, MarkRebootOfGeneratorWithinItsLookahead) {
  start_cluster({"manager.source_timeout=20s", "trigger.lookahead=500ms"});
  wait_for_events(50);
  restart_node(kTriggerId, StopMode::kPowerLoss);
  simulator.run_for(1s);
  finish_test();
  EXPECT_GT(sum_unmeasured_time(), 0ns);
}

TEST_P(RunClockRace, MarkRebootOfGeneratorThatIsKilledWhileItRecordsTheOutage) {
  start_cluster({"manager.source_timeout=20s"});
  wait_for_events(50);
  cluster->stop_node(kTriggerId, StopMode::kPowerLoss);
  simulator.run_for(3s);
  for (Duration lifetime = 1ms; lifetime < 30ms; lifetime += 1ms) {
    cluster->start_node(kTriggerId);
    simulator.run_for(lifetime);
    cluster->stop_node(kTriggerId, StopMode::kKill);
  }
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  finish_test();
  EXPECT_GT(sum_unmeasured_time(), 2800ms);
}

TEST_P(RunClockRace, KeepRunClockAfterJoiningStoppedHardware) {
  start_cluster({"storage.timeout=20s"}, {.accept_fraction = 1}, HardwareSettings{});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == BatchWriteResult::kType;
  };
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(2s);  // The hardware's `time_ns` stays behind its `clock_ns`.
  cluster->on_send = [this, run_time = get_run_time()](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    simulator.require(!records || records->run_time >= run_time,
                      "wrong run clock: it is below {:.3f}s again", to_seconds(run_time));
  };
  // The hardware's clock is then ahead of the one that the other nodes report.
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().add_delay(node, kTriggerId, 60ms);
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(500ms);
  EXPECT_EQ(cluster->get_run().state, RunState::kDraining);
  finish_test();
}

TEST_P(RunClockRace, ReachDurationAlthoughRunClockLeadsHardware) {
  finish_first_run(true);
  Command start{Command::kStart};
  start.duration = 1s;
  execute_command(*cluster, start);
  // A stall between reading the host's clock and the counters has the same effect.
  cluster->get_hardware()->plugin_faults.on_counters = [](auto& counters, int&) {
    if (Duration(counters.time_ns) > 800ms && Duration(counters.time_ns) < 900ms)
      counters.clock_ns += Duration(15ms).count();
  };
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_GE(cluster->get_run().luminosity.end_time, 1s);
  EXPECT_LT(cluster->get_run().luminosity.end_time, 1010ms);
}

INSTANTIATE_TEST_SUITE_P(Timing, RunClockRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
