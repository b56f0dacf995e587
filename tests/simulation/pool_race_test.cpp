// The races between the filters of a slot pool.
#include <gtest/gtest-spi.h>

#include "simulation/race_fixture.h"
#include "wire/pool_messages.h"

namespace talvik::simulation {
namespace {

class PoolRace : public Race {
 protected:
  /// Four filters of two slots are half full, so a builder needs the slots of the others.
  void start_pool(std::vector<std::string> overrides = {}) {
    overrides.insert(overrides.begin(),
                     {"cluster.filters=4", "selection.slots=2", "trigger.rate=130Hz"});
    start_cluster(overrides, {.accept_fraction = 0.5,
                              .event_selection_time = 30ms,
                              .has_filter_verdicts = true,
                              .should_hold =
                                  [this](uint16_t filter, EventNumber event) {
                                    return should_hold && should_hold(filter, event);
                                  },
                              .has_trigger_types = true});
  }

  /// Sets `builder`, `lender` and `event` from the next task, and calls `handle_task` as it is
  /// sent.
  void wait_for_task(const std::function<void()>& handle_task = [] {}) {
    bool is_sent = false;
    cluster->on_send = [&](const Message& message) {
      const auto task = message.decode_as<SelectionTask>();
      if (!task || std::exchange(is_sent, true)) return;
      builder = message.sender;
      lender = message.receiver;
      event = task->event;
      handle_task();
    };
    simulator.require(simulator.run_until([&] { return is_sent; }, kProgressTimeout, 10us),
                      "no progress: no task is sent");
    cluster->on_send = nullptr;
  }

  /// Returns the filter that the ledger names for `event`.
  std::optional<uint16_t> wait_for_outcome(Duration timeout) {
    wait_until(
        *cluster, "the event is decided",
        [&] { return cluster->get_checker().get_events().is_decided(1, event); }, timeout);
    for (const BlockOutcome& outcome : get_outcomes()) {
      if (event >= outcome.first_event && event < outcome.get_events().end) return outcome.filter;
    }
    return std::nullopt;
  }

  ClusterStatus get_status() { return cluster->get_status(cluster->get_leader()); }

