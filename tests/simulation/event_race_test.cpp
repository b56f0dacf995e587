// The races that arise because the events of a block are decided and released one by one.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr uint32_t kBlockEvents = 8;

class EventRace : public Race {
 protected:
  /// Two filters get blocks of kBlockEvents, and have slots to spare while a test holds some.
  void start_farm(Workload workload = {}) {
    workload.should_hold = [this](uint16_t filter, EventNumber event) {
      return held_events[filter].contains(event);
    };
    start_cluster({"selection.slots=32", fmt::format("manager.block_events={}", kBlockEvents),
                   "trigger.rate=800Hz", "trigger.arrivals=periodic"},
                  workload);
  }

  /// Calls `handle_assignment` as each Assignment is sent, until it returns true.
  bool wait_for_assignment(
      const std::function<bool(EventRange, NodeId filter)>& handle_assignment) {
    bool is_handled = false;
    cluster->on_send = [&](const Message& message) {
      const auto assignment = message.decode_as<Assignment>();
      if (assignment && !is_handled)
        is_handled = handle_assignment(assignment->events, message.receiver);
    };
    wait_for("the block is assigned", [&] { return is_handled; });
    cluster->on_send = nullptr;
    return is_handled;
  }

  /// Takes the next whole block, and delays the messages of its filter to the managers until the
  /// other filter gets it too. The two functions run as the two assignments are sent.
  bool hedge_block(const std::function<void()>& handle_first,
                   const std::function<void()>& handle_hedge) {
    Network& network = cluster->get_network();
    wait_for_assignment([&](EventRange events, NodeId filter) {
      if (events.count != kBlockEvents) return false;
      block = events;
      first_filter = filter;
      network.should_delay = [filter](const Message& message) {
        return message.sender == filter && message.receiver.role == Role::kManager;
      };
      handle_first();
      return true;
    });
    return wait_for_assignment([&](EventRange events, NodeId filter) {
      if (events.first > block.first || events.get_end() <= block.first) return false;
      second_filter = filter;
      handle_hedge();
      return true;
    });
  }

  /// Holds every `step`-th event of `block` from `first_index` on, in the selection of `filter`.
  void hold_events(NodeId filter, uint32_t first_index, uint32_t step = 1) {
    for (uint32_t index = first_index; index < block.count; index += step) {
      held_events[filter.index].insert(block.first + index);
    }
  }

  bool is_decided(EventNumber event) {
    return cluster->get_checker().get_events().is_decided(1, event);
  }

  /// Waits until every event below `end_event` that no selection holds is decided.
  bool wait_for_unheld_events(EventNumber end_event) {
    return wait_for("the events that are not held are decided", [&] {
      for (EventNumber event = cluster->get_run().decided_below; event < end_event; ++event) {
        const bool is_held = held_events[0].contains(event) || held_events[1].contains(event);
        if (!is_held && !is_decided(event)) return false;
      }
      return true;
    });
  }

  /// Leaves the odd events of one block of each filter undecided.
  void create_holes() {
    const auto hold_block = [&](EventRange events, NodeId filter) {
      if (events.count < 2 || !held_events[filter.index].empty()) return false;
      block = events;
      first_filter = filter;
      hold_events(filter, 1, 2);
      return true;
    };
    wait_for_assignment(hold_block);
    // One filter has enough slots for every block.
    const NodeId drained_filter = first_filter;
    cluster->submit_command({Command::kDrain, drained_filter});
    wait_for_assignment(hold_block);
    execute_command(*cluster, {Command::kUndrain, drained_filter});
    wait_for_unheld_events(block.get_end() + kBlockEvents);
  }

  std::array<std::set<EventNumber>, 2> held_events;  // By filter.
  EventRange block;
  NodeId first_filter;
  NodeId second_filter;
};

