// A readout's own samples show that its source has lost count, has failed, or works again.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

class SourceSampleRace : public HardwareFixture {
 protected:
  EventNumber get_next_event() { return get_hardware_run().get_next_event(); }
  size_t count_resets() { return get_hardware_run().reset_events.size(); }
  size_t count_notices(std::string_view code) const {
    return std::ranges::count(get_records<Notice>(), code, &Notice::code);
  }

  /// Makes readout:1 miss the `count` triggers after the next five, and returns the first.
  EventNumber miss_triggers(uint64_t count = 1) {
    const EventNumber first_event = get_next_event() + 5;
    get_hardware().faulty_sources |= 1U << 1;
    get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
      return source == 1 && event - first_event < count;
    };
    return first_event;
  }

  /// Makes readout:1 lose the fragments for which `is_lost` is true.
  void lose_fragments(std::function<bool(EventNumber)> is_lost) {
    get_hardware().faulty_sources |= 1U << 1;
    get_faults().on_fragments = [=, this](SourceId source, const auto& batch, size_t& count) {
      if (source != 1) return;
      count = std::remove_if(batch.fragments, batch.fragments + count,
                             [&](FragmentHeader* fragment) { return is_lost(fragment->event); }) -
              batch.fragments;
      cluster->get_checker().get_recovery().observe_source(
          source, {.duration = 100ms, .is_unreachable = true});
    };
  }
  void lose_all_fragments() {
    lose_fragments([](EventNumber) { return true; });
  }

  void finish_without_faults() {
    get_hardware().should_miss_trigger = nullptr;
    get_faults().on_fragments = nullptr;
    finish_test();
  }
};

TEST_P(SourceSampleRace, ResyncBeforeAnyOutcomeShowsMissedTrigger) {
  start_hardware({"readout.buffer_size=4MB", "manager.source_timeout=5s"});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == MessageType::kAssignment;
  };
  simulator.run_for(500ms + static_cast<int>(GetParam()) * 11ms);
  const EventNumber missed_event = miss_triggers();
  simulator.run_for(500ms);
  ASSERT_EQ(count_resets(), 1);
  EXPECT_LT(get_hardware_run().reset_events[0] - missed_event, 600);  // 0.3 s of triggers.
  finish_without_faults();
}

TEST_P(SourceSampleRace, ResyncSourceWithCreditForFewEvents) {
  // Either the buffer or the front end holds only a few fragments.
  const bool has_small_buffer = GetParam() >= 4;
  const size_t fragment_size = get_fragment_size(Workload{}.get_largest_payload_size());
  start_hardware({"manager.source_timeout=5s", "trigger.rate=500Hz",
                  fmt::format("readout.buffer_size={}B",
                              (has_small_buffer ? GetParam() : 2000) * fragment_size)},
                 {.max_unread_fragments = has_small_buffer ? UINT64_MAX : 2 + GetParam() / 2});
  miss_triggers(1 + GetParam() % 2);
  simulator.run_for(GetParam() == 1 ? 7s : 2s);  // With seed 1, it misses its whole credit.
  EXPECT_EQ(count_resets(), 1);
  finish_without_faults();
}

TEST_P(SourceSampleRace, AwaitNoLastFragmentOfDesynchronizedSource) {
  start_hardware({"manager.source_timeout=5s", "manager.auto_resync=false"});
  miss_triggers();
  wait_for("the readout reports the wrong count", [&] {
    return get_status().readouts.at(1).status.sample_result == SampleResult::kInvalid;
  });
  get_hardware().should_miss_trigger = [](SourceId source, EventNumber) { return source == 1; };
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kResync});
  simulator.run_for(500ms);
  EXPECT_EQ(count_resets(), 1);
  finish_without_faults();
}

TEST_P(SourceSampleRace, KeepHoldOfSilentSourceUntilValidFragment) {
  start_hardware();
  lose_all_fragments();
  wait_for("the trigger is held", [&] { return count_notices("trigger_held") > 0; });
  if (GetParam() % 2 == 0) {
    restart_node(kReadout1, StopMode::kLostBuffer);
  } else {
    execute_command(*cluster, {Command::kResync});
  }
  if (GetParam() % 4 < 2) restart_node(cluster->get_leader(), StopMode::kKill);
  const EventNumber held_event = get_next_event();
  simulator.run_for(3s);
  EXPECT_LE(get_next_event() - held_event, 3);
  EXPECT_EQ(count_notices("trigger_released"), 0);
  get_faults().on_fragments = nullptr;
  simulator.run_for(1500ms);
  EXPECT_EQ(count_notices("trigger_released"), 1);
  finish_without_faults();
}

