// Commands that are committed while the trigger node is absent. The run's times must agree with the
// client's clock, and its vetoes with the hardware's log.
#include "format/time_accounting.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

enum class Outage : uint8_t { kKilled, kHung, kCutOff, kKilledWithManagers };

constexpr std::array kCommands{Command::kStart, Command::kPause, Command::kResume, Command::kStop};
constexpr std::array kCommandNames{"Start", "Pause", "Resume", "Stop"};
constexpr std::array kOutageNames{"Killed", "Hung", "CutOff", "KilledWithManagers"};
constexpr double kRateHz = 2000;
constexpr double kToleranceSeconds = 0.25;  // The lookahead of a pause and of a stop, and delays.

/// With an odd parameter, the trigger is hardware.
class DeadTimeRace : public HardwareFixture {
 protected:
  static bool has_hardware() { return GetParam() % 2 == 1; }

  /// The credit lasts for about 1 s.
  void prepare_cluster() {
    start_cluster({"trigger.rate=2kHz", "readout.buffer_size=200kB", "manager.source_timeout=60s"},
                  {}, has_hardware() ? std::optional(HardwareSettings{}) : std::nullopt);
    stop_run();
  }

  /// Commits the command, and keeps the client's own account.
  void send_command(Command::Kind kind) {
    execute_command(*cluster, {kind});
    running_time_ = get_running_time();
    if (last_command_ == Command::kPause) paused_time_ += simulator.get_time() - command_time_;
    last_command_ = kind;
    command_time_ = simulator.get_time();
  }

  Duration get_running_time() const {
    const bool is_running = last_command_ == Command::kStart || last_command_ == Command::kResume;
    return running_time_ + (is_running ? simulator.get_time() - command_time_ : 0ns);
  }

  void set_outage(Outage outage, bool is_absent) {
    if (outage == Outage::kHung) {
      Process& process = cluster->get_process(kTriggerId);
      is_absent ? process.pause() : process.resume();
    } else if (outage == Outage::kCutOff) {
      was_cut_off_ = true;
      const auto change_link = is_absent ? &Network::block_link : &Network::unblock_link;
      for (const NodeId node : cluster->get_nodes()) {
        (cluster->get_network().*change_link)(node, kTriggerId);
        (cluster->get_network().*change_link)(kTriggerId, node);
      }
    } else {
      is_absent ? cluster->stop_node(kTriggerId, StopMode::kKill) : cluster->start_node(kTriggerId);
    }
  }

  Duration get_dead_time(BusyCause cause) {
    const std::vector<DeadTime> dead_times = get_status().dead_times;
    const auto found = std::ranges::find(dead_times, cause, &DeadTime::cause);
    return found != dead_times.end() ? found->duration : 0ns;
  }

  /// Returns the live time of run 2 by the hardware's log, or 0 for the generator.
  Duration measure_hardware_live_time() {
    if (!has_hardware()) return {};
    const auto count = static_cast<int64_t>(get_hardware().get_run(2).trigger_times_ns.size());
    return Duration(1s) * count / static_cast<int64_t>(kRateHz);
  }

