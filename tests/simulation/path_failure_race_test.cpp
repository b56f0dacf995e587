// Failed paths and slow sources, which cost no fragment. The checkers run in all tests.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

// Three times `manager.source_timeout`.
constexpr Duration kOutage = 3s;

class PathFailureRace : public Race {
 protected:
  std::vector<NodeId> list_nodes(std::initializer_list<Role> roles) {
    std::vector<NodeId> nodes = cluster->get_nodes();
    std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(roles, node.role) == 0; });
    return nodes;
  }

  /// Blocks both directions between each of `first` and each of `second`, or unblocks them.
  void set_blocked(const std::vector<NodeId>& first, const std::vector<NodeId>& second,
                   bool is_blocked) {
    const auto change = is_blocked ? &Network::block_link : &Network::unblock_link;
    for (const NodeId node : first) {
      for (const NodeId peer : second) {
        (cluster->get_network().*change)(node, peer);
        (cluster->get_network().*change)(peer, node);
      }
    }
  }

  void cut_paths(const std::vector<NodeId>& first, const std::vector<NodeId>& second) {
    set_blocked(first, second, true);
    simulator.run_for(kOutage);
    set_blocked(first, second, false);
  }

  auto count_down_records() const {
    return std::ranges::count(get_records<SourceChange>(), SourceChange::kDown,
                              &SourceChange::kind);
  }

  uint64_t get_epoch() { return cluster->get_log().contents.head.epoch; }

  void expect_no_loss() {
    EXPECT_EQ(finish_test().incomplete_count, 0);
    EXPECT_EQ(count_down_records(), 0);
  }

  void expect_only_masked_fragments_missing() {
    finish_test();
    EXPECT_EQ(count_down_records(), 0);
    for (const BlockOutcome& outcome : get_outcomes()) {
      for (const MissingRange& range : outcome.missing)
        ASSERT_EQ(range.reason, MissingReason::kMasked);
    }
  }

  /// With `has_failed_path`, no manager reaches the readout before and after the filters return.
  void check_backlog_of_down_source(bool has_failed_path) {
    start_cluster({}, {}, HardwareSettings{});
    for (const NodeId filter : list_nodes({Role::kFilter}))
      cluster->stop_node(filter, StopMode::kKill);
    simulator.run_for(200ms);
    const EventNumber delivered_end = get_seen_end();
    simulator.run_for(20ms);
    cluster->get_hardware()->faulty_sources = 1U << 1;  // The stall may catch an unread fragment.
    cluster->get_hardware()->is_front_end_stalled = [](SourceId source) { return source == 1; };
    wait_for("the source is down", [&] { return count_down_records() > 0; });
    if (has_failed_path) cut_paths(list_nodes({Role::kManager}), {kReadout1});
    for (const NodeId filter : list_nodes({Role::kFilter})) cluster->start_node(filter);
    if (has_failed_path) cut_paths(list_nodes({Role::kManager}), {kReadout1});
    wait_for("the backlog is decided", [&] { return cluster->get_run().incomplete_count > 0; });
    simulator.run_for(1s);
    for (const BlockOutcome& outcome : get_outcomes()) {
      EXPECT_TRUE(outcome.missing.empty() || outcome.get_events().end > delivered_end);
    }
    cluster->get_hardware()->is_front_end_stalled = nullptr;
    finish_test();
  }

  std::optional<HardwareSettings> choose_trigger() const {
    return GetParam() % 2 == 0 ? std::optional(HardwareSettings{}) : std::nullopt;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PathFailureRace, testing::Range<uint64_t>(0, 4));

TEST_P(PathFailureRace, YieldOnceToStandbyThatReachesMissedNodes) {
  start_cluster({"cluster.managers=3"}, {}, choose_trigger());
  const std::array cases = {std::vector{kReadout1}, list_nodes({Role::kReadout}),
                            std::vector{kTriggerId}, list_nodes({Role::kFilter}),
                            list_nodes({Role::kStorage})};
  for (const std::vector<NodeId>& peers : cases) {
    const NodeId leader = cluster->get_leader();
    // The standby of the first rank would otherwise take over, and has the same fault.
    const std::vector managers{leader, NodeId{Role::kManager, uint16_t((leader.index + 1) % 3)}};
    const uint64_t epoch = get_epoch();
    set_blocked(managers, peers, true);
    simulator.run_for(kOutage);
    EXPECT_EQ(get_epoch(), epoch + 1) << format_node_id(peers.front());
    EXPECT_EQ(cluster->get_leader().index, (leader.index + 2) % 3);
    wait_for_events(300);
    set_blocked(managers, peers, false);
    simulator.run_for(4s);
  }
  expect_no_loss();
}