TEST_P(EventRace, CommitFirstVerdictOfOverlappingReports) {
  start_farm({.accept_fraction = 0.6, .has_filter_verdicts = true});
  size_t shared_block_count = 0;
  for (uint32_t split_index = 1; split_index < kBlockEvents; ++split_index) {
    // The hedge decides the events below `split_index`. The first attempt has reported all.
    ASSERT_TRUE(hedge_block([] {}, [&] { hold_events(second_filter, split_index); }));
    wait_for_unheld_events(block.get_end());
    cluster->get_network().should_delay = nullptr;
    simulator.run_for(150ms);
    held_events = {};
    wait_for_unheld_events(block.get_end());
    std::set<uint16_t> winners;
    for (const BlockOutcome& outcome : get_outcomes()) {
      if (outcome.first_event < block.get_end() && outcome.get_events().end > block.first) {
        winners.insert(outcome.filter);
      }
    }
    shared_block_count += winners.size() - 1;
  }
  EXPECT_GT(shared_block_count, 0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(EventRace, BuildHedgeOfPartlyReleasedBlock) {
  start_farm();
  ASSERT_TRUE(hedge_block([&] { hold_events(first_filter, 1, 2); },
                          [&] { cluster->get_process(second_filter).pause(); }));
  cluster->get_network().should_delay = nullptr;
  wait_for_unheld_events(block.get_end());
  simulator.run_for(300ms);
  cluster->stop_node(first_filter, StopMode::kKill);
  held_events = {};

  bool has_released_fragment = false;
  cluster->on_send = [&](const Message& message) {
    if (message.type == FragmentResponse::kType && message.receiver == second_filter &&
        !message.payload.empty()) {
      const auto& fragment = *reinterpret_cast<const FragmentHeader*>(message.payload.data());
      has_released_fragment |= fragment.flags == kFragmentReleased;
    } else if (const auto report = message.decode_as<OutcomeReport>()) {
      simulator.require(report->outcome.missing.empty(), "missing source: event={}",
                        report->outcome.first_event);
    }
  };
  cluster->get_process(second_filter).resume();
  wait_for_unheld_events(block.get_end());
  EXPECT_TRUE(has_released_fragment);
  cluster->start_node(first_filter);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(EventRace, AdoptEventsAroundHolesAfterFailover) {
  start_farm();
  create_holes();
  // Only a checkpoint has the holes once their entries are trimmed.
  const uint64_t sequence = cluster->get_checker().get_position().sequence;
  ASSERT_TRUE(simulator.run_until(
      [&] { return cluster->get_log().contents.head.first_sequence > sequence; }, 60s, 100ms));

  std::set<EventNumber> reassigned_events;
  cluster->on_send = [&](const Message& message) {
    const EventRange events = message.decode_as<Assignment>().value_or(Assignment{}).events;
    for (EventNumber event = events.first; event < std::min(events.get_end(), block.get_end());
         ++event) {
      reassigned_events.insert(event);
    }
  };
  for (const uint16_t index : {0, 1}) restart_node({Role::kManager, index}, StopMode::kKill);
  restart_node(kFilter0, StopMode::kKill);
  const std::set<EventNumber> orphaned_events = std::exchange(held_events[0], {});
  wait_for_unheld_events(get_seen_end() + 100);
  EXPECT_EQ(reassigned_events, orphaned_events);
  held_events = {};
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(EventRace, ReleaseHolesAfterLostStatus) {
  start_farm({.large_fraction = 1});
  create_holes();
  execute_command(*cluster, {Command::kPause});
  const auto wait_for_held_count = [&](size_t count) {
    const size_t size = count * get_fragment_size(cluster->get_workload().max_payload_size);
    return wait_for("the readout holds only the undecided events", [&] {
      return cluster->get_status(cluster->get_leader()).readouts[0].status.held_bytes == size;
    });
  };
  ASSERT_TRUE(wait_for_held_count(held_events[0].size() + held_events[1].size()));

  // All but the oldest hole are decided while the manager's messages to the readout are lost.
  Network& network = cluster->get_network();
  network.block_link(cluster->get_leader(), kReadout0);
  const EventNumber oldest_event = cluster->get_run().decided_below;
  held_events = {{{oldest_event}, {oldest_event}}};
  wait_for_unheld_events(get_seen_end());
  simulator.run_for(300ms);
  network.break_connection(cluster->get_leader(), kReadout0, 1ms);
  network.unblock_link(cluster->get_leader(), kReadout0);
  EXPECT_TRUE(wait_for_held_count(1));
  held_events = {};
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(EventRace, KeepTriggeringPastSlowEvents) {
  start_farm({.large_fraction = 1});  // The buffers hold 0.8 s.
  create_holes();
  simulator.run_for(5s);
  held_events = {};
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.vetoed_count, 0);
  EXPECT_EQ(run.incomplete_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, EventRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
