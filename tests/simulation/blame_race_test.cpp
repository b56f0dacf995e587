// Faults that concern several nodes alike. The dead time and the status must name no healthy node.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class BlameRace : public Race {
 protected:
  void prepare_cluster(Workload workload = {}) {
    start_cluster({"cluster.readouts=4", "cluster.storage_nodes=2", "trigger.rate=2kHz",
                   "readout.buffer_size=200kB"},
                  workload);
    simulator.run_for(1s);
  }

  std::vector<NodeId> list_nodes(Role role) {
    std::vector<NodeId> nodes = cluster->get_nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.role != role; });
    return nodes;
  }

  ClusterStatus get_status() { return cluster->get_status(cluster->get_leader()); }

  /// Returns the share of the dead time of an outage that is charged to `cause`.
  double measure_share(const std::vector<NodeId>& nodes, Role peer_role, BusyCause cause) {
    const auto change_links = [&](auto change) {
      for (const NodeId node : nodes) {
        for (const NodeId peer : list_nodes(peer_role)) {
          (cluster->get_network().*change)(node, peer);
          (cluster->get_network().*change)(peer, node);
        }
      }
    };
    change_links(&Network::block_link);
    simulator.run_for(8s);
    change_links(&Network::unblock_link);
    double total_s = 0;
    double cause_s = 0;
    for (const DeadTime& part : get_status().dead_times) {
      total_s += to_seconds(part.duration);
      if (part.cause == cause) cause_s += to_seconds(part.duration);
    }
    EXPECT_GT(total_s, 4);
    finish_test();
    return cause_s / total_s;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, BlameRace, testing::Range<uint64_t>(0, 4));

TEST_P(BlameRace, NameNoReadoutIfFiltersReachNone) {
  prepare_cluster();
  EXPECT_GT(measure_share(list_nodes(Role::kReadout), Role::kFilter, BusyCause::kReadout), 0.8);
}

TEST_P(BlameRace, NameNoStorageNodeIfFiltersReachNone) {
  prepare_cluster();
  EXPECT_GT(measure_share(list_nodes(Role::kStorage), Role::kFilter, BusyCause::kStorage), 0.8);
}

TEST_P(BlameRace, NameNoStorageNodeIfManagersReachNone) {
  prepare_cluster({.accept_fraction = 1});  // Only the kept events fill the buffers.
  EXPECT_GT(measure_share(list_nodes(Role::kStorage), Role::kManager, BusyCause::kStorage), 0.8);
}

TEST_P(BlameRace, NameNoPeerIfManyConnectionsOfTheTriggerAreLate) {
  prepare_cluster();
  for (const bool includes_managers : {false, true}) {
    cluster->get_network().should_delay = [=](const Message& message) {
      return message.receiver == kTriggerId &&
             (message.sender.role == Role::kManager ? includes_managers : message.sender.index < 2);
    };
    simulator.run_for(2s);
  }
  Duration named_time{};
  Duration total_time{};
  finish_test();
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    for (const DeadTime& part : block.interval.dead_times) {
      total_time += part.duration;
      if (part.cause.get_node().value_or(kTriggerId) != kTriggerId) named_time += part.duration;
    }
  }
  EXPECT_GT(total_time, 2s);
  EXPECT_LT(named_time, 300ms);
}

TEST_P(BlameRace, NameStorageNodeThatFiltersDoNotReach) {
  prepare_cluster();
  const NodeId node{Role::kStorage, 1};
  EXPECT_GT(measure_share({node}, Role::kFilter, node), 0.8);
}

TEST_P(BlameRace, NameNoFilterThatHasOnlyJustGotTheOldestEvent) {
  prepare_cluster();
  for (const NodeId filter : list_nodes(Role::kFilter))
    execute_command(*cluster, {Command::kDrain, filter});
  simulator.run_for(3s);
  for (const NodeId filter : list_nodes(Role::kFilter))
    execute_command(*cluster, {Command::kUndrain, filter});
  for (int step = 0; step < 1000; ++step, simulator.run_for(1ms))
    ASSERT_NE(get_status().bottleneck.reason, BusyCause::kSelection) << step;
  finish_test();
}

TEST_P(BlameRace, NameBuffersThatFillOnlyBriefly) {
  start_cluster({"cluster.readouts=4", "trigger.rate=1kHz", "readout.buffer_size=3kB"});
  const auto sum_dead_time = [&](BusyCause::Reason reason) {
    Duration total{};
    for (const DeadTime& part : get_status().dead_times)
      total += part.cause.reason == reason ? part.duration : 0ns;
    return total;
  };
  simulator.run_for(300ms);  // The manager has measured nothing of a run that has just begun.
  const Duration initial_time = sum_dead_time(BusyCause::kUnknown);
  simulator.run_for(10s);
  EXPECT_GT(sum_dead_time(BusyCause::kReadoutBuffer), 100ms);
  EXPECT_EQ(sum_dead_time(BusyCause::kUnknown), initial_time);
  finish_test();
}

TEST_P(BlameRace, KeepPullTotalsWhenFiltersRestart) {
  prepare_cluster();
  simulator.run_for(5s);
  const uint64_t request_count = get_status().pull_totals.requests;
  EXPECT_GT(request_count, 0);
  for (const NodeId filter : list_nodes(Role::kFilter)) restart_node(filter, StopMode::kKill);
  simulator.run_for(2s);
  EXPECT_GT(get_status().pull_totals.requests, request_count);
  finish_test();
}

TEST_P(BlameRace, NameStandbyOnlyIfItLacksNodeThatReports) {
  prepare_cluster();
  const NodeId standby{Role::kManager, static_cast<uint16_t>(get_status().active_manager == 0)};
  const auto restart_standby = [&] {
    restart_node(standby, StopMode::kKill);
    simulator.run_for(9s);
    return get_status().cut_off_standbys;
  };
  cluster->get_process(kFilter0).pause();
  EXPECT_TRUE(restart_standby().empty());
  cluster->get_process(kFilter0).resume();
  cluster->get_network().block_link(kFilter0, standby);
  EXPECT_EQ(restart_standby(), std::vector{standby.index});
  cluster->get_network().unblock_link(kFilter0, standby);
  finish_test();
}

}  // namespace
}  // namespace talvik::simulation
