// `talvik ctl restart`. The simulator has no etcd members.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "config/membership.h"
#include "config/syntax/node_list.h"
#include "format/time_accounting.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kRestartTimeout = 60s;

class PlannedRestart : public HardwareFixture {
 protected:
  void start_hardware(const std::vector<std::string>& overrides = {}) {
    HardwareFixture::start_hardware(overrides);
    record_steps();
  }

  void record_steps() {
    cluster->on_planned_restart = [this](NodeId node) {
      if (steps.empty() || simulator.get_time() > restart_time + 50ms) steps.emplace_back();
      restart_time = simulator.get_time();
      steps.back().insert(std::ranges::lower_bound(steps.back(), node), node);
    };
    wait_for("all nodes are connected", [&] {
      const std::vector<BuildReport> builds = get_status().builds;
      return !builds.empty() && builds[0].nodes == format_node_selectors(list_processes());
    });
  }

  std::vector<NodeId> list_processes() {
    return list_process_nodes(cluster->get_config(), cluster->get_nodes());
  }

  void begin_restart(std::vector<NodeId> nodes) {
    execute_command(*cluster, {.kind = Command::kRestart, .nodes = std::move(nodes)});
  }

  /// Returns the last record of the restart.
  NodeRestart finish_restart(Duration timeout = kRestartTimeout) {
    NodeRestart restart;
    wait_until(
        *cluster, "the restart ends",
        [&, index = size_t{0}]() mutable {
          for (; index < entries.size(); ++index) {
            for (const LedgerRecord& record : entries[index].records) {
              if (const auto* latest = std::get_if<NodeRestart>(&record)) restart = *latest;
            }
          }
          return restart.id != 0 && !restart.is_in_progress();
        },
        timeout);
    return restart;
  }

  void expect_success() {
    const NodeRestart restart = finish_restart();
    EXPECT_EQ(restart.error, "");
    EXPECT_THAT(restart.remaining_nodes, testing::IsEmpty());
    wait_for_events(100);
    EXPECT_EQ(get_status().counts.incomplete, 0);
  }

  std::vector<std::string> list_steps() const {
    std::vector<std::string> names(steps.size());
    std::ranges::transform(steps, names.begin(), format_node_selectors);
    return names;
  }

  std::vector<std::vector<NodeId>> steps;  // The nodes that have restarted together.
  Duration restart_time{};
};

TEST_P(PlannedRestart, RestartEachNodeOnceWithoutIncompleteEvents) {
  start_hardware();
  const NodeId leader = cluster->get_leader();
  const NodeId standby{Role::kManager, static_cast<uint16_t>(1 - leader.index)};
  begin_restart(list_processes());
  expect_success();
  EXPECT_THAT(list_steps(),
              ElementsAre("filter:0", "filter:1", "storage:0", "storage:1", "storage:2",
                          format_node_id(standby), format_node_id(leader), "trigger:0", "readout:0",
                          "readout:1-2"));
  EXPECT_LT(sum_dead_times(get_status().dead_times), 600ms);
  finish_test();
}

TEST_P(PlannedRestart, DrainFiltersAndStorageNodes) {
  start_hardware();
  std::map<NodeId, Duration> work_times;
  cluster->on_send = [&](const Message& message) {
    if (message.type == MessageType::kAssignment || message.type == MessageType::kBatchWrite)
      work_times[message.receiver] = simulator.get_time();
  };
  cluster->on_planned_restart = [&](NodeId node) {
    EXPECT_GT(simulator.get_time(), work_times[node] + 20ms) << "undrained node:";
  };
  begin_restart({kFilter0, {Role::kFilter, 1}, kStorage0, {Role::kStorage, 1}});
  expect_success();
  EXPECT_EQ(get_status().counts.reassigned, 0);
  EXPECT_EQ(sum_dead_times(get_status().dead_times), 0ns);
  finish_test();
}

TEST_P(PlannedRestart, RestartTheOnlyManagerAndFilterAndSharedReadoutProcesses) {
  start_hardware({"cluster.managers=1", "cluster.filters=1", "cluster.storage_nodes=2",
                  "cluster.readouts=4", "cluster.sources_per_process=2"});
  begin_restart(list_processes());
  expect_success();
  EXPECT_THAT(list_steps(), ElementsAre("filter:0", "storage:0", "storage:1", "manager:0",
                                        "trigger:0", "readout:0", "readout:2"));
  finish_test();
}

