// A source fails while a mask or an unmask of it is scheduled for a later event.
#include <random>

#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

constexpr EventNumber kDistantEvent = 1'000'000;
constexpr const char* kOptionalSources = "fragments.required=false";

class MaskScheduleRace : public HardwareFixture {
 protected:
  EventNumber get_next_event() { return get_hardware_run().get_next_event(); }
  bool is_masked(EventNumber event) {
    return cluster->get_checker().get_events().is_masked(kReadout1.index, event);
  }
  void execute(Command::Kind kind, std::optional<EventNumber> from_event = {}) {
    Command command{kind, kReadout1};
    command.from_event = from_event;
    execute_command(*cluster, command);
  }
  void kill_and_wait_for_hold() {
    cluster->stop_node(kReadout1, StopMode::kLostBuffer);
    wait_for("the trigger is held", [&] { return get_status().readouts.at(1).holds_trigger; });
  }
  void wait_for_triggers(uint64_t count) {
    const EventNumber end_event = get_next_event() + count;
    wait_for("triggers fire", [&] { return get_next_event() >= end_event; });
  }
};

TEST_P(MaskScheduleRace, ResyncSourceBeforeItsMaskBegins) {
  start_hardware();
  execute(Command::kMask, kDistantEvent);
  get_hardware().faulty_sources = 1U << 1;
  get_hardware().should_miss_trigger = [missed = get_next_event() + 5](SourceId source,
                                                                       EventNumber event) {
    return source == 1 && event == missed;
  };
  simulator.run_for(1s);
  EXPECT_EQ(get_hardware_run().reset_events.size(), 1);
  get_hardware().should_miss_trigger = nullptr;
  EXPECT_LT(finish_test().incomplete_count, 600);  // 0.3 s of triggers.
}

TEST_P(MaskScheduleRace, MaskFailedSourceBeforeItsScheduledMask) {
  start_hardware();
  execute(Command::kMask, kDistantEvent);
  if (GetParam() % 2 == 1) {
    execute(Command::kUnmask);
    EXPECT_FALSE(is_masked(kDistantEvent));
  }
  kill_and_wait_for_hold();
  execute(Command::kMask);
  wait_for_triggers(200);
  cluster->start_node(kReadout1);
  finish_test();
}

TEST_P(MaskScheduleRace, KeepScheduledMaskThroughAutomaticMask) {
  start_hardware({kOptionalSources, "trigger.rate=500Hz"});
  const bool has_end = GetParam() % 2 == 1;
  execute(Command::kMask, kDistantEvent);
  if (has_end) execute(Command::kUnmask, 2 * kDistantEvent);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for("the source is masked", [&] { return is_masked(get_next_event()); });
  wait_for_triggers(200);
  restart_node(cluster->get_leader(), StopMode::kKill);
  cluster->start_node(kReadout1);
  wait_for("the source is unmasked", [&] { return !is_masked(kDistantEvent - 1); });
  EXPECT_TRUE(is_masked(kDistantEvent));
  stop_run();
  EXPECT_EQ(is_masked(2 * kDistantEvent), !has_end);
  finish_test();
}

TEST_P(MaskScheduleRace, KeepMaskAutomaticThroughChangesOfSchedule) {
  start_hardware({kOptionalSources, "trigger.rate=500Hz"});
  const bool has_end = GetParam() % 2 == 1;
  // The second command then schedules, postpones or advances the mask.
  if (GetParam() % 3 > 0) execute(Command::kMask, kDistantEvent - 3 + 2 * (GetParam() % 3));
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for("the source is masked", [&] { return is_masked(get_next_event()); });
  execute(Command::kMask, kDistantEvent);
  if (has_end) execute(Command::kUnmask, 2 * kDistantEvent);
  wait_for_triggers(200);
  EXPECT_TRUE(get_status().readouts.at(1).is_masked_automatically);
  restart_node(cluster->get_leader(), StopMode::kKill);
  cluster->start_node(kReadout1);
  wait_for("the source is unmasked", [&] { return !is_masked(kDistantEvent - 1); });
  EXPECT_TRUE(is_masked(kDistantEvent));
  stop_run();
  EXPECT_EQ(is_masked(2 * kDistantEvent), !has_end);
  finish_test();
}

