// A luminosity block is marked if any witness contradicts it, or if it has lost times.
#include <gmock/gmock.h>

#include "format/time_accounting.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

using testing::HasSubstr;

class BlockWitnessRace : public HardwareFixture {
 protected:
  /// Returns the last progress of each closed luminosity block.
  std::vector<TriggerProgress> get_closed_blocks() const {
    std::vector<TriggerProgress> blocks;
    for (const TriggerProgress& block : get_records<TriggerProgress>()) {
      if (!block.ends_luminosity_block) continue;
      blocks.resize(std::max<size_t>(blocks.size(), block.interval.luminosity_block + 1));
      blocks[block.interval.luminosity_block] = block;
    }
    return blocks;
  }

  /// The counter and the records stand still from the next trigger on, which has fired on return.
  Duration freeze_counter_and_records() {
    const EventNumber frozen_count = get_hardware_run().get_next_event();
    get_hardware().frozen_count = frozen_count;
    get_faults().on_counters = [=](talvik_trigger_counters& counters, int& /*result*/) {
      counters.next_event = std::min(counters.next_event, frozen_count);
    };
    get_faults().on_records = [=](std::span<talvik_trigger_record> records, size_t& count) {
      while (count > 0 && records[count - 1].event >= frozen_count) --count;
    };
    simulator.run_until([&] { return get_hardware_run().get_next_event() > frozen_count; }, 1s,
                        20us);
    return Duration(get_hardware_run().trigger_times_ns.at(frozen_count));
  }

  void wait_for_trigger_at(Duration run_time) {
    simulator.run_until(
        [&] { return Duration(get_hardware_run().trigger_times_ns.back()) > run_time; }, 5s, 100us);
  }

  void expect_marked_run_with_all_outcomes(Duration freeze_time) {
    stop_run();
    get_faults() = {};
    const RunHistory& run = finish_test();
    EXPECT_TRUE(run.is_count_lower_bound);
    EXPECT_EQ(run.decided_below, get_hardware_run().get_next_event());
    for (const TriggerProgress& block : get_closed_blocks()) {
      EXPECT_EQ((block.uncertainty.flags & Uncertainty::kCountDisputed) != 0,
                block.interval.end_time > freeze_time)
          << block.interval.luminosity_block;
    }
  }
};

TEST_P(BlockWitnessRace, HoldTriggerIfCounterAndRecordsFreezeJustBeforeEndOfBlock) {
  start_hardware({"trigger.luminosity_block=1s"});
  wait_for_trigger_at(1990ms - 50ms * GetParam());
  const Duration freeze_time = freeze_counter_and_records();
  simulator.run_for(3s);
  EXPECT_THAT(get_trigger_status().device_error, HasSubstr("trigger counter stands still"));
  EXPECT_LT(Duration(get_hardware_run().trigger_times_ns.back()), freeze_time + 500ms);
  expect_marked_run_with_all_outcomes(freeze_time);
}

TEST_P(BlockWitnessRace, MarkCountIfCounterAndRecordsFreezeJustBeforeStop) {
  start_hardware({"trigger.luminosity_block=1s"});
  wait_for_trigger_at(1500ms);
  expect_marked_run_with_all_outcomes(freeze_counter_and_records());
}

TEST_P(BlockWitnessRace, HoldNoTriggerForOneSpuriousTriggerOfEveryFrontEnd) {
  const SourceId source_count = 1 + GetParam() % 2;
  start_hardware(
      {fmt::format("cluster.readouts={}", source_count), "trigger.luminosity_block=20s"});
  get_hardware().faulty_sources = UINT64_MAX;
  get_hardware().set_credit_margin(1'000'000);
  simulator.run_for(100ms);
  const int64_t stamp_ns = get_hardware_run().trigger_times_ns.back() + Duration(20ms).count();
  for (SourceId source = 0; source < source_count; ++source) {
    Bytes fragment(get_fragment_size(cluster->get_workload().max_payload_size));
    cluster->get_workload().write_fragment(source,
                                           {get_hardware_run().get_next_event(), stamp_ns, 1},
                                           reinterpret_cast<FragmentHeader*>(fragment.data()));
    get_hardware().injected_fragments.push_back(fragment);
  }
  simulator.run_for(600ms);
  EXPECT_EQ(get_trigger_status().device_error, "");
}

TEST_P(BlockWitnessRace, InventNoEventForTheFragmentsOfASoleWitness) {
  start_hardware({"cluster.readouts=1", "trigger.luminosity_block=1s"});
  freeze_counter_and_records();
  simulator.run_for(100ms);
  stop_run();
  EXPECT_TRUE(cluster->get_run().is_count_lower_bound);
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware().frozen_count);
}

TEST_P(BlockWitnessRace, MarkNoBlockOfHealthyHardwareAtLowRate) {
  start_hardware({"trigger.luminosity_block=1s", "trigger.rate=5Hz"});
  simulator.run_for(5s);
  stop_run();
  finish_test();
  for (const TriggerProgress& block : get_closed_blocks())
    EXPECT_EQ(block.uncertainty, Uncertainty{}) << block.interval.luminosity_block;
}