TEST_P(PlannedRestart, RestartNoNodeTwiceAcrossFailovers) {
  start_hardware();
  std::vector<NodeId> nodes = list_processes();
  std::erase_if(nodes, [](NodeId node) { return node.role == Role::kManager; });
  std::vector<NodeId> restarted_nodes;
  cluster->on_planned_restart = [&](NodeId node) {
    restarted_nodes.push_back(node);
    simulator.schedule(simulator.draw_duration(0ns, 500ms),
                       [this] { restart_node(cluster->get_leader(), StopMode::kKill); });
  };
  begin_restart(nodes);
  expect_success();
  EXPECT_THAT(restarted_nodes, testing::UnorderedElementsAreArray(nodes));
  finish_test();
}

TEST_P(PlannedRestart, AcceptTheCommandOnceAnAbsentNodeHasReconnected) {
  start_hardware();
  cluster->stop_node(kFilter0, StopMode::kKill);
  wait_for("the manager misses it", [&] { return !get_status().filters[0].connected; });
  simulator.schedule(1s, [this] { cluster->start_node(kFilter0); });
  begin_restart({kFilter0});
  expect_success();
  EXPECT_THAT(list_steps(), ElementsAre("filter:0"));
  finish_test();
}

TEST_P(PlannedRestart, RefuseTheRestartOfANodeThatIsAlreadyHung) {
  start_hardware({"trigger.rate=20Hz"});
  for (const NodeId node : {kFilter0, kStorage0, kReadout1, kTriggerId}) {
    cluster->get_process(node).pause();
    simulator.run_for(5s);
    cluster->submit_command({.kind = Command::kRestart, .nodes = {node}});
    simulator.run_for(4s);
    EXPECT_FALSE(cluster->has_pending_commands());
    EXPECT_EQ(get_status().restart.id, 0) << format_node_id(node);
    cluster->get_process(node).resume();
    wait_for_events(20);
  }
  finish_test();
}

TEST_P(PlannedRestart, SkipAHungNodeWithForce) {
  start_hardware({"trigger.rate=20Hz"});
  cluster->get_process(kReadout1).pause();
  simulator.run_for(5s);
  execute_command(*cluster,
                  {.kind = Command::kRestart, .force = true, .nodes = {kFilter0, kReadout1}});
  EXPECT_EQ(get_status().restart.remaining_nodes, "filter:0");
  cluster->get_process(kReadout1).resume();
  EXPECT_EQ(finish_restart().error, "");
  EXPECT_THAT(list_steps(), ElementsAre("filter:0"));
  finish_test();
}

// Expected failure: ActiveManager::is_hung omits managers, so the restart waits for the check.
TEST_P(PlannedRestart, RefuseTheRestartOfAStandbyThatIsAlreadyHung) {
  start_hardware({"trigger.rate=20Hz"});
  const NodeId standby{Role::kManager, static_cast<uint16_t>(1 - cluster->get_leader().index)};
  cluster->get_process(standby).pause();
  simulator.run_for(5s);
  cluster->submit_command({.kind = Command::kRestart, .nodes = {standby}});
  simulator.run_for(10s);
  const std::string wait_reason = get_status().restart.wait_reason;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_reason, ""), "the check of the installed program");
  cluster->get_process(standby).resume();
  expect_success();
  finish_test();
}

TEST_P(PlannedRestart, RestartNothingIfOneProgramFailsItsCheck) {
  start_hardware();
  cluster->program_errors[kReadout1] = "it is too old";
  begin_restart(list_processes());
  const NodeRestart restart = finish_restart();
  EXPECT_EQ(restart.error, "the installed program cannot run readout:1: it is too old");
  EXPECT_EQ(restart.remaining_nodes, list_processes());
  EXPECT_THAT(steps, testing::IsEmpty());
  finish_test();
}

TEST_P(PlannedRestart, SpareTheOtherReadoutsIfTheTrialCrashes) {
  start_hardware();
  begin_restart({kReadout0, kReadout1, {Role::kReadout, 2}});
  wait_for("the trial",
           [&] { return get_status().restart.wait_reason.starts_with("complete events"); });
  restart_node(kReadout0, StopMode::kKill);
  EXPECT_EQ(finish_restart().error, "the new process has failed on readout:0");
  EXPECT_THAT(list_steps(), ElementsAre("readout:0"));
  finish_test();
}