TEST_P(PathFailureRace, KeepEpochIfEachManagerMissesAnotherReadout) {
  start_cluster({}, {}, choose_trigger());
  const uint64_t epoch = get_epoch();
  set_blocked({{Role::kManager, 0}}, {kReadout0}, true);
  cut_paths({{Role::kManager, 1}}, {kReadout1});
  set_blocked({{Role::kManager, 0}}, {kReadout0}, false);
  EXPECT_EQ(get_epoch(), epoch);
  expect_no_loss();
}

TEST_P(PathFailureRace, BackOffIfEachActiveManagerLosesTheReadout) {
  start_cluster();
  const uint64_t epoch = get_epoch();
  cluster->get_network().should_delay = [this](const Message& message) {
    return message.sender == kReadout1 && message.receiver == cluster->get_leader();
  };
  simulator.run_for(30s);
  EXPECT_GE(get_epoch(), epoch + 2);
  EXPECT_LE(get_epoch(), epoch + 5);
  expect_no_loss();
}

TEST_P(PathFailureRace, HoldTriggerThatReachesNoReadout) {
  start_cluster({}, {}, choose_trigger());
  cut_paths({kTriggerId}, list_nodes({Role::kReadout}));
  expect_no_loss();
}

TEST_P(PathFailureRace, BlameIsolatedControlMachines) {
  start_cluster({}, {}, choose_trigger());
  // One filter shares their machine.
  std::vector<NodeId> control = list_nodes({Role::kTrigger, Role::kManager});
  control.push_back(kFilter0);
  std::vector<NodeId> farm = list_nodes({Role::kStorage});
  farm.push_back({Role::kFilter, 1});
  set_blocked(control, list_nodes({Role::kReadout}), true);
  for (const NodeId node : farm) cluster->get_network().break_connection(kFilter0, node, 100ms);
  cut_paths(control, farm);
  simulator.run_for(1s);
  set_blocked(control, list_nodes({Role::kReadout}), false);
  expect_no_loss();
}

TEST_P(PathFailureRace, DeclareAllReadoutsDownIfTheyHaveDied) {
  start_cluster({}, {}, choose_trigger());
  for (const NodeId node : list_nodes({Role::kReadout}))
    cluster->stop_node(node, StopMode::kPowerLoss);
  simulator.run_for(1500ms);
  EXPECT_EQ(count_down_records(), 3);
  for (const NodeId node : list_nodes({Role::kReadout})) cluster->start_node(node);
  finish_test();
}

TEST_P(PathFailureRace, DeclareReadoutsDownIfMostFiltersHaveDiedWithThem) {
  start_cluster({"cluster.filters=3"}, {}, choose_trigger());
  const std::vector<NodeId> rack{kReadout0, kReadout1, kFilter0, {Role::kFilter, 1}};
  for (const NodeId node : rack) cluster->stop_node(node, StopMode::kPowerLoss);
  if (GetParam() >= 2) execute_command(*cluster, {Command::kStop});
  simulator.run_for(kOutage);
  EXPECT_EQ(count_down_records(), 2);
  for (const NodeId node : rack) cluster->start_node(node);
  finish_test();
}

TEST_P(PathFailureRace, DeclareReadoutsDownThatReachOnlyTheTrigger) {
  start_cluster({}, {}, choose_trigger());
  cut_paths(list_nodes({Role::kReadout}), list_nodes({Role::kManager, Role::kFilter}));
  EXPECT_EQ(count_down_records(), cluster->get_config().cluster.readouts);
  finish_test();
}

TEST_P(PathFailureRace, KeepReadoutsUpIfOnlyTheTriggerReachesThemAndMostFilters) {
  start_cluster({"cluster.filters=3"}, {}, choose_trigger());
  std::vector<NodeId> others = list_nodes({Role::kManager, Role::kStorage});
  others.push_back({Role::kFilter, 2});
  cut_paths({kReadout0, kReadout1, kFilter0, {Role::kFilter, 1}}, others);
  expect_no_loss();
}