TEST_P(BlockWitnessRace, BoundTheDeadTimeOfAFrozenCounter) {
  start_hardware({"trigger.luminosity_block=1s"});
  get_faults().on_counters = [frozen_ns = get_hardware_run().dead_time_ns](
                                 talvik_trigger_counters& counters, int& /*result*/) {
    counters.dead_time_ns = std::min(counters.dead_time_ns, frozen_ns);
  };
  wait_for_trigger_at(1200ms);
  get_hardware().set_credit_margin(1'000'000);
  simulator.run_for(300ms);
  get_hardware().set_credit_margin(0);
  simulator.run_for(2s);
  EXPECT_THAT(get_trigger_status().reading_error, HasSubstr("stands still"));
  const std::vector<TriggerProgress> blocks = get_closed_blocks();
  EXPECT_EQ(blocks.at(0).uncertainty.live_time, 0ns);
  EXPECT_NEAR(to_seconds(blocks.at(1).uncertainty.live_time), 0.315, 0.015);
  EXPECT_EQ(blocks.at(2).uncertainty.live_time, 0ns);
}

TEST_P(BlockWitnessRace, LoseOnlyTheRecordsThatAreCorruptInARow) {
  start_hardware();
  const EventNumber first_event = get_hardware_run().get_next_event() + 100;
  const uint64_t corrupt_count = 2 + GetParam();
  get_faults().on_records = [=](std::span<talvik_trigger_record> records, size_t& count) {
    for (talvik_trigger_record& record : records.first(count)) {
      if (record.event - first_event >= corrupt_count) continue;
      record.event ^= uint64_t{1} << 45;
      record.time_ns ^= int64_t{1} << 45;
    }
  };
  simulator.run_for(2s);
  stop_run();
  get_faults() = {};
  finish_test();
  uint64_t lost_count = 0;
  for (const TriggerRestart& loss : get_records<TriggerRestart>())
    lost_count += loss.known_end - loss.recorded_end;
  EXPECT_EQ(lost_count, corrupt_count);
}

TEST_P(BlockWitnessRace, MarkExactlyTheBlocksWhoseTimesAreLostWithTheDisk) {
  start_hardware({"trigger.luminosity_block=1s", "readout.buffer_size=2MB"});
  wait_for_trigger_at(1500ms);
  // With an odd seed, block 1 ends but waits for its outcomes.
  const bool has_backlog = GetParam() % 2 == 1;
  cluster->get_network().should_delay = [=](const Message& message) {
    return has_backlog && message.sender.role == Role::kFilter;
  };
  wait_for_trigger_at(2500ms);
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  simulator.run_for(1s);
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(1s);
  stop_run();
  finish_test();
  for (const TriggerProgress& block : get_closed_blocks()) {
    const uint32_t index = block.interval.luminosity_block;
    EXPECT_EQ(block.uncertainty.flags,
              index == 2 || (index == 1 && has_backlog) ? Uncertainty::kTimesLost : 0)
        << index;
  }
}

TEST_P(BlockWitnessRace, StopRunAfterRestartAlthoughHardwareCountsTimeAfterStop) {
  start_hardware();
  get_faults().on_counters = [](talvik_trigger_counters& counters, int& /*result*/) {
    const int64_t stopped_ns = counters.clock_ns - counters.time_ns;
    if (stopped_ns < Duration(1ms).count()) return;
    counters.time_ns += stopped_ns;
    counters.dead_time_ns += stopped_ns;
  };
  // The backlog keeps the run draining.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kFilter;
  };
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kStop});
  wait_for("the record ends", [&] { return get_trigger_status().finished; });
  const size_t block_count = get_trigger_status().luminosity_block_count;
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(3s);
  EXPECT_TRUE(get_trigger_status().finished);
  EXPECT_EQ(get_trigger_status().luminosity_block_count, block_count);
}

TEST_P(BlockWitnessRace, CountNoVetoOfPausedTimeAsOfferedAfterShortDelayOfPause) {
  start_hardware({"trigger.luminosity_block=20s"});
  get_hardware().set_credit_margin(1'000'000);
  for (int pause = 0; pause < 5; ++pause) {
    simulator.run_for(200ms);
    cluster->get_network().should_delay = [](const Message& message) {
      return message.receiver == kTriggerId && message.sender.role == Role::kManager;
    };
    execute_command(*cluster, {Command::kPause});
    simulator.run_for(150ms);
    cluster->get_network().should_delay = nullptr;
    simulator.run_for(400ms);
    execute_command(*cluster, {Command::kResume});
  }
  stop_run();
  const TriggerProgress block = get_closed_blocks().at(0);
  const double expected_count = 2000 * to_seconds(sum_dead_times(block.interval.dead_times));
  EXPECT_NEAR(static_cast<double>(block.interval.vetoed_count), expected_count,
              0.15 * expected_count);
}

INSTANTIATE_TEST_SUITE_P(Timing, BlockWitnessRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