TEST_P(PlannedRestart, WaitUntilAnAbsentStorageNodeIsReplaced) {
  start_hardware({"storage.timeout=2s"});
  const NodeId absent_node{Role::kStorage, 1};
  cluster->stop_node(absent_node, StopMode::kPowerLoss);
  wait_for("the manager misses it", [&] { return !get_status().storage_nodes[1].connected; });
  cluster->on_planned_restart = [&](NodeId) {
    const ClusterStatus status = get_status();
    EXPECT_FALSE(status.storage_nodes[1].up) << "early restart:";
    EXPECT_TRUE(has_two_copies_of_all(status.storage_nodes[2], status.storage_change_sequence));
  };
  begin_restart({kStorage0});
  expect_success();
  cluster->start_node(absent_node);
  finish_test();
}

TEST_P(PlannedRestart, TimeOutAndUndrainIfANodeHangs) {
  start_hardware({"trigger.rate=20Hz", "selection.create_timeout=1s"});
  begin_restart({kFilter0, {Role::kFilter, 1}});
  wait_for("the drain",
           [&] { return get_status().restart.wait_reason == "the drain of filter:0"; });
  cluster->get_process(kFilter0).pause();
  EXPECT_THAT(finish_restart(200s).error, HasSubstr("181 s for the new process of filter:0"));
  cluster->get_process(kFilter0).resume();
  cluster->stop_node({Role::kFilter, 1}, StopMode::kKill);
  wait_for_events(10);
  cluster->start_node({Role::kFilter, 1});
  finish_test();
}

TEST_P(PlannedRestart, KeepBufferedEventsWhileAReadoutStartsSlowly) {
  bool is_farm_stalled = false;
  start_cluster({"cluster.readouts=4", "cluster.sources_per_process=2", "cluster.filters=2"},
                {.should_hold = [&](uint16_t, EventNumber) { return is_farm_stalled; }});
  record_steps();
  const Duration source_timeout = cluster->get_config().manager.source_timeout;
  cluster->readout_start_delay = 6 * source_timeout;
  is_farm_stalled = true;
  begin_restart({kReadout0});
  wait_for("the exit", [&] { return !cluster->get_process(kReadout0).is_running(); });
  // The filters must pull their events again.
  for (const NodeId filter : {kFilter0, {Role::kFilter, 1}}) restart_node(filter, StopMode::kKill);
  is_farm_stalled = false;
  simulator.run_for(2 * source_timeout);
  restart_node(cluster->get_leader(), StopMode::kKill);
  expect_success();
  finish_test();
}

TEST_P(PlannedRestart, DeclareAReadoutDownOnceItsRestartIsCancelled) {
  start_hardware();
  cluster->readout_start_delay = 10 * cluster->get_config().manager.source_timeout;
  begin_restart({kReadout1});
  wait_for("the exit", [&] { return !cluster->get_process(kReadout1).is_running(); });
  execute_command(*cluster, {Command::kCancelRestart});
  wait_for("the source is down", [&] { return get_status().readouts[1].down; });
  EXPECT_FALSE(cluster->get_process(kReadout1).is_running());
  cluster->start_node(kReadout1);
  finish_test();
}

TEST_P(PlannedRestart, ReadAllFragmentsOfASlowSourceBeforeTheExit) {
  start_cluster({"trigger.rate=50Hz", "manager.source_timeout=5s"},
                {.fragment_intervals = {{1, 50ms}}});
  record_steps();
  wait_for("the source is 2 s behind", [&] {
    const ClusterStatus status = get_status();
    return status.triggered > status.readouts[1].status.resolved_below + 40;
  });
  begin_restart({kReadout1});
  expect_success();
  finish_test();
}

TEST_P(PlannedRestart, RepeatTheHoldIfALossySourceLacksItsLastFragment) {
  start_hardware({"trigger.rate=500Hz", "manager.source_timeout=10s"});
  get_hardware().faulty_sources = 1U << 1;
  // The link loses every tenth fragment, and all around the first hold.
  Duration outage_end{};
  get_faults().on_fragments = [&](SourceId source, const auto& batch, size_t& count) {
    if (source == 1 && count > 0 &&
        (simulator.get_time() < outage_end || batch.fragments[0]->event % 10 == 0)) {
      count = 0;
    }
  };
  wait_for_events(200);
  outage_end = simulator.get_time() + 400ms;
  const uint64_t generation = cluster->get_process(kReadout1).get_generation();
  begin_restart({kReadout1});
  simulator.run_for(500ms);
  get_faults() = {};
  simulator.run_for(2s);
  EXPECT_GT(cluster->get_process(kReadout1).get_generation(), generation);
  EXPECT_EQ(finish_restart().error, "");
  finish_test();
}

