// The races between the trigger node, its hardware and the ledger, and the accounting of time.
#include "simulation/race_fixture.h"
#include "wire/filter_messages.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {
namespace {

// The hardware fires about 20 events during one exchange with the trigger node.
const std::vector<std::string> kFastTrigger{"trigger.rate=2kHz", "readout.buffer_size=200kB"};
constexpr HardwareSettings kSlowLink{.max_link_delay = 10ms};

class TriggerRace : public Race {
 protected:
  const HardwareRun& get_hardware_run() { return cluster->get_hardware()->get_run(1); }

  TriggerInterval sum_first_run() const {
    TriggerInterval totals;
    for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
      if (block.run == 1) totals.extend(block.interval);
    }
    return totals;
  }

  Duration get_dead_time(BusyCause cause) const {
    const std::vector<DeadTime> dead_times = sum_first_run().dead_times;
    const auto match = std::ranges::find(dead_times, cause, &DeadTime::cause);
    return match == dead_times.end() ? 0ns : match->duration;
  }

  /// Pauses for 2 s, of which the trigger misses the second half and the 3 s after the resume.
  void end_pause_without_trigger(std::optional<HardwareSettings> hardware, bool stops_run) {
    start_cluster({"manager.source_timeout=20s"}, {}, hardware);
    const NodeId manager = cluster->get_leader();
    execute_command(*cluster, {Command::kPause});
    simulator.run_for(1s);
    cluster->get_network().should_delay = [](const Message& message) {
      return message.receiver == kTriggerId && message.sender.role == Role::kManager;
    };
    simulator.run_for(1s);
    execute_command(*cluster, {Command::kResume});
    simulator.run_for(3s);
    if (stops_run) execute_command(*cluster, {Command::kStop});
    finish_test();
    EXPECT_NEAR(to_seconds(sum_first_run().paused_time), 2, 0.15);
    // The trigger has heard every node but the manager.
    EXPECT_NEAR(to_seconds(get_dead_time(manager)), 3.05, 0.06);
  }

  void check_resync(std::optional<HardwareSettings> hardware) {
    start_cluster(kFastTrigger, {}, hardware);
    execute_command(*cluster, {Command::kResync});
    wait_for("the resync is committed", [&] { return get_records<Resync>().size() == 2; });
    EXPECT_EQ(get_records<Resync>().back().counter_origin, cluster->get_run().reserved_end);
    // The next process must reset the counters, and the one after it must not.
    for (int restart = 0; restart < 2; ++restart) {
      restart_node(kTriggerId, StopMode::kKill);
      wait_for_events(200);
    }
    EXPECT_EQ(finish_test().incomplete_count, 0);
  }
};

TEST_P(TriggerRace, CountTriggersThatFireWhileStopIsInFlight) {
  start_cluster(kFastTrigger, {}, kSlowLink);
  cluster->get_hardware()->loss_probability = 1;
  execute_command(*cluster, {Command::kStop});
  const EventNumber stop_event = get_hardware_run().get_next_event();
  simulator.run_for(50ms);
  cluster->get_hardware()->loss_probability = 0;
  EXPECT_GT(finish_test().decided_below, stop_event + 50);
}