TEST_P(MaskScheduleRace, EndNoMaskOnceThatOfOperatorHasBegun) {
  start_hardware({kOptionalSources, "trigger.rate=500Hz"});
  const EventNumber first_event = get_next_event() + 500;
  execute(Command::kMask, first_event);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for("the mask begins", [&] { return get_next_event() > first_event; });
  cluster->start_node(kReadout1);
  simulator.run_for(4s);
  EXPECT_TRUE(is_masked(get_next_event()));
  EXPECT_FALSE(get_status().readouts.at(1).is_masked_automatically);
  finish_test();
}

TEST_P(MaskScheduleRace, CountMaskWithDistantEndTowardMaxMasked) {
  start_hardware({kOptionalSources, "trigger.rate=500Hz"});
  execute(Command::kMask);
  execute(Command::kUnmask, kDistantEvent);
  cluster->stop_node(kReadout0, StopMode::kLostBuffer);
  wait_for("the trigger is held", [&] { return get_status().readouts.at(0).holds_trigger; });
  cluster->start_node(kReadout0);
  wait_for_triggers(200);
  finish_test();
}

TEST_P(MaskScheduleRace, EndAutomaticMaskOnceOperatorHasMaskedAllOtherSources) {
  start_hardware({kOptionalSources, "cluster.readouts=2"});
  Command command{Command::kMask, kReadout0};
  command.from_event = get_next_event() + 1000;
  execute_command(*cluster, command);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for("the mask begins", [&] { return get_next_event() >= command.from_event; });
  simulator.run_for(500ms);
  EXPECT_TRUE(get_status().readouts.at(1).holds_trigger);
  cluster->start_node(kReadout1);
  wait_for_triggers(200);
  finish_test();
}

// The seeds spread the first event of the mask from before to after the second command.
TEST_P(MaskScheduleRace, PostponeOrCancelMaskWithoutLoss) {
  start_hardware();
  execute(Command::kMask, get_next_event() + 10 + 12 * GetParam());
  execute(Command::kMask, kDistantEvent);
  if (GetParam() == 9) {
    EXPECT_FALSE(is_masked(kDistantEvent - 1));
  }
  EXPECT_TRUE(is_masked(kDistantEvent));
  execute(Command::kUnmask);
  wait_for_events(500);
  EXPECT_FALSE(is_masked(kDistantEvent));
  finish_test();
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing)
      EXPECT_EQ(range.reason, MissingReason::kMasked);
  }
}

TEST_P(MaskScheduleRace, AdvanceOrCancelScheduledUnmask) {
  start_hardware();
  execute(Command::kMask);
  execute(Command::kUnmask, kDistantEvent);
  const bool is_cancelled = GetParam() % 2 == 1;
  execute(is_cancelled ? Command::kMask : Command::kUnmask);
  wait_for_triggers(200);
  EXPECT_EQ(is_masked(get_next_event()), is_cancelled);
  EXPECT_EQ(is_masked(kDistantEvent), is_cancelled);
  finish_test();
}

TEST_P(MaskScheduleRace, EndEachScheduledMaskSoonAfterItsEvent) {
  start_hardware();
  const EventNumber first_event = get_next_event() + 1000;
  for (const EventNumber event : {first_event, first_event + 2000}) {
    execute(Command::kMask, event);
    execute(Command::kUnmask, event + 1000);
  }
  if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for("both masks are over", [&] { return get_next_event() > first_event + 3600; });
  for (const EventNumber event : {first_event, first_event + 2000}) {
    EXPECT_FALSE(is_masked(event - 1));
    EXPECT_TRUE(is_masked(event));
    EXPECT_TRUE(is_masked(event + 999));
    EXPECT_FALSE(is_masked(event + 1600));
  }
  finish_test();
}