TEST_P(PlannedRestart, KeepAReadoutUntilTheTriggerNodeHoldsTheTriggers) {
  start_hardware({"trigger.rate=200Hz"});
  cluster->on_planned_restart = [&](NodeId) {
    simulator.schedule(0ns, [this] { cluster->stop_node(kTriggerId, StopMode::kKill); });
  };
  const uint64_t generation = cluster->get_process(kReadout1).get_generation();
  begin_restart({kReadout1});
  simulator.run_for(4s);
  EXPECT_FALSE(cluster->get_process(kTriggerId).is_running());
  EXPECT_EQ(cluster->get_process(kReadout1).get_generation(), generation);
  cluster->start_node(kTriggerId);
  expect_success();
  finish_test();
}

TEST_P(PlannedRestart, ResumeTheTriggersIfTheRestartOfAWaitingReadoutIsCancelled) {
  start_hardware({"trigger.rate=200Hz"});
  cluster->on_planned_restart = [&](NodeId) { cluster->get_process(kTriggerId).pause(); };
  const uint64_t generation = cluster->get_process(kReadout1).get_generation();
  begin_restart({kReadout1});
  simulator.run_for(2s);
  execute_command(*cluster, {Command::kCancelRestart});
  simulator.run_for(2s);
  cluster->get_process(kTriggerId).resume();
  simulator.run_for(2s);
  wait_for_events(200);
  EXPECT_EQ(cluster->get_process(kReadout1).get_generation(), generation);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

// A readout would wait for the step's timeout if one of these states gave it no final count.
TEST_P(PlannedRestart, RestartReadoutsThatArePausedMaskedOrBetweenRuns) {
  start_cluster({}, {.has_trigger_types = true},
                GetParam() % 2 == 0 ? std::optional(HardwareSettings{}) : std::nullopt);
  record_steps();
  for (const Command& command : {Command{.kind = Command::kMask, .target = kReadout1},
                                 Command{Command::kPause}, Command{Command::kStop}}) {
    execute_command(*cluster, command);
    entries.clear();
    begin_restart({kReadout0, kReadout1, {Role::kReadout, 2}});
    EXPECT_EQ(finish_restart(5s).error, "");
    for (const SourceId source : {0, 2})
      EXPECT_EQ(get_status().readouts[source].missing.get_total(), 0);
  }
}

TEST_P(PlannedRestart, FailIfTheNewProcessCrashesBeforeItsFirstReport) {
  start_hardware();
  cluster->readout_start_delay = 500ms;
  begin_restart({kReadout1});
  wait_for("the exit", [&] { return !cluster->get_process(kReadout1).is_running(); });
  cluster->start_node(kReadout1);
  restart_node(kReadout1, StopMode::kKill);
  EXPECT_EQ(finish_restart().error, "the new process has failed on readout:1");
  EXPECT_THAT(list_steps(), ElementsAre("readout:1"));
  finish_test();
}

TEST_P(PlannedRestart, RestartANodeThatHasCrashedBeforeItsStep) {
  start_hardware();
  begin_restart({kFilter0, kStorage0});
  wait_for("the first step", [&] { return !steps.empty(); });
  restart_node(kStorage0, StopMode::kKill);
  expect_success();
  EXPECT_THAT(list_steps(), ElementsAre("filter:0", "storage:0"));
  finish_test();
}

TEST_P(PlannedRestart, KeepTheLastManagerUntilAStandbyIsReady) {
  start_hardware();
  const NodeId leader = cluster->get_leader();
  const NodeId standby{Role::kManager, static_cast<uint16_t>(1 - leader.index)};
  cluster->stop_node(standby, StopMode::kKill);
  begin_restart({leader});
  simulator.run_for(3s);
  EXPECT_THAT(steps, testing::IsEmpty());
  cluster->start_node(standby);
  expect_success();
  finish_test();
}

TEST_P(PlannedRestart, SkipAFilterThatIsRetiredDuringTheRestart) {
  start_hardware({"cluster.filters=3"});
  const NodeId retired_filter{Role::kFilter, 2};
  begin_restart({kFilter0, retired_filter});
  wait_for("the first step", [&] { return !steps.empty(); });
  cluster->stop_node(retired_filter, StopMode::kKill);
  Membership members = get_membership(cluster->get_config());
  members.retired_nodes = {retired_filter};
  Process& manager = cluster->get_process(cluster->get_leader());
  manager.post(0ns, [&](Time now) { manager.get_node().handle_membership(members, now); });
  expect_success();
  EXPECT_THAT(list_steps(), ElementsAre("filter:0"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlannedRestart, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