  void restart_managers() {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kManager) restart_node(node, StopMode::kKill);
    }
  }

  /// Stops the run. The device counts no vetoes in `uncounted_time` of the dead time.
  /// `ambiguous_time` is the live time of an outage with an undelivered pause or stop. As much of
  /// that pause must be unmeasured dead time.
  void check_totals(Duration uncounted_time = {}, Duration ambiguous_time = {}) {
    if (last_command_ != Command::kStop) send_command(Command::kStop);
    wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
    const CounterCorrections corrections = get_records<TriggerProgress>().back().corrections;
    TriggerInterval totals =
        create_start_interval(corrections.start_delay, corrections.start_paused_time);
    for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
      if (block.run == 2) totals.extend(block.interval);
    }
    const Duration dead_time = sum_dead_times(totals.dead_times);
    EXPECT_NEAR(to_seconds(get_active_time(totals) - ambiguous_time), to_seconds(running_time_),
                kToleranceSeconds);
    EXPECT_NEAR(to_seconds(get_live_time(totals)),
                static_cast<double>(totals.end_event - cluster->get_run().first_event) / kRateHz,
                kToleranceSeconds);
    EXPECT_NEAR(to_seconds(dead_time - uncounted_time),
                static_cast<double>(totals.vetoed_count) / kRateHz, kToleranceSeconds);
    const Duration length = totals.end_time - totals.start_time;
    // Hardware, and a generator that is cut off, go on counting until they hear of a stop.
    const Duration stopped_time =
        has_hardware() || was_cut_off_ ? length - running_time_ - paused_time_ : 0ns;
    EXPECT_LE(stopped_time, simulator.get_time() - command_time_ + 10ms);
    EXPECT_NEAR(to_seconds(totals.paused_time + ambiguous_time),
                to_seconds(paused_time_ + stopped_time), kToleranceSeconds);
    if (has_hardware()) {
      const HardwareRun& log = get_hardware().get_run(2);
      EXPECT_EQ(totals.vetoed_count + corrections.paused_vetoed_count, log.vetoed_count);
      EXPECT_LT(abs(dead_time + totals.paused_time - corrections.start_delay -
                    corrections.start_paused_time - Duration(log.dead_time_ns)),
                1ms);
    }
    simulator.run_for(100ms);
    const ClusterStatus status = get_status();
    EXPECT_EQ(status.run_time + status.unreported_time, length);
    EXPECT_EQ(status.paused_time, totals.paused_time);
    EXPECT_EQ(sum_dead_times(status.dead_times), dead_time);
    EXPECT_GE(get_dead_time(BusyCause::kUnmeasured), ambiguous_time);
    EXPECT_EQ(status.vetoed, totals.vetoed_count);
    EXPECT_NEAR(to_seconds(status.uncounted_time), to_seconds(uncounted_time), kToleranceSeconds);
    finish_test();
  }

 private:
  Command::Kind last_command_ = Command::kStop;
  bool was_cut_off_ = false;
  Duration command_time_{};
  Duration running_time_{};
  Duration paused_time_{};
};

class CommandInOutage : public DeadTimeRace {};

TEST_P(CommandInOutage, AgreeWithClientClockAndHardwareLog) {
  const Command::Kind command = kCommands[GetParam() / 2 % kCommands.size()];
  const auto outage = static_cast<Outage>(GetParam() / 2 / kCommands.size());
  prepare_cluster();
  if (command != Command::kStart) send_command(Command::kStart);
  simulator.run_for(1s);
  if (command == Command::kResume) send_command(Command::kPause);
  simulator.run_for(1s);
  // A trigger node that is cut off still reads its hardware.
  const bool is_ambiguous =
      outage != Outage::kCutOff && (command == Command::kPause || command == Command::kStop);
  const Duration earlier_live_time = is_ambiguous ? measure_hardware_live_time() : 0ns;
  set_outage(outage, true);
  simulator.run_for(3s);
  send_command(command);
  const Duration command_time = simulator.get_time();
  if (outage == Outage::kKilledWithManagers) restart_managers();
  simulator.run_for(3s);
  // After that restart, no manager knows when the run has started.
  if (outage != Outage::kKilledWithManagers || command != Command::kStart) {
    const ClusterStatus status = get_status();
    EXPECT_NEAR(to_seconds(status.run_time - status.paused_time + status.unreported_time),
                to_seconds(get_running_time()), kToleranceSeconds);
  }
  const Duration ambiguous_time =
      is_ambiguous ? measure_hardware_live_time() - earlier_live_time : 0ns;
  set_outage(outage, false);
  Duration uncounted_time{};
  if (has_hardware() && (command == Command::kStart || command == Command::kResume)) {
    const HardwareRun& log = get_hardware().get_run(2);
    const uint64_t offered_count = log.trigger_times_ns.size() + log.vetoed_count;
    wait_for("the hardware counts",
             [&] { return log.trigger_times_ns.size() + log.vetoed_count > offered_count; });
    uncounted_time = simulator.get_time() - command_time;
  }
  simulator.run_for(2s);
  if (command == Command::kPause) send_command(Command::kResume);
  simulator.run_for(1s);
  check_totals(uncounted_time, ambiguous_time);
}

INSTANTIATE_TEST_SUITE_P(Table, CommandInOutage,
                         testing::Range<uint64_t>(0, 2 * kCommands.size() * kOutageNames.size()),
                         [](const testing::TestParamInfo<uint64_t>& row) {
                           return fmt::format("{}_{}_{}",
                                              kCommandNames[row.param / 2 % kCommands.size()],
                                              kOutageNames[row.param / 2 / kCommands.size()],
                                              row.param % 2 == 1 ? "Hardware" : "Generator");
                         });

