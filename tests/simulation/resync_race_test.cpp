// An automatic resync meets a stop, a pause, a failover or another resync.
#include <gtest/gtest-spi.h>

#include "simulation/hardware_fixture.h"
#include "wire/storage_messages.h"

namespace talvik::simulation {
namespace {

class ResyncRace : public HardwareFixture {
 protected:
  /// Makes `source` miss one of the next triggers, and returns its event.
  EventNumber miss_trigger(SourceId source) {
    const EventNumber missed_event = get_hardware_run().get_next_event() + 5;
    get_hardware().faulty_sources |= 1U << source;
    get_hardware().should_miss_trigger = [=](SourceId other, EventNumber event) {
      return other == source && event == missed_event;
    };
    return missed_event;
  }

  /// Makes readout:1 miss a trigger now, and the third one after each reset.
  void break_front_end() {
    const EventNumber missed_event = miss_trigger(1);
    get_hardware().should_miss_trigger = [=, this](SourceId source, EventNumber event) {
      return source == 1 &&
             event == (get_resets().empty() ? missed_event : get_resets().back() + 2);
    };
  }

  const std::vector<EventNumber>& get_resets() { return get_hardware_run().reset_events; }

  size_t count_requests() const {
    return std::ranges::count_if(get_records<Resync>(),
                                 [](const Resync& resync) { return !resync.counter_origin; });
  }

  void wait_for_resets(size_t count) {
    wait_for("the counters are reset", [&] { return get_resets().size() >= count; });
  }

  /// The seeds spread the end of this wait from before the request to after the reset.
  void run_into_resync() { simulator.run_for(static_cast<int>(GetParam() + 1) * 12ms); }

  /// Also checks that requests and resets alternate in the ledger, each with its notice.
  const RunHistory& finish_automatic_resyncs(size_t hold_count = 0) {
    get_hardware().should_miss_trigger = nullptr;
    const RunHistory& run = finish_test();
    const std::vector<Resync> steps = get_records<Resync>();
    std::vector<Notice> notices = get_records<Notice>();
    const auto is_hold = [](const Notice& notice) { return notice.code == "trigger_held"; };
    EXPECT_EQ(std::erase_if(notices, is_hold), hold_count);
    EXPECT_EQ(notices.size(), steps.size());
    for (size_t index = 0; index < steps.size(); ++index) {
      const bool is_reset = steps[index].counter_origin.has_value();
      simulator.require(is_reset == (index % 2 == 1), "excess resync: step {} is out of order",
                        index);
      EXPECT_EQ(notices.at(index).code, is_reset ? "counters_reset" : "resync_requested");
    }
    return run;
  }