TEST_P(PathFailureRace, KeepReadoutsUpIfAllAreCutOffWithMostFilters) {
  start_cluster({"cluster.filters=3"}, {}, choose_trigger());
  std::vector<NodeId> farm = list_nodes({Role::kReadout});
  farm.insert(farm.end(), {kFilter0, {Role::kFilter, 1}});
  std::vector<NodeId> others = list_nodes({Role::kTrigger, Role::kManager, Role::kStorage});
  others.push_back({Role::kFilter, 2});
  cut_paths(farm, others);
  expect_no_loss();
}

TEST_P(PathFailureRace, EndEachWaitByMask) {
  start_cluster();
  for (const Role role : {Role::kTrigger, Role::kManager, Role::kFilter}) {
    // An undecided event lies before the mask.
    const EventNumber slow_event = get_seen_end() + 5;
    cluster->get_workload().should_hold = [=](uint16_t, EventNumber event) {
      return event == slow_event;
    };
    wait_for_events(2);
    simulator.run_for(200ms);
    set_blocked(list_nodes({role}), {kReadout1}, true);
    cluster->get_workload().should_hold = nullptr;
    for (const NodeId filter : list_nodes({Role::kFilter})) restart_node(filter, StopMode::kKill);
    simulator.run_for(kOutage);
    execute_command(*cluster, {Command::kMask, kReadout1});
    const EventNumber seen_end = get_seen_end();
    wait_for("the events before the mask are decided",
             [&] { return cluster->get_run().decided_below > seen_end; });
    set_blocked(list_nodes({role}), {kReadout1}, false);
    simulator.run_for(1s);
    execute_command(*cluster, {Command::kUnmask, kReadout1});
    wait_for_events(100);
  }
  finish_test();
}

TEST_P(PathFailureRace, MaskOptionalSourceThatTheTriggerMisses) {
  start_cluster({"fragments.required=false"});
  set_blocked({kTriggerId}, {kReadout1}, true);
  simulator.run_for(kOutage);
  wait_for_events(300);
  set_blocked({kTriggerId}, {kReadout1}, false);
  finish_test();
}

TEST_P(PathFailureRace, KeepOptionalSourceThatReconnectsLast) {
  start_cluster({"fragments.required=false"}, {}, choose_trigger());
  const std::vector<NodeId> readouts = list_nodes({Role::kReadout});
  for (const auto& observers : {list_nodes({Role::kTrigger}), list_nodes({Role::kManager}),
                                list_nodes({Role::kTrigger, Role::kManager})}) {
    set_blocked(observers, readouts, true);
    simulator.run_for(kOutage);
    for (const NodeId readout : readouts) {
      set_blocked(observers, {readout}, false);
      simulator.run_for(300ms);
    }
    wait_for_events(300);
  }
  expect_no_loss();
}

TEST_P(PathFailureRace, KeepOptionalSourceThatIsCutOffWithRequiredSource) {
  start_cluster({"fragments.group=[{name='muon', sources='1', required=false}]"}, {},
                choose_trigger());
  for (const Role role : {Role::kTrigger, Role::kManager}) {
    cut_paths(list_nodes({role}), {kReadout0, kReadout1});
    wait_for_events(300);
  }
  expect_no_loss();
}

TEST_P(PathFailureRace, MaskOptionalSourceThatDoesNotReconnect) {
  start_cluster({"fragments.required=false"}, {}, choose_trigger());
  const std::vector<NodeId> observers =
      list_nodes({GetParam() < 2 ? Role::kTrigger : Role::kManager});
  set_blocked(observers, {kReadout1}, true);
  cut_paths(observers, {kReadout0, {Role::kReadout, 2}});
  simulator.run_for(kOutage);
  EXPECT_EQ(count_down_records(), 1);
  wait_for_events(300);
  set_blocked(observers, {kReadout1}, false);
  finish_test();
}