TEST_P(DeadTimeRace, KeepEveryPauseOfOutageAcrossManagerRestart) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  const Duration earlier_live_time = measure_hardware_live_time();
  set_outage(Outage::kKilled, true);
  simulator.run_for(3s);
  for (int index = 0; index < 48; ++index) {
    send_command(index % 2 == 0 ? Command::kPause : Command::kResume);
    simulator.run_for(100ms);
  }
  restart_managers();
  const Duration ambiguous_time = measure_hardware_live_time() - earlier_live_time;
  set_outage(Outage::kKilled, false);
  simulator.run_for(2s);
  check_totals({}, ambiguous_time);
}

TEST_P(DeadTimeRace, FireNoGeneratorTriggerInPauseDuringHang) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  const Duration earlier_live_time = measure_hardware_live_time();
  set_outage(Outage::kHung, true);
  // Only the hardware may use its credit in the pause.
  simulator.run_for(has_hardware() ? 3s : 0s);
  send_command(Command::kPause);
  simulator.run_for(1500ms);
  send_command(Command::kResume);
  cluster->get_network().add_delay(cluster->get_leader(), kTriggerId, 10ms);
  const Duration ambiguous_time = measure_hardware_live_time() - earlier_live_time;
  set_outage(Outage::kHung, false);
  simulator.run_for(1s);
  check_totals({}, ambiguous_time);
}

TEST_P(DeadTimeRace, RevokeOnlyProvisionalTotalsAtRestartOfAllNodes) {
  start_cluster({"cluster.managers=1", "trigger.rate=2kHz", "readout.buffer_size=20kB"});
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(2s);
  const ClusterStatus status = get_status();
  EXPECT_GT(status.provisional_vetoed, 0);
  EXPECT_GT(status.provisional_dead_time, 1s);
  restart_cluster(StopMode::kKill);
  set_log_fault(LogFault::kNone);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  simulator.run_for(100ms);
  const ClusterStatus final_status = get_status();
  EXPECT_GE(final_status.vetoed, status.vetoed - status.provisional_vetoed);
  EXPECT_GE(final_status.run_time, status.run_time - status.provisional_time);
  EXPECT_GE(sum_dead_times(final_status.dead_times),
            sum_dead_times(status.dead_times) - status.provisional_dead_time);
  EXPECT_EQ(final_status.provisional_time, 0ns);
}

TEST_P(DeadTimeRace, ChargeHangToTriggerAlthoughManagerAnswersLate) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  set_outage(Outage::kHung, true);
  const NodeId manager = cluster->get_leader();
  cluster->get_network().block_link(manager, kTriggerId);
  simulator.run_for(5s);
  set_outage(Outage::kHung, false);
  simulator.run_for(1s);
  cluster->get_network().unblock_link(manager, kTriggerId);
  simulator.run_for(2s);
  EXPECT_GT(get_dead_time(kTriggerId), 3500ms);
  EXPECT_LT(get_dead_time(manager), 1s);
  finish_test();
}

TEST_P(DeadTimeRace, ChargeRestartedTriggerOnlyWithOutageThatManagerObserved) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  std::vector<NodeId> managers = cluster->get_nodes();
  std::erase_if(managers, [](NodeId node) { return node.role != Role::kManager; });
  for (const NodeId node : managers) cluster->stop_node(node, StopMode::kKill);
  simulator.run_for(6s);
  set_outage(Outage::kKilled, true);
  const Duration kill_time = simulator.get_time();
  for (const NodeId node : managers) cluster->start_node(node);
  simulator.run_for(8s);
  set_outage(Outage::kKilled, false);
  const Duration outage_time = simulator.get_time() - kill_time;
  simulator.run_for(3s);
  EXPECT_GT(get_dead_time(kTriggerId), 4s);
  EXPECT_LT(get_dead_time(kTriggerId), outage_time + 250ms);
  // The credit has covered the first part of the managers' outage.
  const Duration earlier_dead_time = sum_dead_times(get_status().dead_times) - outage_time;
  ASSERT_GT(earlier_dead_time, 1s);
  EXPECT_GT(get_dead_time(BusyCause::kUnknown), earlier_dead_time - 250ms);
  check_totals();
}

