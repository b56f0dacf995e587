// A readout frees no fragment of an unmasked source unless its event or a raw batch has it.
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

class RawCreditRace : public HardwareFixture {
 protected:
  /// The link of source 1 fails, and its front end keeps the fragments in `backlog`.
  void cut_front_end() {
    get_hardware().faulty_sources = 1U << 1;
    get_faults().on_fragments = [this](SourceId source, const talvik_fragment_batch& batch,
                                       size_t& count) {
      if (source != 1) return;
      for (const FragmentHeader* header : std::span(batch.fragments, std::exchange(count, 0))) {
        const auto* start = reinterpret_cast<const uint8_t*>(header);
        backlog.emplace_back(start, start + get_fragment_size(header->payload_size));
      }
    };
  }

  void restore_front_end() {
    get_faults().on_fragments = nullptr;
    get_hardware().injected_fragments = std::exchange(backlog, {});
  }

  /// Gives the next `count` fragments of source 1 a wrong stamp, and returns those stamps.
  std::vector<int64_t> create_wrong_stamps(size_t count) {
    std::vector<int64_t> stamps_ns;
    get_hardware().faulty_sources = 1U << 1;
    get_faults().on_fragments = [&](SourceId source, const talvik_fragment_batch& batch,
                                    size_t& read_count) {
      for (FragmentHeader* header : std::span(batch.fragments, read_count)) {
        if (source != 1 || stamps_ns.size() == count) return;
        stamps_ns.push_back(++header->trigger_time_ns);
        header->checksum = compute_fragment_checksum(*header);
      }
    };
    simulator.run_until([&] { return stamps_ns.size() == count; }, 1s, 20us);
    get_faults().on_fragments = nullptr;
    return stamps_ns;
  }

  /// Returns the events of run 1 whose outcome lacks source 1.
  std::vector<EventNumber> list_missing_events() const {
    std::vector<EventNumber> events;
    for (const BlockOutcome& outcome : get_outcomes()) {
      for (const MissingRange& range : outcome.missing) {
        for (uint32_t index = 0; outcome.run == 1 && range.source == 1 && index < range.count;
             ++index) {
          events.push_back(outcome.first_event + range.first_index + index);
        }
      }
    }
    return events;
  }

  void expect_missing_fragments_are_raw() {
    const RunHistory& run = finish_test();
    const std::vector<EventNumber> events = list_missing_events();
    const auto is_raw = [&](EventNumber event) {
      return run.raw_fragments.contains({1, get_hardware_run().trigger_times_ns.at(event)});
    };
    EXPECT_FALSE(events.empty());
    EXPECT_EQ(std::ranges::count_if(events, is_raw), events.size());
    EXPECT_EQ(run.raw_fragments.size(), events.size());
  }

  std::deque<Bytes> backlog;
};

TEST_P(RawCreditRace, SaveFragmentsThatArriveBetweenLostAnswerAndRelease) {
  start_hardware({"manager.source_timeout=1s"});
  cut_front_end();
  wait_for("the source is down", [&] { return !get_records<SourceFailure>().empty(); });
  // Filters go on building events without the source, and none of them is committed.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == BatchWrite::kType;
  };
  simulator.run_for(200ms);
  restore_front_end();
  simulator.run_for(20ms);
  cluster->get_network().should_delay = nullptr;
  expect_missing_fragments_are_raw();
}

TEST_P(RawCreditRace, SaveDesynchronizedFragmentsOfReadoutThatMissesTheirCommit) {
  start_hardware({"manager.source_timeout=5s"});
  const std::vector<int64_t> stamps_ns = create_wrong_stamps(4);
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kManager && message.receiver == kReadout1;
  };
  wait_for("the outcomes commit", [&] { return list_missing_events().size() == stamps_ns.size(); });
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role != Role::kManager) continue;
    // Odd seeds leave only the ledger to know those events.
    if (GetParam() % 2 == 1) restart_node(node, StopMode::kKill);
    cluster->get_network().break_connection(node, kReadout1, 1ms);
  }
  if (GetParam() >= 2) restart_node(kReadout1, StopMode::kKill);
  simulator.run_for(10ms);
  const RunHistory& run = finish_test();
  for (const int64_t stamp_ns : stamps_ns) EXPECT_TRUE(run.raw_fragments.contains({1, stamp_ns}));
  EXPECT_EQ(run.raw_fragments.size(), stamps_ns.size());
}

TEST_P(RawCreditRace, KeepRunOpenUntilRawFragmentsOfExactCountAreSaved) {
  start_hardware({"manager.source_timeout=1s"});
  execute_command(*cluster, {Command::kPause});
  simulator.run_for(500ms);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) cluster->stop_node(node, StopMode::kKill);
  }
  FragmentHeader header{.event = uint64_t{1} << 40, .trigger_time_ns = 7, .run = 1, .source = 1};
  header.checksum = compute_fragment_checksum(header);
  get_hardware().injected_fragments.emplace_back(view_object(header).begin(),
                                                 view_object(header).end());
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(3s);
  EXPECT_EQ(cluster->get_run().state, RunState::kDraining);
  if (GetParam() % 2 == 1) restart_node(kReadout1, StopMode::kKill);
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  EXPECT_TRUE(finish_test().raw_fragments.contains({1, 7}));
}

TEST_P(RawCreditRace, SaveBacklogThatArrivesAfterLastOutcome) {
  start_hardware({"manager.source_timeout=3s"});
  cut_front_end();
  simulator.run_for(100ms);
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(100ms);
  restart_node(kReadout1, StopMode::kKill);
  wait_for("all events are decided",
           [&] { return cluster->get_run().decided_below == get_hardware_run().get_next_event(); });
  simulator.run_for(1s);
  restore_front_end();
  expect_missing_fragments_are_raw();
}

TEST_P(RawCreditRace, JoinFrontEndThatLosesItsLinkAfterItsStart) {
  start_hardware({"manager.source_timeout=2s"});
  stop_run();
  cut_front_end();
  get_faults().on_source_transition = [this](SourceId source, uint32_t kind, TransitionResult&) {
    if (source == 1 && kind == TALVIK_TRANSITION_JOIN) restore_front_end();
  };
  start_run(*cluster);
  wait_for_events(1000);
  for (const BlockOutcome& outcome : get_outcomes()) ASSERT_TRUE(outcome.missing.empty());
  get_faults() = {};
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, RawCreditRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