  void check_single_resync(EventNumber missed_event) {
    wait_for_resets(1);
    wait_for_events(3000);
    const RunHistory& run = finish_automatic_resyncs();
    simulator.require(count_requests() == 1,
                      "excess resync: request_count={} for one missed trigger", count_requests());
    ASSERT_EQ(get_resets().size(), 1);
    EXPECT_EQ(run.incomplete_count, get_resets()[0] - missed_event);
  }
};

TEST_P(ResyncRace, RecoverFromMissedTriggerWithoutOperator) {
  start_hardware({"manager.source_timeout=5s"});
  const EventNumber missed_event = miss_trigger(1);
  check_single_resync(missed_event);
  EXPECT_LT(get_resets().at(0) - missed_event, 600);  // 0.3 s of triggers.
  EXPECT_LT(to_seconds(Duration(get_hardware_run().dead_time_ns)), 0.2);
  EXPECT_EQ(get_records<Notice>().at(0).node, "readout:1");
}

TEST_P(ResyncRace, ResyncOnceAcrossPause) {
  start_hardware();
  const EventNumber missed_event = miss_trigger(1);
  run_into_resync();
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(20ms);
  const EventNumber pause_event = get_hardware_run().get_next_event();
  simulator.run_for(1500ms);
  EXPECT_EQ(get_hardware_run().get_next_event(), pause_event);
  execute_command(*cluster, {Command::kResume});
  check_single_resync(missed_event);
}

TEST_P(ResyncRace, ResyncOnceAcrossFailover) {
  start_hardware();
  const EventNumber missed_event = miss_trigger(1);
  run_into_resync();
  restart_node(cluster->get_leader(), StopMode::kKill);
  check_single_resync(missed_event);
}

TEST_P(ResyncRace, RequestNoResyncAfterStop) {
  start_hardware();
  miss_trigger(1);
  run_into_resync();
  execute_command(*cluster, {Command::kStop});
  const size_t request_count = count_requests();
  EXPECT_EQ(finish_automatic_resyncs().state, RunState::kStopped);
  EXPECT_EQ(count_requests(), request_count);
  EXPECT_EQ(cluster->get_run().incomplete_count, 0);
}

TEST_P(ResyncRace, IgnoreOutcomesFromBeforeReset) {
  start_hardware({"storage.timeout=5s"});
  const EventNumber missed_event = miss_trigger(1);
  wait_for("a resync is requested", [&] { return count_requests() > 0; });
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == BatchWriteResult::kType;
  };
  // In the pause, no valid fragment of a later event shows that the source has recovered.
  execute_command(*cluster, {Command::kPause});
  wait_for_resets(1);
  ASSERT_LT(cluster->get_run().decided_below, get_resets().at(0));
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(1500ms);
  execute_command(*cluster, {Command::kResume});
  check_single_resync(missed_event);
}

TEST_P(ResyncRace, AddNoResyncToThatOfOperator) {
  start_hardware();
  const EventNumber missed_event = miss_trigger(1);
  run_into_resync();
  execute_command(*cluster, {Command::kResync});
  const size_t request_count = count_requests();
  wait_for_events(3000);
  EXPECT_EQ(count_requests(), request_count);
  get_hardware().should_miss_trigger = nullptr;
  EXPECT_EQ(finish_test().incomplete_count, get_resets().at(0) - missed_event);
}

TEST_P(ResyncRace, KeepIntervalForOtherSourceAndManager) {
  start_hardware();
  miss_trigger(1);
  wait_for_resets(1);
  miss_trigger(0);
  if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(900ms);
  EXPECT_EQ(count_requests(), 1);
  wait_for_resets(2);
  finish_automatic_resyncs(1);
}

TEST_P(ResyncRace, BackOffWhileFrontEndStaysBroken) {
  start_hardware({"trigger.rate=200Hz"});
  break_front_end();
  simulator.run_for(20s);  // The intervals are 1, 4 and 16 s.
  EXPECT_EQ(get_resets().size(), 3);
  EXPECT_LT(cluster->get_run().incomplete_count, 4 * 60);  // 0.3 s of triggers each time.
  // The repaired front end is reset without an operator, and its next fault has no backoff.
  get_hardware().should_miss_trigger = nullptr;
  wait_for_resets(4);
  simulator.run_for(1500ms);
  // The holds last no longer than the three intervals, and each resync at most 0.2 s.
  EXPECT_LT(to_seconds(Duration(get_hardware_run().dead_time_ns)), 1 + 4 + 16 + 4 * 0.2);
  for (const DeadTime& dead_time : get_status().dead_times) {
    if (dead_time.cause == kReadout1) continue;
    EXPECT_LT(to_seconds(dead_time.duration), 4 * 0.2);
  }
  miss_trigger(1);
  simulator.run_for(500ms);
  EXPECT_EQ(get_resets().size(), 5);
  finish_automatic_resyncs(3);
}

TEST_P(ResyncRace, RequestNoResyncForMaskedSource) {
  start_hardware();
  break_front_end();
  wait_for_resets(1);
  simulator.run_for(300ms);
  execute_command(*cluster, {.kind = Command::kMask, .target = kReadout1});
  simulator.run_for(1500ms);
  EXPECT_EQ(count_requests(), 1);
  stop_run();
}

TEST_P(ResyncRace, RequestNoResyncForSporadicFaults) {
  start_cluster({}, {.fault_fraction = 0.3}, HardwareSettings{});
  wait_for("a fragment is desynchronized", [&] {
    return std::ranges::any_of(get_status().readouts, [](const ReadoutReport& readout) {
      return readout.missing.desynchronized > 0;
    });
  });
  wait_for_events(500);
  EXPECT_EQ(count_requests(), 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, ResyncRace, testing::Range<uint64_t>(0, 10));

// A known issue: without a complete event between them, scattered conflicts count as consecutive.
class StampConflictRace : public HardwareFixture {
 protected:
  void TearDown() override { EXPECT_NONFATAL_FAILURE(Race::TearDown(), "unjustified resync"); }
};

// Source 0 misnumbers single fragments, no event has a record, and source 1 loses its buffer.
TEST_P(StampConflictRace, RequestNoResyncForScatteredConflictsAmongIncompleteEvents) {
  start_cluster({"trigger.rate=1kHz", "readout.buffer_size=200kB", "manager.source_timeout=5s",
                 "manager.block_events=1"},
                {.fault_fraction = 0.3}, HardwareSettings{.record_capacity = 0});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  get_hardware().set_credit_margin(1'000'000);  // No complete event follows the conflicts.
  simulator.run_for(100ms);
  restart_node(kReadout1, StopMode::kLostBuffer);
  cluster->start_node(kTriggerId);
  simulator.run_for(7s);
}

INSTANTIATE_TEST_SUITE_P(Timing, StampConflictRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