TEST_P(DeadTimeRace, MeasureAllTimeOfFailoverAndOfOneBlockedLink) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  send_command(Command::kPause);
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(2s);
  send_command(Command::kResume);
  simulator.run_for(1s);
  const NodeId manager = cluster->get_leader();
  cluster->get_network().block_link(manager, kTriggerId);
  simulator.run_for(3s);
  cluster->get_network().unblock_link(manager, kTriggerId);
  simulator.run_for(2s);
  EXPECT_EQ(get_dead_time(BusyCause::kUnmeasured), 0ns);
  check_totals();
}

TEST_P(DeadTimeRace, KeepPauseBeforeRunClockAcrossRestartOfManagers) {
  prepare_cluster();
  set_outage(Outage::kKilled, true);
  send_command(Command::kStart);
  send_command(Command::kPause);
  simulator.run_for(700ms);
  send_command(Command::kResume);
  restart_managers();
  set_outage(Outage::kKilled, false);
  simulator.run_for(3s);
  EXPECT_NEAR(to_seconds(get_status().paused_time), 0.7, 0.05);
  finish_test();
}

TEST_P(DeadTimeRace, KeepPauseBeforeRunClockAcrossRestartOfAllNodes) {
  prepare_cluster();
  set_outage(Outage::kHung, true);
  send_command(Command::kStart);
  send_command(Command::kPause);
  simulator.run_for(700ms);
  send_command(Command::kResume);
  restart_cluster(StopMode::kKill);
  simulator.run_for(5s);
  EXPECT_NEAR(to_seconds(get_status().paused_time), 0.7, 0.05);
  finish_test();
}

TEST_P(DeadTimeRace, MarkPauseThatNoClockDatesAsUnmeasured) {
  prepare_cluster();
  set_outage(Outage::kHung, true);
  send_command(Command::kStart);
  restart_cluster(StopMode::kKill);
  set_outage(Outage::kKilled, true);
  send_command(Command::kPause);
  simulator.run_for(700ms);
  send_command(Command::kResume);
  restart_managers();
  set_outage(Outage::kKilled, false);
  simulator.run_for(5s);
  EXPECT_GT(get_dead_time(BusyCause::kUnmeasured), 600ms);
  EXPECT_LT(sum_dead_times(get_status().dead_times) - get_dead_time(BusyCause::kUnmeasured), 100ms);
  finish_test();
}

TEST_P(DeadTimeRace, CountNoOutageAsPausedWithoutStartWitness) {
  prepare_cluster();
  set_outage(Outage::kHung, true);
  send_command(Command::kStart);
  simulator.run_for(800ms);
  restart_cluster(StopMode::kKill);
  set_outage(Outage::kKilled, true);
  simulator.run_for(5s);
  restart_managers();
  send_command(Command::kPause);
  const Duration pause_time = simulator.get_time();
  restart_managers();
  set_outage(Outage::kKilled, false);
  simulator.run_for(5s);
  EXPECT_LT(to_seconds(get_status().paused_time),
            to_seconds(simulator.get_time() - pause_time) + kToleranceSeconds);
  send_command(Command::kResume);
  finish_test();
}

TEST_P(DeadTimeRace, KeepScheduledPauseThatLaterManagerCannotDate) {
  start_cluster({"cluster.managers=1", "trigger.rate=2kHz", "manager.source_timeout=60s"});
  stop_run();
  const NodeId manager = cluster->get_leader();
  cluster->stop_node(kReadout0, StopMode::kLostBuffer);
  send_command(Command::kStart);
  simulator.run_for(100ms);
  send_command(Command::kPause);
  simulator.run_for(750ms);
  send_command(Command::kResume);
  simulator.run_for(30ms);
  cluster->stop_node(manager, StopMode::kKill);
  simulator.run_for(500ms);
  cluster->start_node(manager);
  cluster->start_node(kReadout0);
  simulator.run_for(2s);
  EXPECT_NEAR(to_seconds(get_status().paused_time), 0.75, 0.05);
  finish_test();
}

class HardwareDeadTimeRace : public DeadTimeRace {
 protected:
  /// In one outage of its link, hardware without triggers misses a pause and its resume, and is
  /// then busy for 2 s. Returns the run's dead time.
  Duration measure_dead_time_after_undelivered_pause() {
    get_hardware().set_rate(1e-6);
    for (const double loss_probability : {0.0, 1.0}) {
      get_hardware().loss_probability = loss_probability;
      simulator.run_for(500ms);
      send_command(Command::kPause);
      simulator.run_for(2s);
      send_command(Command::kResume);
      simulator.run_for(500ms);
    }
    get_hardware().set_credit_margin(1'000'000);
    simulator.run_for(2s);
    get_hardware().set_credit_margin(0);
    get_hardware().loss_probability = 0;
    simulator.run_for(1s);
    stop_run();
    return sum_dead_times(get_status().dead_times);
  }
};

