// An event that a filter has kept is built again, and the selection then gives another verdict.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class KeptVerdictRace : public Race {
 protected:
  /// Stops all storage nodes for 3 s, and calls `inject_fault` in the middle.
  void run_outage(const std::function<void()>& inject_fault) {
    start_cluster({"cluster.managers=3", "cluster.filters=3", "trigger.rate=200Hz",
                   "readout.buffer_size=200kB"},
                  {.accept_fraction = 0.2, .has_filter_verdicts = true}, HardwareSettings{});
    cluster->on_send = [this](const Message& message) {
      const ProgressReport report = message.decode_as<ProgressReport>().value_or(ProgressReport{});
      for (const AttemptProgress& progress : report.attempts) {
        for (const KeptVerdict& kept : progress.storing)
          first_paths.emplace(progress.events.first + kept.index, kept.fired_paths);
      }
    };
    std::vector<NodeId> nodes = cluster->get_nodes();
    std::erase_if(nodes, [](NodeId node) { return node.role != Role::kStorage; });
    for (const NodeId node : nodes) cluster->stop_node(node, StopMode::kKill);
    simulator.run_for(1500ms);
    inject_fault();
    simulator.run_for(1500ms);
    for (const NodeId node : nodes) cluster->start_node(node);
    finish_test();
  }

  void expect_first_verdicts() {
    EXPECT_GT(first_paths.size(), 60);
    for (const BlockOutcome& outcome : get_outcomes()) {
      for (const KeptEvent& kept : outcome.kept) {
        const auto first = first_paths.find(outcome.first_event + kept.index);
        if (first != first_paths.end() && first->second == kept.get_paths())
          first_paths.erase(first);
      }
    }
    EXPECT_EQ(first_paths.size(), 0) << "kept events were committed with another verdict";
  }

  std::map<EventNumber, PathList> first_paths;
};

TEST_P(KeptVerdictRace, CommitFirstVerdictAfterStorageOutage) {
  run_outage([] {});
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, CommitFirstVerdictAfterFailover) {
  run_outage([this] { restart_node(cluster->get_leader(), StopMode::kKill); });
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, CommitFirstVerdictAfterRestartOfTrigger) {
  run_outage([this] { restart_node(kTriggerId, StopMode::kKill); });
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, CommitFirstVerdictAfterRestartOfTriggerAndFailover) {
  run_outage([this] {
    restart_node(kTriggerId, StopMode::kKill);
    simulator.run_for(GetParam() % 2 * 500ms);
    restart_node(cluster->get_leader(), StopMode::kKill);
  });
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, CommitFirstVerdictThatReachesNewManagerLate) {
  run_outage([this] {
    restart_node(cluster->get_leader(), StopMode::kKill);
    cluster->get_network().should_delay = [](const Message& message) {
      return message.sender == kFilter0 && message.type == ProgressReport::kType;
    };
    // A hedge may overtake the verdicts that this filter gives meanwhile.
    const auto record_verdicts = cluster->on_send;
    cluster->on_send = [&](const Message& message) {
      if (message.sender != kFilter0) record_verdicts(message);
    };
    simulator.run_for(700ms);
    cluster->on_send = record_verdicts;
    cluster->get_network().should_delay = nullptr;
  });
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, CommitFirstRejectionAfterRestartOfTriggerInLogOutage) {
  start_cluster({"cluster.managers=1", "cluster.filters=3", "trigger.rate=200Hz",
                 "readout.buffer_size=200kB"},
                {.accept_fraction = 0.2, .has_filter_verdicts = true}, HardwareSettings{});
  std::set<EventNumber> rejected_events;
  cluster->on_send = [&](const Message& message) {
    const ProgressReport report = message.decode_as<ProgressReport>().value_or(ProgressReport{});
    for (const AttemptProgress& progress : report.attempts) {
      for (const RejectedEvent& rejected : progress.rejected)
        rejected_events.insert(progress.events.first + rejected.index);
    }
  };
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(1500ms);
  cluster->on_send = nullptr;
  simulator.run_for(500ms);
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(300ms);
  set_log_fault(LogFault::kNone);
  finish_test();
  EXPECT_GT(rejected_events.size(), 100);
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const KeptEvent& kept : outcome.kept) {
      EXPECT_FALSE(outcome.run == 1 && kept.paths != 0 &&
                   rejected_events.contains(outcome.first_event + kept.index));
    }
  }
}

TEST_P(KeptVerdictRace, CommitFirstVerdictAfterRestartOfFilter) {
  run_outage([this] { restart_node(kFilter0, StopMode::kKill); });
  expect_first_verdicts();
}

TEST_P(KeptVerdictRace, FlagEventWhoseSecondSelectionLacksItsProduct) {
  run_outage([] {});
  size_t flagged_count = 0;
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const KeptEvent& kept : outcome.kept) {
      const bool is_flagged = (kept.flags & kEventSelectionError) != 0;
      flagged_count += is_flagged ? 1 : 0;
      EXPECT_FALSE(is_flagged && kept.get_paths().empty());
    }
  }
  EXPECT_GT(flagged_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, KeptVerdictRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
