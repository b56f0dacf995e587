// Directed tests of the bugs that random seeds have found (journal/simulator.md).
#include "simulation/race_fixture.h"
#include "wire/filter_messages.h"

namespace talvik::simulation {
namespace {

bool is_report(const Message& message) {
  return message.type == OutcomeReport::kType || message.type == ProgressReport::kType;
}

class Regression : public Race {
 protected:
  ptrdiff_t count_source_changes(SourceChange::Kind kind) const {
    return std::ranges::count(get_records<SourceChange>(), kind, &SourceChange::kind);
  }

  /// Delays all reports from now on. Returns the end of the events that the readouts then have.
  EventNumber accumulate_undecided_events() {
    cluster->get_network().should_delay = is_report;
    simulator.run_for(60ms);
    EXPECT_GT(get_seen_end(), cluster->get_run().decided_below);
    return get_seen_end();
  }
};

TEST_P(Regression, BuildLargestEventsInSmallestAcceptedMemory) {
  const Workload workload{.max_payload_size = 16, .large_fraction = 1};
  std::vector<std::string> overrides{"cluster.readouts=1", ""};
  for (size_t size = 16;; size += 16) {
    overrides.back() = fmt::format("filter.memory={}B", size);
    try {
      create_config({overrides, workload});
      break;
    } catch (const InputError&) {
      ASSERT_LT(size, 64'000);
    }
  }
  start_cluster(overrides, workload);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Regression, HedgeStalledHedge) {
  start_cluster({"cluster.filters=3"});
  std::optional<EventNumber> event;
  std::set<NodeId> paused_filters;
  cluster->on_send = [&](const Message& message) {
    const auto assignment = message.decode_as<Assignment>();
    if (!assignment || paused_filters.size() == 2) return;
    event = event.value_or(assignment->events.first);
    if (*event < assignment->events.first || *event >= assignment->events.get_end()) return;
    paused_filters.insert(message.receiver);
    cluster->get_process(message.receiver).pause();
  };
  wait_for("the third attempt decides the event",
           [&] { return event && cluster->get_run().decided_below > *event; });
  EXPECT_EQ(paused_filters.size(), 2);
  for (const NodeId filter : paused_filters) cluster->get_process(filter).resume();
  finish_test();
}

TEST_P(Regression, DeclareNoSourceDownOnLastStatusOfDeadTrigger) {
  start_cluster();
  bool is_listed = false;
  cluster->on_send = [&](const Message& message) {
    const auto status = message.decode_as<TriggerStatus>();
    is_listed |= status && !status->silent_sources.empty();
  };
  cluster->get_network().block_link(kReadout0, kTriggerId);
  wait_for("the trigger lists the readout as silent", [&] { return is_listed; });
  simulator.run_for(10ms);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  cluster->get_network().unblock_link(kReadout0, kTriggerId);
  simulator.run_for(2 * cluster->get_config().manager.source_timeout);
  EXPECT_EQ(count_source_changes(SourceChange::kDown), 0);
  cluster->start_node(kTriggerId);
  finish_test();
}

TEST_P(Regression, DeclareNoSourceDownForBriefSilenceAfterLogOutage) {
  start_cluster({"cluster.managers=1"});
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(2 * cluster->get_config().manager.source_timeout);
  cluster->get_process(kReadout0).pause();
  simulator.run_for(400ms);
  set_log_fault(LogFault::kNone);
  simulator.run_for(300ms);
  cluster->get_process(kReadout0).resume();
  finish_test();
  EXPECT_EQ(count_source_changes(SourceChange::kDown), 0);
}

TEST_P(Regression, RefuseOutcomeThatCallsReturnedSourceDown) {
  start_cluster();
  cluster->get_process(kReadout0).pause();
  bool has_incomplete_report = false;
  cluster->get_network().should_delay = [&](const Message& message) {
    const auto report = message.decode_as<OutcomeReport>();
    has_incomplete_report |= report && !report->outcome.missing.empty();
    return has_incomplete_report && is_report(message);
  };
  wait_for("a filter reports the source as down", [&] { return has_incomplete_report; });
  cluster->get_process(kReadout0).resume();
  wait_for("the source is up", [&] { return count_source_changes(SourceChange::kUp) > 0; });
  entries.clear();
  finish_test();
  for (const BlockOutcome& outcome : get_outcomes()) {
    EXPECT_EQ(std::ranges::count(outcome.missing, MissingReason::kDown, &MissingRange::reason), 0);
  }
}

TEST_P(Regression, CommitGapThatReadoutNeverReported) {
  start_cluster({"manager.source_timeout=5s"});
  Network& network = cluster->get_network();
  network.should_delay = [](const Message& message) {
    return message.sender == kReadout0 && message.receiver.role == Role::kFilter;
  };
  simulator.run_for(60ms);
  restart_node(kReadout0, StopMode::kLostBuffer);
  network.should_delay = [](const Message& message) {
    return message.sender == kReadout0 && message.receiver.role == Role::kManager;
  };
  wait_for("a loss is committed", [&] { return cluster->get_run().incomplete_count > 0; });
  EXPECT_GT(count_source_changes(SourceChange::kGap), 0);
  EXPECT_EQ(count_source_changes(SourceChange::kDown), 0);
  restart_node(kReadout0, StopMode::kLostBuffer);
  finish_test();
}

TEST_P(Regression, StopAfterOutcomesInFlightWhenTriggerRecordIsLost) {
  start_cluster({"manager.source_timeout=5s"});
  execute_command(*cluster, {Command::kMask, kReadout1});
  const EventNumber seen_end = accumulate_undecided_events();
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(3s);
  EXPECT_EQ(cluster->get_run().state, RunState::kDraining);
  EXPECT_GE(finish_test().decided_below, seen_end);
}

TEST_P(Regression, CloseLuminosityBlocksOfEventsRecoveredByNewManager) {
  start_cluster({"trigger.luminosity_block=50ms", "manager.source_timeout=5s"});
  wait_for_events(50);
  const EventNumber seen_end = accumulate_undecided_events();
  execute_command(*cluster, {Command::kStop});
  restart_node(cluster->get_leader(), StopMode::kKill);
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  const RunHistory& run = finish_test();
  EventNumber block_end = 0;
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    if (block.run == 1) block_end = block.interval.end_event;
  }
  EXPECT_EQ(block_end, run.decided_below);
  EXPECT_GE(block_end, seen_end);
}

TEST_P(Regression, ReuseNoNumberOfOldReportAfterAllButFiltersAreLost) {
  start_cluster({"manager.source_timeout=5s"}, {.accept_fraction = 1});
  const EventNumber seen_end = accumulate_undecided_events();
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter || node.role == Role::kStorage) continue;
    restart_node(node, node == kTriggerId ? StopMode::kEmptyDisk : StopMode::kLostBuffer);
  }
  simulator.run_for(2s);
  const RunHistory& run = finish_test();
  ASSERT_FALSE(run.trigger_restarts.empty());
  EXPECT_GE(run.trigger_restarts.back().known_end, seen_end);
}

TEST_P(Regression, UndrainOnlyFilterAfterFailover) {
  start_cluster({"cluster.filters=1"});
  execute_command(*cluster, {Command::kDrain, kFilter0});
  simulator.run_for(100ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Regression, CommitOutcomesBetweenQueuedCommands) {
  start_cluster({"manager.commit_interval=50ms"});
  for (int index = 0; index < 250; ++index) cluster->submit_command({Command::kUndrain, kFilter0});
  wait_for_events(20);
  EXPECT_TRUE(cluster->has_pending_commands());
  finish_test();
}

TEST_P(Regression, DrainBacklogOfLongEventsDuringLastingFault) {
  start_cluster({"cluster.filters=1", "selection.slots=1", "trigger.rate=2kHz"},
                {.max_selection_time = 40ms, .long_fraction = 0.01});
  check_progress(*cluster, true);
  EXPECT_GT(cluster->get_run().decided_below, 400);
}

INSTANTIATE_TEST_SUITE_P(Timing, Regression, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