TEST_P(HardwareDeadTimeRace, CountDelayOfStartAsDeadTime) {
  prepare_cluster();
  get_hardware().start_delay = 3s;
  send_command(Command::kStart);
  simulator.run_for(5s);
  get_hardware().start_delay = {};
  EXPECT_NEAR(to_seconds(get_dead_time(BusyCause::kHardware)), 3, kToleranceSeconds);
  check_totals(3s);
}

TEST_P(HardwareDeadTimeRace, ClassifyDelayOfStartByCommands) {
  prepare_cluster();
  get_hardware().start_delay = 5s;
  send_command(Command::kStart);
  simulator.run_for(2s);
  get_hardware().start_delay = {};
  send_command(GetParam() == 1 ? Command::kPause : Command::kStop);
  simulator.run_for(4s);
  if (GetParam() == 1) send_command(Command::kResume);
  simulator.run_for(3s);
  check_totals(2s);
}

TEST_P(HardwareDeadTimeRace, CountTimeAfterStopAsPausedIfResumeWasMissed) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  send_command(Command::kPause);
  simulator.run_for(1s);
  set_outage(Outage::kCutOff, true);
  send_command(Command::kResume);
  simulator.run_for(1s);
  send_command(Command::kStop);
  simulator.run_for(4s);
  set_outage(Outage::kCutOff, false);
  check_totals(1s);
}

TEST_P(HardwareDeadTimeRace, ChargeUnansweredResumeToHardware) {
  start_hardware();
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(500ms);
  get_hardware().loss_probability = 1;
  simulator.run_for(500ms);
  execute_command(*cluster, {Command::kResume});
  simulator.run_for(3s);
  get_hardware().loss_probability = 0;
  simulator.run_for(500ms);
  stop_run();
  EXPECT_NEAR(to_seconds(get_dead_time(BusyCause::kHardware)), 3, kToleranceSeconds);
}

TEST_P(HardwareDeadTimeRace, CountMissedPauseInOverloadAsPaused) {
  start_cluster({"trigger.rate=2kHz", "readout.buffer_size=200kB", "manager.block_events=4",
                 "selection.slots=1"},
                {.max_selection_time = 20ms}, HardwareSettings{});
  get_hardware().credit_margin = GetParam() == 1 ? 0 : 200;
  wait_for("the hardware is busy", [&] { return get_hardware_run().vetoed_count > 500; });
  cluster->get_network().should_delay = [](const Message& message) {
    return message.receiver == kTriggerId && message.sender.role == Role::kManager;
  };
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(4s);
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(500ms);
  EXPECT_GT(get_status().paused_time, 4s);
}

TEST_P(HardwareDeadTimeRace, KeepPauseOfOutageThatEndsWithTriggers) {
  prepare_cluster();
  send_command(Command::kStart);
  simulator.run_for(1s);
  get_faults().on_counters = [](talvik_trigger_counters&, int& result) { result = TALVIK_PENDING; };
  const Duration earlier_live_time = measure_hardware_live_time();
  get_hardware().loss_probability = 1;
  simulator.run_for(2s);
  send_command(Command::kPause);
  simulator.run_for(3s);
  send_command(Command::kResume);
  simulator.run_for(20ms);
  const EventNumber end_event = get_hardware().get_run(2).get_next_event();
  get_hardware().loss_probability = 0;
  wait_for("a trigger fires",
           [&] { return get_hardware().get_run(2).get_next_event() > end_event; });
  simulator.run_for(10ms);
  const Duration ambiguous_time = measure_hardware_live_time() - earlier_live_time;
  get_faults().on_counters = nullptr;
  simulator.run_for(1s);
  check_totals({}, ambiguous_time);
}

TEST_P(HardwareDeadTimeRace, KeepUnreadDeadTimeBeforeStopAcrossPowerLoss) {
  start_hardware();
  set_outage(Outage::kHung, true);
  simulator.run_for(4s);
  execute_command(*cluster, {Command::kStop});
  const Duration stop_time = simulator.get_time() - cluster->get_run().start_time;
  get_hardware().lose_power();
  set_outage(Outage::kHung, false);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  simulator.run_for(100ms);
  EXPECT_GT(get_dead_time(BusyCause::kUnmeasured), 2s);
  EXPECT_GT(get_status().uncounted_time, 2s);
  EXPECT_NEAR(to_seconds(get_status().run_time), to_seconds(stop_time), 0.1);
}

