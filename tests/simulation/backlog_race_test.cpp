// Fresh events overtake a backlog across luminosity blocks, a prescale change, a mask, a failover
// and the end of the run. The checkers compare each outcome with its own event's menu and mask.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr std::array kFilters{kFilter0, NodeId{Role::kFilter, 1}};

class BacklogRace : public Race {
 protected:
  /// Pauses the filters until the events of `backlog` are late, and still unassigned.
  void begin_stall() {
    start_cluster({"trigger.luminosity_block=100ms", "selection.slots=8", "manager.block_events=2",
                   "cluster.managers=3"},
                  {.accept_fraction = 0.7, .max_selection_time = 10ms},
                  GetParam() % 4 < 2 ? std::optional(HardwareSettings{}) : std::nullopt);
    for (const NodeId filter : kFilters) cluster->get_process(filter).pause();
    simulator.run_for(200ms);
    backlog = {get_seen_end(), get_seen_end() + 100};
    simulator.run_for(700ms);
  }

  /// Returns once an event that fires from now on is decided before the backlog. With an odd
  /// parameter, a new manager then gets the rest. The last event of `backlog` stays undecided.
  /// The fresh event is not below `min_event`.
  void end_stall(EventNumber min_event = 0) {
    ASSERT_TRUE(wait_for("min_event fires", [&] { return find_unfired_event() >= min_event; }));
    cluster->get_workload().should_hold = [this](uint16_t, EventNumber event) {
      return is_last_event_held && event == backlog.end - 1;
    };
    for (const NodeId filter : kFilters) cluster->get_process(filter).resume();
    const EventNumber fresh_event = find_unfired_event();
    wait_for("a fresh event is decided", [&] { return is_decided(fresh_event); });
    EXPECT_FALSE(is_decided(backlog.end - 3)) << "oldest first: no event overtook the backlog";
    EXPECT_GT(cluster->get_status(cluster->get_leader()).draining_event_count, 0);
    if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  }

  /// get_seen_end() includes the generator's lookahead, in which the whole backlog can drain.
  EventNumber find_unfired_event() {
    const std::vector<EventHistory>& events = cluster->get_run().events;
    EventNumber event = events.size();
    while (!events.at(event - 1).trigger_time_ns) --event;
    return event;
  }

  bool is_decided(EventNumber event) {
    return cluster->get_checker().get_events().is_decided(1, event);
  }

  void decide_fresh_events(uint64_t count) {
    const EventNumber event = get_seen_end() + count;
    wait_for("a fresh event is decided", [&] { return is_decided(event); });
  }

  void finish_backlog() {
    wait_for("the backlog drains", [&] { return is_decided(backlog.end - 3); });
    for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
      EXPECT_LT(block.interval.end_event, backlog.end);
    }
    is_last_event_held = false;
    finish_test();
  }

  EventInterval backlog;
  bool is_last_event_held = true;
};

TEST_P(BacklogRace, KeepOldPrescalesForOvertakenEvents) {
  begin_stall();
  cluster->submit_command({.kind = Command::kPrescale, .argument = "0=0 1=2.5 69=2"});
  ASSERT_TRUE(wait_for("the change starts", [&] { return !get_records<PrescaleStart>().empty(); }));
  end_stall(get_records<PrescaleStart>().front().first_event);
  finish_backlog();
  EXPECT_GT(get_records<PrescaleStart>().front().first_event, backlog.end);
}

TEST_P(BacklogRace, KeepOvertakenEventsCompleteUnderLaterMask) {
  begin_stall();
  const EventNumber first_masked = get_seen_end();
  cluster->submit_command(
      {.kind = Command::kMask, .target = kReadout1, .from_event = first_masked});
  wait_for("the mask is committed", [&] { return !cluster->has_pending_commands(); });
  end_stall(first_masked);
  cluster->submit_command({.kind = Command::kUnmask, .target = kReadout1});
  finish_backlog();
  size_t masked_count = 0;
  for (const BlockOutcome& outcome : get_outcomes()) {
    if (outcome.run != 1 || outcome.missing.empty()) continue;
    ASSERT_GE(outcome.first_event, backlog.end) << "wrong mask: it covers the backlog";
    ++masked_count;
  }
  EXPECT_GT(masked_count, 0);
}

TEST_P(BacklogRace, CloseBlocksAndRunOnlyAfterOvertakenEvents) {
  begin_stall();
  end_stall();
  cluster->submit_command({.kind = Command::kStop});
  simulator.run_for(1s);
  const std::vector<RunStateChange> changes = get_records<RunStateChange>();
  ASSERT_FALSE(changes.empty());
  EXPECT_EQ(changes.back().state, RunState::kDraining);
  finish_backlog();
}

TEST_P(BacklogRace, FreeBuffersAndTriggerRecordsOfOvertakingEvents) {
  begin_stall();
  end_stall();
  for (int step = 0; step < 4; ++step) decide_fresh_events(500);  // A buffer holds about 900.
  size_t record_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    if (records && records->span) record_count += records->span->times.size();
  };
  restart_node(cluster->get_leader(), StopMode::kKill);
  decide_fresh_events(100);
  EXPECT_LT(record_count, 500) << "pinned records: the trigger sent those of decided events";
  finish_backlog();
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    if (block.run == 1 && block.interval.first_event > backlog.end) {
      EXPECT_EQ(block.interval.vetoed_count, 0);
    }
  }
}

TEST_P(BacklogRace, DecideDeliveredEventsFirstBehindSlowSource) {
  // With an even parameter, one block could take all undelivered events.
  const bool has_large_blocks = GetParam() % 2 == 0;
  start_cluster({"trigger.rate=2kHz", "readout.buffer_size=200kB",
                 has_large_blocks ? "filter.memory=8MB" : "filter.memory=16kB",
                 has_large_blocks ? "manager.block_events=4000" : "manager.block_events=0"},
                {}, GetParam() < 2 ? std::optional(HardwareSettings{}) : std::nullopt);
  cluster->get_workload().fragment_intervals[1] = 5ms;
  for (int step = 0; step < 4; ++step) {
    const EventNumber delivered_end =
        cluster->get_status(cluster->get_leader()).readouts[1].status.resolved_below;
    if (step == 1) restart_node(cluster->get_leader(), StopMode::kKill);
    simulator.run_for(3s);
    EXPECT_GE(cluster->get_run().decided_below, delivered_end) << "step=" << step;
  }
  cluster->get_workload().fragment_intervals.clear();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(BacklogRace, DecideFreshEventsInTimeAfterSourceStall) {
  // The selection uses about 75% of the slots.
  start_cluster({"trigger.rate=300", "trigger.arrivals=periodic", "selection.slots=12",
                 "readout.buffer_size=2MB", "filter.memory=8MB", "manager.block_events=0"},
                {.event_selection_time = 60ms});
  simulator.run_for(2s);
  cluster->get_workload().fragment_intervals[1] = 1h;
  simulator.run_for(1s);
  cluster->get_workload().fragment_intervals.clear();
  simulator.run_for(750ms);
  int late_count = 0;
  for (int step = 0; step < 3; ++step) {
    const EventNumber event = get_seen_end();
    simulator.run_for(250ms);
    late_count += is_decided(event) ? 0 : 1;
  }
  EXPECT_EQ(late_count, 0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, BacklogRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
