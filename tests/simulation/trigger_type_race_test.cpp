// Sources that answer only some trigger types, a large type, and conditions. The checkers compare
// each selection's type, luminosity block and conditions with the trigger and the ledger.
#include "format/time_accounting.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

constexpr NodeId kCalibrationReadout{Role::kReadout, 2};

class TriggerTypeRace : public HardwareFixture {
 protected:
  void start_typed_cluster(bool has_hardware = true, Workload workload = {}) {
    workload.has_trigger_types = true;
    start_cluster({"cluster.readouts=3", "trigger.rate=1kHz", "trigger.luminosity_block=200ms",
                   "readout.buffer_size=200kB", "manager.source_timeout=3s"},
                  workload, has_hardware ? std::optional(HardwareSettings{}) : std::nullopt);
  }

  size_t count_triggers(TriggerType type) {
    return std::ranges::count(cluster->get_run().events, type, &EventHistory::trigger_type);
  }
};

TEST_P(TriggerTypeRace, CompleteEveryEventWithoutDeadTime) {
  start_typed_cluster(GetParam() % 2 == 0);
  wait_for_events(5000);
  EXPECT_GT(count_triggers(kCalibrationType), 20);
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.incomplete_count, 0);
  EXPECT_LT(run.vetoed_count, 20);
  EXPECT_EQ(get_records<SourceChange>().size(), 0);
  EXPECT_EQ(get_records<Resync>().size(), 0);
  EXPECT_EQ(std::ranges::count(get_records<ConditionsRecord>(), 1, &ConditionsRecord::run),
            run.conditions.size());
}

TEST_P(TriggerTypeRace, RecordConditionsOfEachFilterAcrossFailover) {
  start_typed_cluster(true, {.has_filter_verdicts = true});
  wait_for_events(300);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_events(300);
  restart_node(kFilter0, StopMode::kKill);
  wait_for_events(300);
  const RunHistory& run = finish_test();
  EXPECT_GT(run.conditions.size(), run.luminosity_block_count);
}

TEST_P(TriggerTypeRace, LimitLargeTypeByReadoutThatHearsNoRelease) {
  start_typed_cluster(GetParam() % 2 == 0);
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kManager && message.receiver == kReadout0;
  };
  const size_t initial_count = count_triggers(kCalibrationType);
  const EventNumber first_event = get_seen_end();
  simulator.run_for(800ms);
  EXPECT_GT(get_seen_end(), first_event + 500);
  const size_t count = count_triggers(kCalibrationType) - initial_count;
  simulator.require(count <= kMaxCalibrationsInFlight, "excess credit: {} large events", count);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(TriggerTypeRace, RecordDeadTimeOfTypeAtItsLimitAcrossRestart) {
  start_typed_cluster(GetParam() % 2 == 0);
  const auto get_dead_time = [&] {
    const auto dead_times = get_records<TriggerProgress>().back().corrections.type_dead_times;
    EXPECT_TRUE(dead_times.empty() || dead_times.back().type == kCalibrationType);
    return dead_times.empty() ? 0ns : dead_times.back().duration;
  };
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kManager && message.receiver == kReadout0;
  };
  simulator.run_for(350ms);
  const Duration initial_time = get_dead_time();
  simulator.run_for(400ms);
  const Duration dead_time = get_dead_time();
  EXPECT_NEAR(to_seconds(dead_time - initial_time), 0.4, 0.03);
  cluster->get_network().should_delay = nullptr;
  restart_node(kTriggerId, GetParam() < 3 ? StopMode::kKill : StopMode::kEmptyDisk);
  wait_for_events(300);
  EXPECT_GE(get_dead_time(), dead_time);
  finish_test();
}

TEST_P(TriggerTypeRace, SplitDeadTimeOfTypeAmongBlocksOfOutage) {
  start_cluster({"cluster.readouts=3", "trigger.rate=1kHz", "trigger.luminosity_block=200ms",
                 "readout.buffer_size=200kB"},
                {.has_trigger_types = true}, HardwareSettings{});
  stop_run();
  get_hardware().types = {std::vector<TypeFraction>{{kCalibrationType, 1}}, 0};
  start_run(*cluster);
  simulator.run_for(1s);
  if (GetParam() % 2 == 0) cluster->get_process(kTriggerId).pause();
  if (GetParam() % 2 == 1) get_hardware().loss_probability = 1;
  simulator.run_for(900ms);
  if (GetParam() % 2 == 0) cluster->get_process(kTriggerId).resume();
  get_hardware().loss_probability = 0;
  simulator.run_for(1s);
  stop_run();
  Duration total{};
  for (const TriggerProgress& progress : get_records<TriggerProgress>()) {
    if (progress.run != 2 || !progress.ends_luminosity_block) continue;
    const Duration previous_total = total;
    for (const TypeDeadTime& dead_time : progress.corrections.type_dead_times)
      total = dead_time.duration;
    EXPECT_GE(total, previous_total);
    EXPECT_LE(total - previous_total, get_live_time(progress.interval))
        << "luminosity_block=" << progress.interval.luminosity_block;
  }
  EXPECT_GT(total, 800ms);
}