TEST_P(HardwareDeadTimeRace, KeepObeyedPauseWithoutTriggersOrReadings) {
  start_hardware();
  get_hardware().reports_paused_time = GetParam() == 1;
  get_hardware().set_rate(1e-6);
  simulator.run_for(1s);
  get_faults().on_counters = [](talvik_trigger_counters&, int& result) { result = TALVIK_PENDING; };
  simulator.run_for(500ms);
  send_command(Command::kPause);
  simulator.run_for(2s);
  send_command(Command::kResume);
  simulator.run_for(2500ms);
  get_faults().on_counters = nullptr;
  simulator.run_for(1s);
  stop_run();
  // Without the counter, these readings equal those of an undelivered pause and 2 s of busy time.
  const Duration paused_time = get_status().paused_time;
  const Duration unmeasured_time = get_dead_time(BusyCause::kUnmeasured);
  EXPECT_NEAR(to_seconds(paused_time), GetParam() == 1 ? 2 : 0, kToleranceSeconds);
  EXPECT_NEAR(to_seconds(unmeasured_time), GetParam() == 1 ? 0 : 2, kToleranceSeconds);
}

TEST_P(HardwareDeadTimeRace, MarkStepOfHardwareClockAsUnmeasured) {
  start_hardware();
  get_hardware().step_clock(2s);
  simulator.run_for(1s);
  stop_run();
  EXPECT_NEAR(to_seconds(get_dead_time(BusyCause::kUnmeasured)), 2, 0.05);
  EXPECT_EQ(get_status().uncounted_time, 0ns);
}

TEST_P(HardwareDeadTimeRace, KeepOrMarkPauseAmongLostRecords) {
  start_hardware({"readout.buffer_size=2MB"}, {.record_capacity = 16});
  get_hardware().reports_paused_time = GetParam() == 1;
  get_hardware().drops_replies = true;
  simulator.run_for(500ms);
  send_command(Command::kPause);
  simulator.run_for(1s);
  send_command(Command::kResume);
  simulator.run_for(1s);
  get_hardware().drops_replies = false;
  simulator.run_for(500ms);
  stop_run();
  const Duration unmeasured_time = get_dead_time(BusyCause::kUnmeasured);
  EXPECT_NEAR(to_seconds(get_status().paused_time + unmeasured_time), 1, 0.05);
  EXPECT_EQ(unmeasured_time > 0ns, GetParam() != 1);
}

TEST_P(HardwareDeadTimeRace, KeepBusyTimeAfterUndeliveredPause) {
  start_hardware();
  EXPECT_NEAR(to_seconds(measure_dead_time_after_undelivered_pause()), 2, 0.05);
}

TEST_P(HardwareDeadTimeRace, KeepBusyTimeAfterUndeliveredPauseWithoutPauseCounter) {
  start_hardware();
  get_hardware().reports_paused_time = false;
  EXPECT_NEAR(to_seconds(measure_dead_time_after_undelivered_pause()), 2, 0.05);
  EXPECT_NEAR(to_seconds(get_dead_time(BusyCause::kUnmeasured)), 2, 0.05);
}

TEST_P(HardwareDeadTimeRace, KeepBusyTimeAmongDenseRecordsBeforeUndeliveredPause) {
  start_hardware({"readout.buffer_size=2MB"});
  get_hardware().loss_probability = 1;
  for (int index = 0; index < 10; ++index) {
    get_hardware().set_credit_margin(1'000'000);
    simulator.run_for(100ms);
    get_hardware().set_credit_margin(0);
    simulator.run_for(20ms);
  }
  get_hardware().set_rate(1e-6);
  send_command(Command::kPause);
  simulator.run_for(1s);
  send_command(Command::kResume);
  get_hardware().loss_probability = 0;
  simulator.run_for(1s);
  stop_run();
  const ClusterStatus status = get_status();
  EXPECT_NEAR(to_seconds(status.paused_time + sum_dead_times(status.dead_times)), 1, 0.05);
  EXPECT_LT(status.paused_time, 250ms);
  EXPECT_GT(get_dead_time(BusyCause::kUnmeasured), 750ms);
}