  std::function<bool(uint16_t filter, EventNumber event)> should_hold;
  NodeId builder;
  NodeId lender;
  EventNumber event = 0;
};

TEST_P(PoolRace, CommitVerdictUnderTheNameOfItsLender) {
  start_pool();
  wait_for_task();
  EXPECT_EQ(wait_for_outcome(200ms), lender.index);
  const ClusterStatus status = get_status();
  for (const FilterReport& filter : status.filters) EXPECT_EQ(filter.status.pool, 0);
  finish_test();
}

TEST_P(PoolRace, RecordConditionsUnderTheNameOfTheFilterThatLoadedThem) {
  start_pool({"selection.slots=8", "trigger.rate=800Hz", "trigger.luminosity_block=100ms"});
  simulator.run_for(4s);
  finish_test();
  const std::vector<ConditionsRecord> records = get_records<ConditionsRecord>();
  EXPECT_GT(records.size(), 100);
  for (const ConditionsRecord& record : records)
    EXPECT_EQ(record.version, fmt::format("{}.{}", record.luminosity_block, record.filter));
}

TEST_P(PoolRace, SelectEventOfKilledLenderElsewhere) {
  start_pool();
  wait_for_task();
  cluster->stop_node(lender, StopMode::kKill);
  EXPECT_NE(wait_for_outcome(250ms), lender.index);
  cluster->start_node(lender);
  finish_test();
}

TEST_P(PoolRace, IgnoreVerdictOfLenderThatWasPaused) {
  start_pool();
  wait_for_task([&] { cluster->get_process(lender).pause(); });
  EXPECT_NE(wait_for_outcome(400ms), lender.index);
  cluster->get_process(lender).resume();
  wait_for_events(50);
  finish_test();
}

TEST_P(PoolRace, IgnoreVerdictForEarlierProcessOfBuilder) {
  start_pool();
  wait_for_task(
      [&] { should_hold = [&](uint16_t filter, EventNumber) { return filter == lender.index; }; });
  simulator.run_for(5ms);
  restart_node(builder, StopMode::kKill);
  simulator.run_for(100ms);
  should_hold = nullptr;
  wait_for_events(50);
  finish_test();
}

TEST_P(PoolRace, DecideEventsWhileVerdictsOfLenderAreLost) {
  start_pool();
  wait_for_task([&] { cluster->get_network().block_link(lender, builder); });
  wait_for_outcome(400ms);
  wait_for_events(200);
  cluster->get_network().unblock_link(lender, builder);
  EXPECT_EQ(finish_test().vetoed_count, 0);
}

TEST_P(PoolRace, SelectNoCorruptTask) {
  start_pool();
  size_t refusal_count = 0;
  cluster->get_network().corruption_probability = 0.5;
  cluster->on_send = [&](const Message& message) {
    refusal_count += message.decode_as<SelectionResult>().value_or(SelectionResult{}).is_refused;
  };
  wait_for("tasks are refused", [&] { return refusal_count > 10; });
  cluster->get_network().corruption_probability = 0;
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(PoolRace, ShowDrainedOnlyWithoutGuests) {
  start_pool();
  wait_for_task(
      [&] { should_hold = [&](uint16_t, EventNumber held_event) { return held_event == event; }; });
  const auto is_drained = [&] {
    const FilterReport filter = get_status().filters.at(lender.index);
    return filter.draining && filter.assigned_events == 0 && !filter.status.may_lend;
  };
  cluster->submit_command({Command::kDrain, lender});
  EXPECT_FALSE(simulator.run_until(is_drained, 2s, 100us));
  should_hold = nullptr;
  ASSERT_TRUE(simulator.run_until(is_drained, 200ms, 100us));
  should_hold = [&](uint16_t filter, EventNumber) {
    simulator.require(filter != lender.index, "a drained filter selects an event");
    return false;
  };
  wait_for_events(200);
  should_hold = nullptr;
  finish_test();
}

TEST_P(PoolRace, KeepNoEventBehindStalledSlotsOfLender) {
  start_pool({"trigger.rate=400Hz"});  // Only an overload causes spare events.
  simulator.run_for(500ms);
  std::set<EventNumber> held_events;
  wait_for_task([&] {
    should_hold = [&](uint16_t filter, EventNumber held_event) {
      if (filter == lender.index) held_events.insert(held_event);
      return filter == lender.index;
    };
  });
  wait_for("the lender reports its stall",
           [&] { return get_status().filters.at(lender.index).status.is_selection_stalled; });
  execute_command(*cluster, {Command::kPause});
  wait_for("only the events in its slots are undecided", [&] {
    const std::vector<EventHistory>& events = cluster->get_run().events;
    return std::ranges::count(events, false, &EventHistory::is_decided) == std::ssize(held_events);
  });
  should_hold = nullptr;
  finish_test();
}

TEST_P(PoolRace, BlameLenderForItsHungEvent) {
  start_pool();
  wait_for_task(
      [&] { should_hold = [&](uint16_t, EventNumber held_event) { return held_event == event; }; });
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(3s);
  EXPECT_EQ(get_status().bottleneck, BusyCause(BusyCause::kSelection, lender.index));
  should_hold = nullptr;
  finish_test();
}

// The products of its unstored events fill the builder's memory, so it selects no further block.
// That block must not keep the pool's slot credit, which the hedges of the unstored events need.
TEST_P(PoolRace, HedgeUnselectedBlockOfFullBuilderWithoutStorage) {
  start_cluster({"cluster.readouts=4", "cluster.filters=4", "cluster.storage_nodes=2",
                 "selection.slots=1", "trigger.rate=100Hz", "filter.memory=8200B",
                 "manager.block_events=40", "manager.flush_timeout=100ms"},
                {.max_payload_size = 16, .accept_fraction = 1, .event_selection_time = 25ms});
  for (int round = 0; round < 10 && !simulator.has_failed(); ++round) {
    wait_for_task();
    cluster->get_network().block_link(builder, kStorage0);
    const EventNumber end_event = get_seen_end() + 10;
    wait_for("the pool decides the events of its builder",
             [&] { return cluster->get_run().decided_below >= end_event; });
    cluster->get_network().unblock_link(builder, kStorage0);
    wait_for("the backlog is decided",
             [&] { return cluster->get_run().decided_below + 10 >= get_seen_end(); });
  }
  finish_test();
}

// A known issue: the report interval falls only with further reports, and the pool gets its next
// events only after one. Without the delay, the stop takes under 0.1 s.
TEST_P(PoolRace, StopPromptlyAfterDelayOfNewManagerEnds) {
  start_cluster({"cluster.readouts=1", "cluster.managers=1", "cluster.filters=3",
                 "selection.slots=1", "manager.source_timeout=5s"},
                {.event_selection_time = 30ms}, HardwareSettings{});
  const NodeId manager = cluster->get_leader();
  const auto add_manager_delay = [&](Duration delay) {
    for (const NodeId node : cluster->get_nodes())
      cluster->get_network().add_delay(manager, node, delay);
  };
  // The backlog loses its fragments, so the new manager measures no selection time.
  cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return true; };
  simulator.run_for(300ms);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(100ms);
  cluster->stop_node(manager, StopMode::kKill);
  restart_node(kReadout0, StopMode::kLostBuffer);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) restart_node(node, StopMode::kKill);
  }
  cluster->get_workload().should_hold = nullptr;
  add_manager_delay(80ms);
  cluster->start_node(manager);
  wait_for_events(1);
  add_manager_delay(-80ms);
  Duration max_report_interval{};
  cluster->on_send = [&](const Message& message) {
    const auto assignment = message.decode_as<Assignment>();
    if (assignment && assignment->is_pooled)
      max_report_interval =
          std::max(max_report_interval, assignment->report_policy.report_interval);
  };
  const Duration start_time = simulator.get_time();
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  const Duration stop_duration = simulator.get_time() - start_time;
  EXPECT_EQ(max_report_interval, 375ms);  // Its upper limit.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stop_duration, 600ms), "stop_duration");
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, PoolRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
