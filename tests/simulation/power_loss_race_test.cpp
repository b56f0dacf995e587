// Seeded faults of the front ends and of the last records, just before the hardware loses power.
#include "base/random.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

enum class Fault : uint8_t { kJump, kLargeJump, kStepBack, kStale, kAbsent, kCoarse, kCount };

class PowerLossRace : public HardwareFixture {};

// The checksum becomes wrong, so that no event without a record accepts such fragments.
void apply_fault(Fault fault, uint64_t step, int64_t stale_stamp_ns, FragmentHeader& header) {
  if (fault == Fault::kJump) header.event += step;
  if (fault == Fault::kLargeJump) header.event += step << 20;
  if (fault == Fault::kStepBack) header.event -= step;
  if (fault == Fault::kStale) header.trigger_time_ns = stale_stamp_ns;
  if (fault == Fault::kAbsent) header.trigger_time_ns = 0;
  if (fault == Fault::kCoarse) header.trigger_time_ns -= header.trigger_time_ns % 1'000'000;
}

TEST_P(PowerLossRace, DecideRecordedTriggersAndMarkTheCount) {
  Random random(GetParam());
  const auto fault = static_cast<Fault>(GetParam() % static_cast<uint64_t>(Fault::kCount));
  const uint64_t step = 1 + random.draw_below(random.draw_below(2) == 0 ? 4 : 60);
  const bool has_healthy_source = random.draw_below(4) == 0;
  const uint64_t source_count = 1 + random.draw_below(3) + (has_healthy_source ? 1 : 0);
  start_hardware({fmt::format("cluster.readouts={}", source_count), "trigger.luminosity_block=20s",
                  "manager.source_timeout=3s"});
  const HardwareRun& hardware_run = get_hardware_run();
  const EventNumber end_event = hardware_run.get_next_event() + 100;
  const EventNumber recorded_end = end_event - random.draw_below(4);
  const EventNumber sent_end = end_event - random.draw_below(3);
  // A record shows each step of the counter. 8 faulty fragments would start a resync.
  const EventNumber faulty_event = std::min(recorded_end, sent_end) - 2 - random.draw_below(3);

  get_hardware().faulty_sources = UINT64_MAX;
  get_hardware().should_miss_trigger = [&](SourceId, EventNumber event) {
    if (event + 1 == end_event) get_hardware().credit_margin = 1'000'000;
    return event >= sent_end;
  };
  get_faults().on_fragments = [&](SourceId source, const talvik_fragment_batch& batch,
                                  size_t& count) {
    if (has_healthy_source && source == 0) return;
    for (FragmentHeader* header : std::span(batch.fragments, count)) {
      if (header->event >= faulty_event)
        apply_fault(fault, step, hardware_run.trigger_times_ns.at(faulty_event - 1), *header);
    }
  };
  get_faults().on_records = [&](std::span<talvik_trigger_record> records, size_t& count) {
    while (count > 0 && records[count - 1].event >= recorded_end) --count;
  };
  bool has_last_reading = false;
  get_faults().on_counters = [&](talvik_trigger_counters& counters, int& result) {
    if (result != TALVIK_OK || counters.next_event < recorded_end) return;
    counters.next_event = recorded_end;
    if (std::exchange(has_last_reading, true)) result = TALVIK_PENDING;
  };
  simulator.run_until(
      [&] { return has_last_reading && hardware_run.get_next_event() == end_event; }, 1s, 10us);
  ASSERT_EQ(hardware_run.get_next_event(), end_event);
  get_hardware().lose_power();
  if (random.draw_below(2) == 0) {
    simulator.run_for(2s);
    restart_node(kTriggerId, StopMode::kKill);
  }
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  // Only these faults, if all sources share them, can leave a further number with a later stamp.
  EXPECT_GE(cluster->get_run().decided_below, recorded_end);
  const bool may_agree = !has_healthy_source && (fault == Fault::kCoarse || fault == Fault::kJump ||
                                                 fault == Fault::kStepBack);
  EXPECT_LE(cluster->get_run().decided_below,
            may_agree ? std::max(recorded_end, sent_end) : recorded_end);
  EXPECT_TRUE(cluster->get_run().is_count_lower_bound);
  get_faults() = {};
  get_hardware().should_miss_trigger = nullptr;
}

INSTANTIATE_TEST_SUITE_P(Seed, PowerLossRace, testing::Range<uint64_t>(0, 300));

class CommonLagRace : public HardwareFixture {};

// All front ends miss the first trigger without a record, so the next fragments have its number.
// No node can tell that from one trigger less, so the block must be marked.
TEST_P(CommonLagRace, MarkBlockWhoseEventsHaveFragmentsOfNextTrigger) {
  start_hardware({"trigger.luminosity_block=20s", "manager.source_timeout=3s"});
  const EventNumber recorded_end = get_hardware_run().get_next_event() + 100;
  const EventNumber end_event = recorded_end + 4;
  get_hardware().faulty_sources = UINT64_MAX;
  get_hardware().should_miss_trigger = [=, this](SourceId, EventNumber event) {
    if (event + 1 == end_event) get_hardware().credit_margin = 1'000'000;
    return event == recorded_end;
  };
  get_faults().on_records = [=](std::span<talvik_trigger_record> records, size_t& count) {
    while (count > 0 && records[count - 1].event >= recorded_end) --count;
  };
  get_faults().on_counters = [=](const talvik_trigger_counters& counters, int& result) {
    if (result == TALVIK_OK && counters.next_event > recorded_end) result = TALVIK_PENDING;
  };
  wait_for("all triggers fire", [&] { return get_hardware_run().get_next_event() == end_event; });
  ASSERT_EQ(simulator.get_failure(), "");
  get_hardware().lose_power();
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, end_event - 1);
  EXPECT_TRUE(cluster->get_run().is_count_lower_bound);
}

INSTANTIATE_TEST_SUITE_P(Seed, CommonLagRace, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace talvik::simulation