// The readout, the manager and the trigger fail at random times within and between three masks.
TEST_P(MaskScheduleRace, KeepSeveralMasksThroughAutomaticMasksAndFailovers) {
  const std::vector<std::string> settings{kOptionalSources, "trigger.rate=500Hz",
                                          "manager.source_timeout=500ms"};
  GetParam() % 2 == 0 ? start_hardware(settings) : start_cluster(settings);
  std::mt19937_64 random(GetParam());
  std::vector<EventInterval> masks;
  for (EventNumber event = get_seen_end() + 300; masks.size() < 3; event = masks.back().end) {
    const EventNumber first_event = event + 1 + random() % 1000;
    masks.push_back({first_event, first_event + 1 + random() % 1000});
    execute(Command::kMask, masks.back().first);
    execute(Command::kUnmask, masks.back().end);
  }
  std::vector<bool> decided_masks;
  while (cluster->get_run().decided_below < masks.back().end && simulator.get_failure().empty()) {
    const bool kills_readout = random() % 2 == 0;
    if (kills_readout) cluster->stop_node(kReadout1, StopMode::kLostBuffer);
    simulator.run_for(random() % 1500 * 1ms);
    if (random() % 2 == 0) restart_node(cluster->get_leader(), StopMode::kKill);
    if (random() % 3 == 0) restart_node(kTriggerId, StopMode::kKill);
    simulator.run_for(random() % 1000 * 1ms);
    if (kills_readout) cluster->start_node(kReadout1);
    wait_for_events(20);
    while (decided_masks.size() < cluster->get_run().decided_below)
      decided_masks.push_back(is_masked(decided_masks.size()));
  }
  wait_until(
      *cluster, "every mask has ended", [&] { return !is_masked(kDistantEvent); }, 120s);
  for (const auto [first, end] : masks) {
    for (EventNumber event = first; event < end; ++event) ASSERT_TRUE(is_masked(event)) << event;
  }
  for (EventNumber event = 0; event < decided_masks.size(); ++event)
    ASSERT_EQ(is_masked(event), decided_masks[event]) << event;
  finish_test();
}

// The run stops around the scheduled unmask, and the trigger or every node restarts.
TEST_P(MaskScheduleRace, DropMaskWithScheduledEndAtStop) {
  GetParam() % 2 == 0 ? start_hardware() : start_cluster({"trigger.rate=2kHz"});
  std::mt19937_64 random(GetParam());
  execute(Command::kMask);
  execute(Command::kUnmask, get_seen_end() + 400 + random() % 800);
  simulator.run_for(random() % 300 * 1ms);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(random() % 50 * 1ms);
  if (GetParam() % 3 == 1) restart_node(kTriggerId, StopMode::kKill);
  if (GetParam() % 3 == 2) restart_cluster(StopMode::kPowerLoss);
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  const size_t outcome_count = get_outcomes().size();
  start_run(*cluster);
  wait_for_events(500);
  const std::vector<BlockOutcome> outcomes = get_outcomes();
  for (const BlockOutcome& outcome : std::span(outcomes).subspan(outcome_count))
    ASSERT_TRUE(outcome.missing.empty()) << outcome.first_event;
  finish_test();
}

TEST_P(MaskScheduleRace, UnmaskNoEventThatHasFired) {
  start_hardware();
  for (const uint16_t filter : {0, 1})
    execute_command(*cluster, {Command::kDrain, {Role::kFilter, filter}});
  execute(Command::kMask);
  wait_for_triggers(200);
  const EventNumber fired_event = get_next_event() - 1;
  execute(Command::kUnmask, fired_event);
  EXPECT_TRUE(is_masked(fired_event));
  for (const uint16_t filter : {0, 1})
    execute_command(*cluster, {Command::kUndrain, {Role::kFilter, filter}});
  finish_test();
}

TEST_P(MaskScheduleRace, ReportMasksOfNextRunBetweenRuns) {
  start_hardware();
  const bool is_inherited = GetParam() % 2 == 1;
  if (!is_inherited) execute(Command::kMask);
  execute(is_inherited ? Command::kMask : Command::kUnmask, kDistantEvent);
  stop_run();
  EXPECT_EQ(get_status().readouts.at(1).masked, is_inherited);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, MaskScheduleRace, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace talvik::simulation
