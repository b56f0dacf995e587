// The races that arise because filters hold back reports, and timeouts allow for a backlog.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class OverloadRace : public Race {
 protected:
  bool is_decided(EventNumber event) {
    return cluster->get_checker().get_events().is_decided(1, event);
  }

  uint64_t get_epoch() { return cluster->get_log().contents.head.epoch; }

  /// Returns the filter and the events of the next assignment, as it is sent.
  std::pair<NodeId, EventRange> wait_for_assignment() {
    std::optional<std::pair<NodeId, EventRange>> block;
    cluster->on_send = [&](const Message& message) {
      const auto assignment = message.decode_as<Assignment>();
      if (assignment && !block) block = {message.receiver, assignment->events};
    };
    wait_for("a block is assigned", [&] { return block.has_value(); });
    cluster->on_send = nullptr;
    return block.value();
  }

  void block_filters(NodeId manager) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role != Role::kFilter) continue;
      cluster->get_network().block_link(node, manager);
      blocked_links.emplace_back(node, manager);
    }
  }

  void unblock_filters() {
    for (const auto& [filter, manager] : std::exchange(blocked_links, {})) {
      cluster->get_network().unblock_link(filter, manager);
    }
  }

  /// Lengthens the queue of the reports that the active manager receives.
  void add_receive_delay(Duration delay) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter) {
        cluster->get_network().add_delay(node, cluster->get_leader(), delay);
      }
    }
  }

  std::vector<std::pair<NodeId, NodeId>> blocked_links;
};

TEST_P(OverloadRace, DecideEventsWhoseReportDiesWithItsFilter) {
  start_cluster();
  const auto [filter, events] = wait_for_assignment();
  bool has_verdict = false;
  cluster->get_network().should_delay = [&, sender = filter](const Message& message) {
    if (message.sender != sender || message.receiver.role != Role::kManager) return false;
    has_verdict = true;
    return true;
  };
  wait_for("the filter reports", [&] { return has_verdict; });
  cluster->stop_node(filter, StopMode::kKill);
  const EventNumber event = events.first;
  wait_for("its event is decided", [&] { return is_decided(event); });
  cluster->start_node(filter);
  finish_test();
}

TEST_P(OverloadRace, RepeatUncommittedReportsToNewManager) {
  start_cluster({"cluster.managers=3"}, {.accept_fraction = 0});
  const NodeId leader = cluster->get_leader();
  std::optional<EventNumber> event;
  size_t reassignment_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto report = message.decode_as<ProgressReport>();
    for (size_t index = 0; report && index < report->attempts.size() && !event; ++index) {
      const AttemptProgress& progress = report->attempts[index];
      if (!progress.rejected.empty()) event = progress.events.first + progress.rejected[0].index;
    }
    const auto assignment = message.decode_as<Assignment>();
    if (assignment && event >= assignment->events.first && event < assignment->events.get_end()) {
      ++reassignment_count;
    }
  };
  // wait_for polls less often than the manager commits.
  ASSERT_TRUE(simulator.run_until([&] { return event.has_value(); }, 1s, 10us));
  ASSERT_FALSE(is_decided(*event));
  restart_node(leader, StopMode::kKill);
  wait_for("the event is decided", [&] { return is_decided(event.value()); });
  EXPECT_EQ(reassignment_count, 0) << "lost report: the event was selected again";
  finish_test();
}

TEST_P(OverloadRace, HedgeNothingAfterStallOfManager) {
  start_cluster({"cluster.managers=1", "trigger.rate=2kHz"});
  const NodeId leader = cluster->get_leader();
  for (int round = 0; round < 5; ++round) {
    wait_for_assignment();
    cluster->get_network().should_delay = [&](const Message& message) {
      return message.receiver == leader;
    };
    simulator.run_for(140ms);
    cluster->get_network().should_delay = nullptr;
    wait_for_events(400);
  }
  EXPECT_EQ(cluster->get_status(leader).hedge_count, 0) << "needless hedge: no filter has failed";
  finish_test();
}

TEST_P(OverloadRace, HedgeDeadFilterDuringLastingBacklog) {
  start_cluster({"cluster.managers=1", "cluster.filters=3"});
  add_receive_delay(150ms);
  wait_for_events(200);
  const auto [filter, events] = wait_for_assignment();
  cluster->get_network().should_delay = [sender = filter](const Message& message) {
    return message.sender == sender;
  };
  simulator.run_for(2s);
  EXPECT_TRUE(is_decided(events.first)) << "cancelled hedge: the event is undecided";
  add_receive_delay(-150ms);
  finish_test();
}

TEST_P(OverloadRace, HedgeFilterThatIsCutOffFromStorageAfterBatchesWaitedLong) {
  start_cluster({"cluster.filters=3", "cluster.storage_nodes=2"}, {.accept_fraction = 1});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == BatchWriteResult::kType;
  };
  simulator.run_for(8s);
  cluster->get_network().should_delay = nullptr;
  const EventNumber delayed_end = get_seen_end();
  wait_for("the delayed events are decided",
           [&] { return cluster->get_run().decided_below >= delayed_end; });
  cluster->get_network().should_delay = [sender =
                                             wait_for_assignment().first](const Message& message) {
    return message.sender == sender && message.receiver == kStorage0;
  };
  simulator.run_for(200ms);
  const EventNumber seen_end = get_seen_end();
  ASSERT_LT(cluster->get_run().decided_below, seen_end);
  simulator.run_for(3s);
  EXPECT_GE(cluster->get_run().decided_below, seen_end) << "late hedge: an event is undecided";
  finish_test();
}

TEST_P(OverloadRace, ResignToStandbyThatReachesTheFilters) {
  start_cluster({"cluster.managers=2", "cluster.filters=7", "cluster.readouts=2"});
  const NodeId leader = cluster->get_leader();
  const uint64_t epoch = get_epoch();
  block_filters(leader);
  wait_for("a standby takes over", [&] { return cluster->get_leader() != leader; });
  wait_for_events(100);
  EXPECT_EQ(get_epoch(), epoch + 1);
  unblock_filters();
  finish_test();
}

TEST_P(OverloadRace, StayActiveIfNoStandbyReachesTheFilters) {
  start_cluster({"cluster.managers=2", "cluster.filters=7", "cluster.readouts=2"});
  const uint64_t epoch = get_epoch();
  for (const uint16_t manager : {0, 1}) block_filters({Role::kManager, manager});
  simulator.run_for(5s);
  EXPECT_EQ(get_epoch(), epoch) << "needless failover: the standby hears no more";
  unblock_filters();
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timings, OverloadRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
