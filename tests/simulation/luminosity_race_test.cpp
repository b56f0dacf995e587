// The loss of the trigger's disk, and a stalled trigger, race with luminosity blocks and prescales.
#include "format/time_accounting.h"
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr Duration kBlockLength = 500ms;

/// Odd seeds use trigger hardware.
class LuminosityRace : public Race {
 protected:
  void start_farm(HardwareSettings hardware = {}) {
    start_cluster({"trigger.luminosity_block=500ms", "selection.slots=8",
                   "manager.source_timeout=20s", "readout.buffer_size=2MB"},
                  {.accept_fraction = 0.3},
                  GetParam() % 2 == 1 ? std::optional(hardware) : std::nullopt);
  }

  Duration get_elapsed_time() { return simulator.get_time() - cluster->get_run().start_time; }
  void run_until(Duration time) { simulator.run_for(time - get_elapsed_time()); }

  /// The last record of each luminosity block of run 1.
  std::vector<TriggerProgress> get_blocks() const {
    std::vector<TriggerProgress> blocks = get_records<TriggerProgress>();
    std::erase_if(blocks,
                  [](const auto& block) { return block.run != 1 || !block.ends_luminosity_block; });
    return blocks;
  }

  /// An undecided event keeps every block from being committed until the disk is replaced.
  void replace_disk_in_fourth_block(StopMode mode) {
    start_farm();
    const EventNumber held_event = get_seen_end() + 5;
    cluster->get_workload().should_hold = [&](uint16_t, EventNumber event) {
      return event == held_event;
    };
    cluster->submit_command({.kind = Command::kPrescale, .argument = "0=2"});
    run_until(700ms);
    cluster->get_disk(kTriggerId).save_backup();
    cluster->submit_command({.kind = Command::kPrescale, .argument = "0=0 1=3"});
    run_until(1900ms);
    ASSERT_TRUE(get_records<LuminosityBlock>().empty());
    restart_node(kTriggerId, mode);
    cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return false; };
    wait_for("the run goes on", [&] { return get_records<LuminosityBlock>().size() > 5; });
    finish_test();

    const std::vector<LuminosityBlock> blocks = get_records<LuminosityBlock>();
    for (const int index : {0, 1, 2, 3}) {
      const TriggerInterval& block = blocks.at(index).interval;
      EXPECT_EQ(block.end_time, (index + 1) * kBlockLength);
      EXPECT_GT(block.end_event, block.first_event);
      const Duration dead_time = sum_dead_times(block.dead_times);
      simulator.require(dead_time <= (index < 3 ? 5ms : 150ms),
                        "wrong dead time: block={} has {:.3f}s", index, to_seconds(dead_time));
    }
    EXPECT_EQ(get_records<PrescaleStart>().size(), 2);
  }
};

TEST_P(LuminosityRace, KeepLiveTimeAndBoundariesOnEmptyDisk) {
  replace_disk_in_fourth_block(StopMode::kEmptyDisk);
}

TEST_P(LuminosityRace, KeepLiveTimeAndBoundariesOnOldDisk) {
  replace_disk_in_fourth_block(StopMode::kOldDisk);
}

TEST_P(LuminosityRace, RecordEventsOfUnknownBlockAsUncertain) {
  start_farm({.record_capacity = 5});
  run_until(900ms);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(200ms);
  cluster->start_node(kTriggerId);
  wait_for("the run goes on", [&] { return get_blocks().size() > 3; });
  finish_test();
  for (const TriggerProgress& block : get_blocks()) {
    const uint32_t number = block.interval.luminosity_block;
    const bool has_lost_records =
        cluster->get_hardware() != nullptr && (number == 1 || number == 2);
    EXPECT_EQ(block.uncertainty.event_count > 10, has_lost_records) << number;
  }
}

TEST_P(LuminosityRace, CommitPrescalesBeforeTheirBlockWhileTriggerIsStalled) {
  start_farm();
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(GetParam() * 430ms);
  cluster->submit_command({.kind = Command::kPrescale, .argument = "0=2"});
  simulator.schedule(1s, [this] { cluster->get_process(kTriggerId).resume(); });
  ASSERT_TRUE(
      wait_for("the change is committed", [&] { return !get_records<PrescaleChange>().empty(); }));
  const Duration block_start = get_records<PrescaleChange>()[0].luminosity_block * kBlockLength;
  simulator.require(block_start > get_elapsed_time(),
                    "wrong boundary: the block of the change began at {:.1f}s",
                    to_seconds(block_start));
  EXPECT_LT(block_start, get_elapsed_time() + 2 * kBlockLength);
  wait_for("the change starts", [&] { return !get_records<PrescaleStart>().empty(); });
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, LuminosityRace, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace talvik::simulation