TEST_P(TriggerRace, RefuseLateWritesOfReplacedProcess) {
  start_cluster(kFastTrigger, {}, HardwareSettings{});
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(2s);  // The serial numbers of its writes pass those of the next process.
  cluster->get_hardware()->late_probability = 1;
  execute_command(*cluster, {Command::kResume});
  simulator.run_for(20ms);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  cluster->get_hardware()->late_probability = 0;
  execute_command(*cluster, {Command::kPause});
  cluster->start_node(kTriggerId);
  simulator.run_for(250ms);
  const EventNumber pause_event = get_hardware_run().get_next_event();
  simulator.run_for(1s);
  simulator.require(get_hardware_run().get_next_event() == pause_event,
                    "unfenced write: the hardware fired in a pause");
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(TriggerRace, ResetCountersOnceAtTheirCommittedValue) {
  check_resync(kSlowLink);
  simulator.require(get_hardware_run().reset_events ==
                        std::vector{get_records<Resync>().back().counter_origin.value_or(0)},
                    "counter reset: the hardware's resets differ from the ledger's");
}

TEST_P(TriggerRace, ResetNoCounterBeforeHoldIsAcknowledged) {
  start_cluster(kFastTrigger, {}, HardwareSettings{});
  cluster->get_hardware()->loss_probability = 1;
  execute_command(*cluster, {Command::kResync});
  simulator.run_for(300ms);
  simulator.require(get_records<Resync>().size() == 1,
                    "counter reset: it was committed while the hardware fired");
  cluster->get_hardware()->loss_probability = 0;
  wait_for("the counters are reset", [&] { return !get_hardware_run().reset_events.empty(); });
  EXPECT_EQ(finish_test().incomplete_count, 0);
  EXPECT_EQ(get_hardware_run().reset_events.size(), 1);
}

TEST_P(TriggerRace, ResyncGenerator) { check_resync(std::nullopt); }

TEST_P(TriggerRace, BuildEventsWhoseRecordsDiedWithTrigger) {
  start_cluster(kFastTrigger, {}, HardwareSettings{.record_capacity = 10});
  uint64_t unstamped_count = 0;
  cluster->on_send = [&](const Message& message) {
    if (const auto assignment = message.decode_as<Assignment>()) {
      unstamped_count += std::ranges::count(assignment->trigger_times, -1ns);
    }
  };
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(100ms);
  cluster->start_node(kTriggerId);
  wait_for_events(500);
  const RunHistory& run = finish_test();
  EXPECT_GT(unstamped_count, 100);
  EXPECT_EQ(run.incomplete_count, 0);
  uint64_t declared_count = 0;
  for (const TriggerRestart& loss : run.trigger_restarts) {
    declared_count += loss.known_end - loss.recorded_end;
  }
  simulator.require(declared_count >= get_hardware_run().unrecorded_events.size(),
                    "undeclared loss: the ledger declares {} lost records", declared_count);
}

TEST_P(TriggerRace, ExcludeMinorityStampOfEventWithoutRecord) {
  start_cluster({}, {.fault_fraction = 0.8}, HardwareSettings{.record_capacity = 0});
  wait_for_events(500);
  EXPECT_GT(finish_test().rejected_count, 0);
  EXPECT_TRUE(std::ranges::any_of(get_outcomes(), [](const BlockOutcome& outcome) {
    return std::ranges::count(outcome.missing, MissingReason::kDesynchronized,
                              &MissingRange::reason) > 0;
  }));
}

TEST_P(TriggerRace, CommitNoOutcomeBeforeItsRecordIsDurable) {
  start_cluster({"trigger.tick=200ms", "trigger.luminosity_block=10s"}, {}, HardwareSettings{});
  bool is_built_before_sync = false;
  cluster->on_send = [&](const Message& message) {
    const auto assignment = message.decode_as<Assignment>();
    is_built_before_sync |=
        assignment && assignment->events.first >= cluster->get_run().reserved_end;
  };
  wait_for_events(100);
  EXPECT_TRUE(is_built_before_sync);
  for (int step = 0; step < 100; ++step) {
    simulator.run_for(5ms);
    simulator.require(cluster->get_run().decided_below <= cluster->get_run().reserved_end,
                      "unrecorded outcome: event={} is decided", cluster->get_run().reserved_end);
  }
  finish_test();
}

TEST_P(TriggerRace, GrantNoCreditBeforeEveryReadoutHasStarted) {
  start_cluster({"manager.source_timeout=20s"}, {}, HardwareSettings{});
  execute_command(*cluster, {Command::kStop});
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  cluster->get_process(kReadout1).pause();
  execute_command(*cluster, {Command::kStart});
  simulator.run_for(2s);
  simulator.require(cluster->get_hardware()->get_run(2).trigger_times_ns.empty(),
                    "early credit: the hardware fired before readout:1 had started");
  cluster->get_process(kReadout1).resume();
  wait_for_events(50);
  EXPECT_EQ(cluster->get_run().incomplete_count, 0);
  EXPECT_GE(Duration(cluster->get_hardware()->get_run(2).dead_time_ns), 1990ms);
  finish_test();
}

TEST_P(TriggerRace, DeclareDamageAfterSecondKill) {
  const bool has_events = GetParam() % 2 == 0;  // In the first chunk.
  start_cluster({"trigger.luminosity_block=10s", "manager.source_timeout=5s",
                 has_events ? "trigger.rate=300Hz" : "trigger.rate=0Hz",
                 "trigger.step=[{at='300ms', rate='300Hz'}]"});
  wait_for_events(100);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  cluster->get_checker().get_events().observe_record_loss(get_trigger_record_path(1, 0));
  cluster->get_disk(kTriggerId).get_file_system().corrupt_byte(get_trigger_record_path(1, 0), 20);
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.type == TriggerStatus::kType;
  };
  bool has_claimed = false;
  cluster->on_send = [&](const Message& message) {
    const auto status = message.decode_as<TriggerStatus>();
    has_claimed |= status && status->claim;
  };
  cluster->start_node(kTriggerId);
  wait_for("the record is repaired", [&] { return has_claimed; });
  cluster->get_network().break_connection(kTriggerId, cluster->get_leader(), 1ms);
  restart_node(kTriggerId, StopMode::kKill);
  EXPECT_TRUE(get_records<TriggerRestart>().empty());
  const RunHistory& run = finish_test();
  simulator.require(
      run.trigger_restarts.size() == 1 && (run.trigger_restarts[0].known_end > 0) == has_events,
      "undeclared loss: the ledger has {} declarations", run.trigger_restarts.size());
}

TEST_P(TriggerRace, CountLateResumeOfGeneratorAsDeadTime) {
  end_pause_without_trigger(std::nullopt, GetParam() % 2 == 0);
  EXPECT_GT(sum_first_run().vetoed_count, 750);  // 900 are expected at 300 Hz.
}

TEST_P(TriggerRace, CountLateResumeOfHardwareAsDeadTime) {
  end_pause_without_trigger(HardwareSettings{}, GetParam() % 2 == 0);
}

TEST_P(TriggerRace, AssignEachTriggerAtItsTime) {
  start_cluster({"manager.block_events=1", "trigger.rate=50Hz", "trigger.arrivals=periodic"});
  Duration origin = Duration::max();
  std::vector<Duration> delays;
  cluster->on_send = [&](const Message& message) {
    if (const auto status = message.decode_as<TriggerStatus>()) {
      origin = simulator.get_time() - status->run_time.value();
    }
    if (const auto assignment = message.decode_as<Assignment>();
        assignment && origin != Duration::max()) {
      delays.push_back(simulator.get_time() - origin - assignment->trigger_times.at(0));
    }
  };
  wait_for_events(50);
  EXPECT_GE(std::ranges::min(delays), 0ns);
  EXPECT_LT(std::ranges::max(delays), 2ms);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, TriggerRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
