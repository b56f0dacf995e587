// The races of the readout's buffer. The checkers run in all of them.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class ReadoutRace : public Race {
 protected:
  EventNumber get_next_event(RunNumber run = 1) {
    return cluster->get_hardware()->get_run(run).get_next_event();
  }
  /// Makes source 1 deliver a fragment whose stamp no trigger has.
  void inject_fragment(RunNumber run, EventNumber event) {
    const Workload& workload = cluster->get_workload();
    Bytes& fragment = cluster->get_hardware()->injected_fragments.emplace_back(
        get_fragment_size(workload.max_payload_size));
    workload.write_fragment(1, {event, 1, run}, reinterpret_cast<FragmentHeader*>(fragment.data()));
  }
  void stall_source(SourceId stalled_source, Duration duration) {
    cluster->get_hardware()->is_front_end_stalled =
        [=, this, end = simulator.get_time() + duration](SourceId source) {
          return source == stalled_source && simulator.get_time() < end;
        };
  }
  void stop_run() {
    execute_command(*cluster, {.kind = Command::kStop});
    wait_for("the run has stopped", [&] { return cluster->get_run().state == RunState::kStopped; });
  }
};

TEST_P(ReadoutRace, KeepMovedFragmentOfSlowEventIntact) {
  constexpr EventNumber kSlowEvent = 41;
  std::optional<uint16_t> holder;
  bool is_held = true;
  // The slow events are in more chunks than the buffer has, so their fragments must be moved.
  const auto should_hold = [&](uint16_t filter, EventNumber event) {
    if (event == kSlowEvent) holder = filter;
    return is_held && event >= kSlowEvent && event < 300 && event % 20 == 1;
  };
  start_cluster({"readout.buffer_size=4kB", "selection.slots=64", "filter.memory=4MB"},
                {.should_hold = should_hold});
  wait_for("later events are triggered", [&] { return get_seen_end() > 600; });
  ASSERT_EQ(cluster->get_run().decided_below, kSlowEvent);
  is_held = false;
  restart_node({Role::kFilter, holder.value()}, StopMode::kKill);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRace, LoseNoEventToOutOfRangeEventNumber) {
  start_cluster({}, {}, HardwareSettings{});
  stall_source(1, 500ms);
  inject_fragment(1, get_next_event() + (1 << 24));
  inject_fragment(1, get_next_event() + 3);
  wait_for_events(300);
  EXPECT_EQ(
      cluster->get_status(cluster->get_leader()).readouts[1].status.counters.discarded_fragments,
      1);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRace, AwaitSlowStartAndIgnoreStaleFragments) {
  start_cluster({}, {}, HardwareSettings{});
  stop_run();
  stall_source(1, 400ms);
  start_run(*cluster);
  wait_for("a trigger fires", [&] { return get_next_event(2) > 0; });
  for (const RunNumber run : {1, 2}) {
    for (EventNumber event = 0; event < 40; ++event) inject_fragment(run, event);
  }
  wait_for_events(100);
  EXPECT_EQ(cluster->get_run().incomplete_count, 0);
  finish_test();
}

TEST_P(ReadoutRace, EndRunWhoseLastFragmentIsDropped) {
  start_cluster({"trigger.rate=20Hz"}, {.fault_fraction = 0.6}, HardwareSettings{});
  const auto is_last_dropped = [&] {
    return cluster->get_workload().get_fault(0, 1, get_next_event() - 1) == FragmentFault::kDrop;
  };
  for (bool is_paused = false; !is_paused && simulator.get_failure().empty();) {
    wait_for("a fragment is dropped", is_last_dropped);
    execute_command(*cluster, {.kind = Command::kPause});
    simulator.run_for(50ms);
    is_paused = is_last_dropped();
    if (!is_paused) execute_command(*cluster, {.kind = Command::kResume});
  }
  stop_run();
  EXPECT_TRUE(is_last_dropped());
}

TEST_P(ReadoutRace, StopTimeoutWhileSourceIsHeldBack) {
  // Only an announced trigger starts the timeout of an event that has no room.
  start_cluster({"readout.buffer_size=24kB"}, {.max_payload_size = 1024, .has_flow_control = true});
  EventNumber resolved_below = 0;
  cluster->on_send = [&](const Message& message) {
    const auto status = message.decode_as<ReadoutStatus>();
    if (status && message.sender == kReadout1) resolved_below = status->resolved_below;
  };
  // Only fragments above the mean size exceed the room that the credit assumed.
  bool is_held_back = false;
  for (int attempt = 0; attempt < 20 && !is_held_back; ++attempt) {
    cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return true; };
    simulator.run_for(2500ms);
    is_held_back = resolved_below < get_seen_end();
    // The source needs some time to resume.
    cluster->get_workload().are_sources_stalled = true;
    cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return false; };
    simulator.run_for(400ms);
    cluster->get_workload().are_sources_stalled = false;
    wait_for_events(300);
  }
  EXPECT_TRUE(is_held_back);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(ReadoutRace, ResolveAnnouncedTriggersBeforeLateResync) {
  start_cluster({"trigger.rate=1kHz", "readout.buffer_size=400kB"});
  // The readout is declared down, so the resync does not wait for it. Then it gets its triggers and
  // the resync at once. Their events stay undecided meanwhile.
  cluster->get_process(kReadout1).pause();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kFilter && message.receiver.role == Role::kReadout;
  };
  simulator.run_for(100ms * GetParam());
  execute_command(*cluster, {Command::kResync});
  wait_for("the resync is committed", [&] { return get_records<Resync>().size() == 2; });
  const EventNumber origin = get_records<Resync>().back().counter_origin.value();
  simulator.run_for(50ms);
  // With an odd seed, the source also holds the fragments back.
  cluster->get_workload().are_sources_stalled = GetParam() % 2 == 1;
  cluster->get_process(kReadout1).resume();
  simulator.run_for(100ms);
  cluster->get_workload().are_sources_stalled = false;
  simulator.run_for(100ms);
  EXPECT_EQ(cluster->get_run().events.at(origin - 1).holding_sources, 0b111);
  finish_test();
}

// At any finite timeout, a late fragment and a lost one look alike.
TEST_P(ReadoutRace, SaveFragmentRawThatIsReorderedBeyondGapTimeout) {
  start_cluster({}, {.fault_fraction = 0.2});
  wait_for_events(1000);
  const std::vector<BlockOutcome> outcomes = get_outcomes();
  simulator.run_for(300ms);  // The late fragments of those events arrive.
  const RunHistory& run = finish_test();
  uint64_t late_count = 0;
  for (const BlockOutcome& outcome : outcomes) {
    for (const MissingRange& range : outcome.missing) {
      const EventNumber event = outcome.first_event + range.first_index;
      if (cluster->get_workload().get_fault(range.source, 1, event) != FragmentFault::kLate)
        continue;
      ++late_count;
      EXPECT_TRUE(
          run.raw_fragments.contains({range.source, *run.events.at(event).trigger_time_ns}));
    }
  }
  EXPECT_GT(late_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, ReadoutRace, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace talvik::simulation