// The event query denies the events beyond `totals` if `trigger_reading_time` follows the request.
TEST_P(HardwareDeadTimeRace, CountEveryEventByReadingTimeAfterHangAtFirstReading) {
  start_hardware({}, {.record_capacity = 64});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  bool has_joined = false;
  get_faults().on_trigger_transition = [&](uint32_t, int&) {
    if (!std::exchange(has_joined, true))
      simulator.schedule(1us, [&] { set_outage(Outage::kHung, true); });
  };
  cluster->start_node(kTriggerId);
  wait_for("JOIN is sent", [&] { return has_joined; });
  get_faults().on_trigger_transition = nullptr;
  simulator.run_for(1s);
  const Time request_time = cluster->get_process(cluster->get_leader()).get_local_time();
  const size_t fired_count = get_hardware_run().trigger_times_ns.size();
  simulator.run_for(1s);
  set_outage(Outage::kHung, false);
  for (int step = 0; step < 2000; ++step) {
    simulator.run_for(100us);
    const ClusterStatus status = get_status();
    ASSERT_TRUE(status.trigger_reading_time < request_time ||
                status.trigger.status.totals.end_event >= fired_count);
  }
  wait_for("a reading follows the request",
           [&] { return get_status().trigger_reading_time >= request_time; });
}

TEST_P(HardwareDeadTimeRace, ChargeWatchdogToStalledTriggerNode) {
  start_hardware();
  for (int index = 0; index < 4; ++index) {
    simulator.run_for(700ms);
    set_outage(Outage::kHung, true);
    simulator.run_for(50ms);
    get_hardware().credit_margin = 1'000'000;
    simulator.run_for(200ms);
    set_outage(Outage::kHung, false);
    get_hardware().credit_margin = 0;
  }
  stop_run();
  EXPECT_NEAR(to_seconds(get_dead_time(kTriggerId)), 0.8, 0.02);
}

TEST_P(HardwareDeadTimeRace, ChargeFullDisksWithinMarginOfBusyLevel) {
  start_cluster({"trigger.rate=2kHz", "readout.buffer_size=200kB"}, {.accept_fraction = 1},
                HardwareSettings{});
  get_hardware().credit_margin = 200;
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kStorage)
      cluster->get_disk(node).get_file_system().capacity_bytes = 1'000'000;
  }
  wait_for("the disks are full", [&] { return get_hardware_run().vetoed_count > 1000; });
  simulator.run_for(3s);
  EXPECT_LT(get_dead_time(BusyCause::kHardware), 100ms);
  EXPECT_EQ(get_trigger_status().device_error, "");
}

TEST_P(HardwareDeadTimeRace, ChargeFailedSourceWithinMarginOfBusyLevel) {
  start_hardware();
  get_hardware().credit_margin = 100;
  get_hardware().faulty_sources = 1U << 1;
  get_faults().on_fragments = [this](SourceId source, const auto& /*batch*/, size_t& count) {
    if (source != 1) return;
    count = 0;
    cluster->get_checker().get_recovery().observe_source(
        source, {.duration = 10ms, .is_unreachable = true});
  };
  wait_for("the trigger is held", [&] { return get_hardware_run().vetoed_count > 100; });
  simulator.run_for(8s);
  const std::vector<DeadTime> dead_times = get_status().dead_times;
  EXPECT_FALSE(dead_times.empty());
  for (const auto& [cause, duration] : dead_times) {
    EXPECT_EQ(cause.get_node(), (NodeId{Role::kReadout, 1})) << "duration_ns=" << duration.count();
  }
}

TEST_P(HardwareDeadTimeRace, ReportBusyCauseWithinMarginOfBusyLevel) {
  start_hardware();
  get_hardware().credit_margin = 200;
  cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return true; };
  wait_for("the hardware is busy", [&] { return get_hardware_run().vetoed_count > 500; });
  // Each fragment below the largest size frees some credit, and so ends busy for one reading.
  for (EventNumber event = 0; event != get_hardware_run().get_next_event();) {
    event = get_hardware_run().get_next_event();
    simulator.run_for(100ms);
  }
  EXPECT_TRUE(get_status().busy_cause);
}

INSTANTIATE_TEST_SUITE_P(Timing, DeadTimeRace, testing::Range<uint64_t>(0, 4));
INSTANTIATE_TEST_SUITE_P(Timing, HardwareDeadTimeRace, testing::Values(1, 3));

}  // namespace
}  // namespace talvik::simulation