TEST_P(PathFailureRace, MaskOptionalSourceThatIsCutOffWithTemporarilyMaskedSource) {
  start_cluster({"fragments.group=[{name='muon', sources='1', required=false}]"}, {},
                choose_trigger());
  execute_command(*cluster, {Command::kMask, kReadout0});
  wait_for_events(300);
  Command unmask{Command::kUnmask, kReadout0};
  unmask.from_event = 10'000'000;
  execute_command(*cluster, unmask);
  wait_for_events(300);
  set_blocked({kTriggerId}, {kReadout0, kReadout1}, true);
  simulator.run_for(kOutage);
  ASSERT_EQ(count_down_records(), 2);
  ASSERT_TRUE(cluster->get_checker().get_recovery().has_automatic_mask(kReadout1.index));
  wait_for_events(300);
  set_blocked({kTriggerId}, {kReadout0, kReadout1}, false);
  finish_test();
}

TEST_P(PathFailureRace, ThrottleTriggerForSlowSource) {
  start_cluster({}, {}, choose_trigger());
  cluster->get_workload().fragment_intervals[1] = 30ms;
  simulator.run_for(10s);
  cluster->get_workload().fragment_intervals.clear();
  expect_no_loss();
}

TEST_P(PathFailureRace, AwaitBacklogOfSlowSourceAfterItsUnmask) {
  start_cluster({}, {}, choose_trigger());
  execute_command(*cluster, {Command::kMask, kReadout1});
  cluster->get_workload().fragment_intervals[1] = 30ms;
  // The source's lag is then below or above `source_timeout`.
  simulator.run_for(GetParam() < 2 ? 700ms : 1500ms);
  execute_command(*cluster, {Command::kUnmask, kReadout1});
  simulator.run_for(15s);
  cluster->get_workload().fragment_intervals.clear();
  expect_only_masked_fragments_missing();
}

TEST_P(PathFailureRace, AwaitBacklogOfSlowSourceAfterResyncAndUnmask) {
  start_cluster({}, {}, choose_trigger());
  execute_command(*cluster, {Command::kMask, kReadout1});
  cluster->get_workload().fragment_intervals[1] = 30ms;
  simulator.run_for(500ms);
  execute_command(*cluster, {Command::kResync});
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kUnmask, kReadout1});
  simulator.run_for(15s);
  cluster->get_workload().fragment_intervals.clear();
  expect_only_masked_fragments_missing();
}

TEST_P(PathFailureRace, AwaitBacklogOfSlowSourceBeforeItsScheduledMask) {
  start_cluster({}, {}, choose_trigger());
  Command command{Command::kMask, kReadout1};
  command.from_event = get_seen_end() + 100;
  cluster->get_workload().fragment_intervals[1] = 60ms;
  execute_command(*cluster, command);
  simulator.run_for(4s);
  wait_for("the backlog is decided",
           [&] { return cluster->get_run().decided_below >= command.from_event; });
  cluster->get_workload().fragment_intervals.clear();
  expect_only_masked_fragments_missing();
}

// After its outage, the readout gets the triggers within its credit, and skips the others. Its
// source then delivers the fragments of the former, and no further trigger fires.
TEST_P(PathFailureRace, ExpectNoFragmentsForTriggersThatMaskedReadoutMissed) {
  start_cluster({"node=[{target='readout:1', buffer_size='32kB'}]", "trigger.rate=1kHz"});
  execute_command(*cluster, {Command::kMask, kReadout1});
  const std::vector<NodeId> filters = list_nodes({Role::kFilter});
  for (const NodeId filter : filters) cluster->get_process(filter).pause();
  cluster->get_workload().fragment_intervals[1] = 100us;
  cut_paths({kTriggerId}, {kReadout1});
  simulator.run_for(kOutage);
  EXPECT_GT(cluster->get_status(cluster->get_leader()).readouts[1].status.gap_end, 0);
  cluster->get_workload().fragment_intervals.clear();
  for (const NodeId filter : filters) cluster->get_process(filter).resume();
  finish_test();
  EXPECT_EQ(count_down_records(), 1);
}

TEST_P(PathFailureRace, PullHeldFragmentsOfSourceThatIsDown) {
  check_backlog_of_down_source(false);
}

TEST_P(PathFailureRace, PullHeldFragmentsOfDownSourceThatNoManagerHears) {
  check_backlog_of_down_source(true);
}

}  // namespace
}  // namespace talvik::simulation