TEST_P(SourceSampleRace, DeclareSourceDownThatFailsSoonAfterGap) {
  start_hardware({"manager.source_timeout=5s"});
  if (GetParam() % 2 == 0) {
    restart_node(kReadout1, StopMode::kLostBuffer);
  } else {
    execute_command(*cluster, {Command::kMask, kReadout1});
    simulator.run_for(300ms);
    execute_command(*cluster, {Command::kUnmask, kReadout1});
  }
  simulator.run_for(500ms);
  lose_all_fragments();
  simulator.run_for(6s);
  EXPECT_EQ(count_notices("trigger_held"), 1);
  finish_without_faults();
}

// Expected failure: the events before a restarted readout's first manager status count as a gap.
TEST_P(SourceSampleRace, DeclareSourceDownAfterOneTimeoutIfItIsDeadFromARestartOn) {
  start_hardware({"manager.source_timeout=5s", "readout.buffer_size=20kB"});
  const auto change_manager_links = [&](auto method) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kManager) (cluster->get_network().*method)(node, kReadout1);
    }
  };
  change_manager_links(&Network::block_link);
  restart_node(kReadout1, StopMode::kLostBuffer);
  lose_all_fragments();
  simulator.run_for(300ms);
  change_manager_links(&Network::unblock_link);
  const Duration start_time = simulator.get_time();
  wait_until(
      *cluster, "the trigger is held", [&] { return count_notices("trigger_held") > 0; }, 20s);
  const Duration detection_time = simulator.get_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(detection_time, 7s), "detection_time");
  finish_without_faults();
}

// While it is masked, the front end keeps only 6 fragments of every 1,000.
TEST_P(SourceSampleRace, UnmaskSourceThatOverflowsWithoutCredit) {
  start_hardware({"fragments.required=false"});
  lose_all_fragments();
  wait_for("the source is masked", [&] { return count_notices("source_masked") > 0; });
  lose_fragments([this](EventNumber event) {
    return event % 1000 >= 6 && count_notices("source_unmasked") == 0;
  });
  simulator.run_for(7s);
  EXPECT_EQ(count_notices("source_unmasked"), 1);
  finish_without_faults();
}

TEST_P(SourceSampleRace, CountNoFurtherFailureForUnmaskOfSourceThatIsDown) {
  start_hardware({"fragments.required=false"});
  if (GetParam() % 2 == 1) {  // Its first failure then follows an unmask.
    execute_command(*cluster, {Command::kMask, kReadout1});
    execute_command(*cluster, {Command::kUnmask, kReadout1});
  }
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  for (size_t count = 1; count <= 3; ++count) {
    if (count > 1) execute_command(*cluster, {Command::kUnmask, kReadout1});
    wait_for("the source is masked", [&] { return count_notices("source_masked") == count; });
  }
  cluster->start_node(kReadout1);
  simulator.run_for(3s);
  EXPECT_EQ(count_notices("source_unmasked"), 1);
  finish_test();
}

TEST_P(SourceSampleRace, FireNoTriggerForReadoutThatFailedWhileTriggerNodeStalled) {
  start_cluster({"trigger.rate=500Hz", "readout.buffer_size=4MB", "manager.source_timeout=5s"});
  cluster->get_process(kTriggerId).pause();
  if (GetParam() % 2 == 1) simulator.run_for(200ms);  // Its heartbeats wait for the trigger node.
  cluster->get_process(kReadout1).pause();
  const auto failure_count =
      static_cast<uint64_t>(500 * to_seconds(simulator.get_time() - cluster->get_run().start_time));
  simulator.run_for(static_cast<int>(GetParam() + 1) * 200ms);
  cluster->get_process(kTriggerId).resume();
  simulator.run_for(1500ms);
  EXPECT_LT(get_status().triggered, failure_count + 450);  // 0.7 s, the lookahead and a margin.
  cluster->get_process(kReadout1).resume();
  wait_for_events(1500);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, SourceSampleRace, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace talvik::simulation
