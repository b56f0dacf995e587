// Front ends miss a trigger, and neither a record nor another source contradicts their stamps.
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

class SingleStampRace : public HardwareFixture {
 protected:
  /// Makes all front ends miss one of the next triggers, and returns its event.
  EventNumber miss_trigger() {
    const EventNumber missed_event = get_hardware_run().get_next_event() + 5;
    get_hardware().faulty_sources = UINT64_MAX;
    get_hardware().should_miss_trigger = [=](SourceId, EventNumber event) {
      return event == missed_event;
    };
    return missed_event;
  }

  EventNumber wait_for_reset() {
    const std::vector<EventNumber>& resets = get_hardware_run().reset_events;
    return wait_for("the counters are reset", [&] { return !resets.empty(); }) ? resets[0] : 0;
  }

  void expect_resync_without_records(int rate_hz) {
    start_hardware({"cluster.readouts=1", fmt::format("trigger.rate={}Hz", rate_hz),
                    "readout.buffer_size=1MB"},
                   {.record_capacity = 0});
    simulator.run_for(1s);
    EXPECT_TRUE(get_records<Resync>().empty());
    const EventNumber missed_event = miss_trigger();
    const EventNumber reset_event = wait_for_reset();
    EXPECT_LT(reset_event - missed_event, rate_hz / 2);
    EXPECT_EQ(cluster->get_run().counter_origin, reset_event);
    wait_for_events(rate_hz);
    finish_test();
    EXPECT_EQ(get_hardware_run().reset_events.size(), 1);
  }
};

TEST_P(SingleStampRace, SelectNoEventBeforeResetAfterLossOfTriggerDisk) {
  start_hardware({"cluster.readouts=1", "trigger.rate=500Hz", "trigger.luminosity_block=20s",
                  "manager.source_timeout=5s"});
  std::vector<NodeId> filters = cluster->get_nodes();
  std::erase_if(filters, [](NodeId node) { return node.role != Role::kFilter; });
  for (const NodeId filter : filters) cluster->stop_node(filter, StopMode::kKill);
  const EventNumber missed_event = miss_trigger();
  const EventNumber reset_event = wait_for_reset();
  simulator.run_for(300ms);
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  simulator.run_for(2s);
  for (const NodeId filter : filters) cluster->start_node(filter);
  const RunHistory& run = finish_test();
  EXPECT_TRUE(run.events.at(missed_event).lacks_stamp);
  for (const BlockOutcome& outcome : get_outcomes()) {
    if (outcome.first_event >= reset_event) {
      EXPECT_TRUE(outcome.missing.empty()) << "event=" << outcome.first_event;
    } else if (outcome.get_events().end > missed_event) {
      EXPECT_FALSE(outcome.missing.empty()) << "event=" << outcome.first_event;
    }
  }
}

TEST_P(SingleStampRace, ResyncOnlySourceWhoseLagIsWithinSkew) {
  expect_resync_without_records(10'000);
}

TEST_P(SingleStampRace, ResyncOnlySourceAtLowRate) { expect_resync_without_records(200); }

TEST_P(SingleStampRace, MarkEveryBlockAfterAllSourcesMissOneTrigger) {
  start_hardware({"cluster.readouts=2", "trigger.rate=20kHz", "readout.buffer_size=2MB",
                  "trigger.luminosity_block=200ms"},
                 {.record_capacity = 0});
  simulator.run_for(500ms);
  const EventNumber missed_event = miss_trigger();
  simulator.run_for(1s);
  size_t later_count = 0;
  for (const TriggerProgress& block : get_records<TriggerProgress>()) {
    if (!block.ends_luminosity_block) continue;
    const bool is_disputed = (block.uncertainty.flags & Uncertainty::kCountDisputed) != 0;
    EXPECT_EQ(is_disputed, block.interval.end_event > missed_event);
    later_count += is_disputed ? 1 : 0;
  }
  EXPECT_GE(later_count, 3);
}

INSTANTIATE_TEST_SUITE_P(Timing, SingleStampRace, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace talvik::simulation