TEST_P(TriggerTypeRace, MeasureRateOfTypeThatOftenReachesItsLimit) {
  start_cluster({"cluster.readouts=3", "trigger.rate=200Hz", "readout.buffer_size=200kB"},
                {.has_trigger_types = true},
                HardwareSettings{.max_link_delay = 50us, .write_interval = 0ns});
  stop_run();
  get_hardware().types = {std::vector<TypeFraction>{{kCalibrationType, 1}}, 0};
  start_run(*cluster);
  for (int cycle = 0; cycle < 4; ++cycle) {
    simulator.run_for(10s);
    if (GetParam() % 3 == 1) cluster->get_process(kTriggerId).pause();
    if (GetParam() % 3 == 2) get_hardware().loss_probability = 1;
    simulator.run_for(3s);
    if (GetParam() % 3 == 1) cluster->get_process(kTriggerId).resume();
    get_hardware().loss_probability = 0;
    simulator.run_for(10s);
  }
  stop_run();
  Duration live_time =
      -get_records<TriggerProgress>().back().corrections.type_dead_times.at(0).duration;
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    if (block.run == 2) live_time += get_live_time(block.interval);
  }
  // Each trigger needs 5 ms. The statistical error is 0.33 ms for one cycle and 0.17 ms for four.
  // This hardware only answers polls, so the run clock dates each grant about 1 ms too early.
  const Duration mean_time = live_time / static_cast<int64_t>(count_triggers(kCalibrationType));
  EXPECT_GT(mean_time, 5100us);
  EXPECT_LT(mean_time, 6300us);
}

TEST_P(TriggerTypeRace, CompleteOtherTypesWhenPartialSourceDies) {
  start_typed_cluster(GetParam() % 2 == 0);
  cluster->stop_node(kCalibrationReadout, StopMode::kPowerLoss);
  wait_for("it is down", [&] { return cluster->get_run().excluded_sources != 0; });
  simulator.run_for(500ms);
  EXPECT_EQ(cluster->get_run().decided_below, get_seen_end());
  cluster->start_node(kCalibrationReadout);
  wait_for_events(300);
  EXPECT_LE(finish_test().incomplete_count, kMaxCalibrationsInFlight);
}

TEST_P(TriggerTypeRace, CompleteOtherTypesWhilePartialSourceIsMasked) {
  start_typed_cluster(GetParam() % 2 == 0, {.accept_fraction = 1});
  execute_command(*cluster, {Command::kMask, kCalibrationReadout});
  wait_for_events(1000);
  const RunHistory& run = finish_test();
  EXPECT_GT(run.incomplete_count, 0);
  EXPECT_LE(run.incomplete_count,
            std::ranges::count(run.events, kCalibrationType, &EventHistory::trigger_type));
}

TEST_P(TriggerTypeRace, RecoverTypesOfEventsBeforeMaskAfterDiskLoss) {
  start_typed_cluster(GetParam() % 2 == 0);
  const std::array filters{kFilter0, NodeId{Role::kFilter, 1}};
  for (const NodeId filter : filters) execute_command(*cluster, {Command::kDrain, filter});
  simulator.run_for(200ms);
  // Only the readouts of partial sources are sent the triggers of hardware.
  const std::array readouts{kReadout1, kCalibrationReadout};
  const EventNumber mask_event = get_seen_end();
  for (const NodeId readout : readouts) {
    Command command{Command::kMask, readout};
    command.from_event = mask_event;
    execute_command(*cluster, command);
  }
  simulator.run_for(300ms);
  ASSERT_LT(cluster->get_run().decided_below + 50, mask_event);
  for (const NodeId readout : readouts) cluster->get_process(readout).pause();
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  simulator.run_for(2s);
  for (const NodeId readout : readouts) cluster->get_process(readout).resume();
  for (const NodeId filter : filters) execute_command(*cluster, {Command::kUndrain, filter});
  wait_for_events(300);
  finish_test();
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing)
      ASSERT_GE(outcome.first_event + range.first_index, mask_event);
  }
}

TEST_P(TriggerTypeRace, TestSilentPartialSourceWithItsOwnType) {
  start_typed_cluster();
  get_hardware().faulty_sources = 1U << kCalibrationReadout.index;
  get_hardware().is_front_end_stalled = [](SourceId source) {
    return source == kCalibrationReadout.index;
  };
  wait_until(
      *cluster, "it is down", [&] { return cluster->get_run().excluded_sources != 0; }, 60s);
  simulator.run_for(4s);
  get_hardware().is_front_end_stalled = nullptr;
  wait_until(
      *cluster, "it is up",
      [&] { return cluster->get_checker().get_events().get_down_sources() == 0; }, 6s);
  wait_for_events(300);
  const size_t calibration_count = count_triggers(kCalibrationType);
  EXPECT_LE(finish_test().incomplete_count, calibration_count);
}

// readout:3 answers every type.
TEST_P(TriggerTypeRace, FireOneTestTriggerASecondIfAnotherSilentSourceAnswersItsType) {
  start_cluster({"cluster.readouts=4", "trigger.rate=1kHz", "readout.buffer_size=200kB"},
                {.has_trigger_types = true}, HardwareSettings{});
  constexpr uint64_t kSilentSources = 0b1100;
  get_hardware().faulty_sources = kSilentSources;
  const auto get_down_sources = [&] {
    return cluster->get_checker().get_events().get_down_sources();
  };
  get_hardware().is_front_end_stalled = [](SourceId source) { return source == 2; };
  wait_until(
      *cluster, "the partial source is down", [&] { return get_down_sources() != 0; }, 60s);
  get_hardware().is_front_end_stalled = [](SourceId source) { return source >= 2; };
  wait_until(
      *cluster, "both are down", [&] { return get_down_sources() == kSilentSources; }, 60s);
  simulator.run_for(500ms);
  const EventNumber first_event = get_hardware_run().get_next_event();
  simulator.run_for(5s);
  EXPECT_LE(get_hardware_run().get_next_event() - first_event, 6);
  get_hardware().is_front_end_stalled = nullptr;
  wait_until(
      *cluster, "both are up", [&] { return get_down_sources() == 0; }, 10s);
  finish_test();
}

TEST_P(TriggerTypeRace, ResyncPartialSourceThatMissesATrigger) {
  start_typed_cluster();
  const EventNumber missed_event = get_hardware_run().get_next_event() + 5;
  get_hardware().faulty_sources = 1U << kReadout1.index;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == kReadout1.index && event == missed_event;
  };
  wait_for_events(3000);
  ASSERT_EQ(get_hardware_run().reset_events.size(), 1);
  EXPECT_LT(to_seconds(Duration(get_hardware_run().dead_time_ns)), 0.2);
  EXPECT_LT(finish_test().incomplete_count, 50);
}

// This hardware gives no record twice, and without its type nothing shows which sources owe a
// fragment. The checkers require that the outcomes list only such sources.
TEST_P(TriggerTypeRace, DeclareEventsIncompleteWhoseRecordsOnlyTheTriggerNodeHad) {
  start_typed_cluster();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId;
  };
  simulator.run_for(50ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for_events(300);
  const RunHistory& run = finish_test();
  EXPECT_GT(run.incomplete_count, 0);
  EXPECT_LE(run.incomplete_count, std::ranges::count(run.events, true, &EventHistory::lacks_stamp));
}

TEST_P(TriggerTypeRace, TreatUnlistedTypeAsUnknown) {
  start_typed_cluster();
  std::optional<EventNumber> corrupt_event;
  get_faults().on_records = [&](std::span<talvik_trigger_record> records, size_t& count) {
    if (count == 0 || corrupt_event || records[0].type != kCalibrationType) return;
    corrupt_event = records[0].event;
    records[0].type ^= 0x100;
  };
  wait_for("the alarm", [&] { return !get_trigger_status().reading_error.empty(); });
  EXPECT_NE(get_trigger_status().reading_error.find("type=258"), std::string::npos);
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.events.at(corrupt_event.value()).selections.at(0).second.trigger_type,
            kUnknownTriggerType);
  EXPECT_EQ(run.incomplete_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, TriggerTypeRace, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace talvik::simulation
