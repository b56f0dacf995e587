// Fragments that enter no event are saved raw. The checkers require that of each one beyond the
// run's count, and compare the raw batches with the disks.
#include "simulation/hardware_fixture.h"
#include "talvik/counter.h"

namespace talvik::simulation {
namespace {

class RawTailRace : public HardwareFixture {
 protected:
  /// Every source but 0 misses a trigger while the trigger node is down, and then the hardware
  /// loses power.
  void lose_power_after_missed_trigger(uint16_t source_count = 2) {
    start_hardware({fmt::format("cluster.readouts={}", source_count), "cluster.storage_nodes=3",
                    "manager.source_timeout=3s"});
    cluster->stop_node(kTriggerId, StopMode::kKill);
    missed_event = get_hardware_run().get_next_event() + 50;
    get_hardware().should_miss_trigger = [this](SourceId source, EventNumber event) {
      return source > 0 && event == missed_event;
    };
    simulator.run_for(500ms);
    get_hardware().lose_power();
    get_hardware().should_miss_trigger = nullptr;
    cluster->start_node(kTriggerId);
  }

  /// Returns the first message of `type` as soon as it is sent.
  Message wait_for_message(MessageType type) {
    std::optional<Message> sent;
    cluster->on_send = [&](const Message& message) {
      if (message.type == type && !sent) sent = message;
    };
    simulator.run_until([&] { return sent.has_value(); }, 20s, 20us);
    cluster->on_send = nullptr;
    return sent.value();
  }

  void expect_whole_tail() {
    wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
    const RunHistory& run = finish_test();
    EXPECT_TRUE(run.is_count_lower_bound);
    EXPECT_EQ(run.decided_below, missed_event);
    EXPECT_EQ(run.raw_fragments.size(),
              2 * (get_hardware_run().get_next_event() - missed_event) - 1);
  }

  /// Gives the next fragment of source 1 an implausible number. Returns its stamp once it is read.
  int64_t create_raw_fragment() {
    std::optional<int64_t> stamp_ns;
    get_hardware().faulty_sources = 1U << 1;
    get_faults().on_fragments = [&](SourceId source, const talvik_fragment_batch& batch,
                                    size_t& count) {
      if (source != 1 || count == 0 || stamp_ns) return;
      FragmentHeader& header = *batch.fragments[0];
      header.event += uint64_t{1} << 40;
      header.checksum = compute_fragment_checksum(header);
      stamp_ns = header.trigger_time_ns;
    };
    simulator.run_until([&] { return stamp_ns.has_value(); }, 1s, 20us);
    get_faults().on_fragments = nullptr;
    return stamp_ns.value();
  }

  /// Sends SIGTERM to readout:1, and returns the time until its exit.
  Duration restart_readout() {
    const Duration start_time = simulator.get_time();
    cluster->request_restart(kReadout1, 100ms);
    simulator.run_until([&] { return !cluster->get_process(kReadout1).is_running(); }, 2s, 1ms);
    return simulator.get_time() - start_time;
  }

  EventNumber missed_event = 0;
};

TEST_P(RawTailRace, SaveTailThroughAnotherFilter) {
  lose_power_after_missed_trigger();
  const NodeId filter = wait_for_message(RawWrite::kType).receiver;
  cluster->get_process(filter).pause();
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  cluster->get_process(filter).resume();
  expect_whole_tail();
}

TEST_P(RawTailRace, SaveTailAcrossFailover) {
  lose_power_after_missed_trigger();
  wait_for_message(GetParam() % 2 == 0 ? RawReport::kType : RawCommit::kType);
  restart_node(cluster->get_leader(), StopMode::kPowerLoss);
  expect_whole_tail();
}

TEST_P(RawTailRace, KeepRunOpenWhileNoStorageNodeWorks) {
  lose_power_after_missed_trigger();
  wait_for_message(RawWrite::kType);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kStorage) cluster->stop_node(node, StopMode::kPowerLoss);
  }
  simulator.run_for(10s);
  EXPECT_EQ(cluster->get_run().state, RunState::kDraining);
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  expect_whole_tail();
}

TEST_P(RawTailRace, RestoreTailOfLostDisk) {
  lose_power_after_missed_trigger();
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  const NodeId node{Role::kStorage, get_records<RawBatch>().at(0).storage_nodes[0]};
  restart_node(node, StopMode::kEmptyDisk);
  expect_whole_tail();
}

TEST_P(RawTailRace, SaveDisagreeingFragmentsOfCountedEvents) {
  // Without records, no source enters an event whose stamps differ.
  const bool has_records = GetParam() % 2 == 0;
  start_hardware({"cluster.readouts=3"}, {.record_capacity = has_records ? SIZE_MAX : 0});
  const EventNumber first_event = get_hardware_run().get_next_event() + 10;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == 1 && event == first_event;
  };
  wait_for("the counters are reset", [&] { return !get_hardware_run().reset_events.empty(); });
  get_hardware().should_miss_trigger = nullptr;
  const RunHistory& run = finish_test();
  for (EventNumber event = first_event + 1; event < get_hardware_run().reset_events[0] - 1;
       ++event) {
    const int64_t stamp_ns = get_hardware_run().trigger_times_ns.at(event);
    EXPECT_TRUE(run.raw_fragments.contains({1, stamp_ns})) << event;
    EXPECT_EQ(run.raw_fragments.contains({0, stamp_ns}), !has_records) << event;
  }
}

TEST_P(RawTailRace, RestoreRawBatchOfLedgerFileWhoseEventsArePruned) {
  start_hardware(
      {"trigger.rate=500Hz", "manager.commit_interval=2ms", "trigger.luminosity_block=20s"});
  const EventNumber missed_trigger = get_hardware_run().get_next_event() + 10;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == 1 && event == missed_trigger;
  };
  simulator.run_for(21s);
  ASSERT_GE(entries.size(), 2 * kLedgerFileEntries + 200);
  get_hardware().should_miss_trigger = nullptr;
  const LuminosityBlockPrune prune =
      cluster->get_checker().get_storage().get_possible_prunes().back();
  execute_command(*cluster, {.kind = Command::kPruneBlocks,
                             .run = 1,
                             .force = true,
                             .pruned_blocks = prune,
                             .recorded_blocks = {.run_id = "run",
                                                 .block_count = prune.block_count,
                                                 .event_count = 1,
                                                 .end_event = prune.end_event,
                                                 .prunable_end = prune.end_event}});
  ASSERT_EQ(get_records<LuminosityBlockPrune>().size(), 1);
  ASSERT_GE(get_raw_batch_block(get_records<RawBatch>().at(0).first_event), prune.block_count);
  restart_node({Role::kStorage, get_records<RawBatch>().at(0).storage_nodes[0]},
               StopMode::kEmptyDisk);
  finish_test();
}

TEST_P(RawTailRace, MarkCountOfCounterThatFreezesWithoutRecords) {
  start_hardware({"trigger.luminosity_block=1s"}, {.record_capacity = 0});
  const EventNumber frozen_count = get_hardware_run().get_next_event() + 100;
  get_faults().on_counters = [=](talvik_trigger_counters& counters, int& /*result*/) {
    counters.next_event = std::min(counters.next_event, frozen_count);
  };
  get_hardware().frozen_count = frozen_count;
  // Even seeds stop the run within a few triggers.
  simulator.run_until([&] { return get_hardware_run().get_next_event() > frozen_count; }, 1s, 20us);
  if (GetParam() % 2 == 1) simulator.run_for(3s);
  stop_run();
  get_faults() = {};
  const RunHistory& run = finish_test();
  EXPECT_TRUE(run.is_count_lower_bound);
  EXPECT_EQ(run.decided_below, frozen_count);
  EXPECT_EQ(run.raw_fragments.size(), cluster->get_config().cluster.readouts *
                                          (get_hardware_run().get_next_event() - frozen_count));
  const Duration freeze_time(get_hardware_run().trigger_times_ns.at(frozen_count));
  for (const TriggerProgress& block : get_records<TriggerProgress>()) {
    if (!block.ends_luminosity_block) continue;
    EXPECT_EQ(block.uncertainty.flags != 0, block.interval.end_time > freeze_time);
  }
}

TEST_P(RawTailRace, FlagCountThatNoReadoutCanConfirm) {
  start_hardware({"trigger.luminosity_block=20s"}, {.record_capacity = 0});
  for (SourceId source = 0; source < cluster->get_config().cluster.readouts; ++source)
    restart_node({Role::kReadout, source}, StopMode::kLostBuffer);
  wait_for_events(500);
  get_hardware().should_miss_trigger = [](SourceId, EventNumber) { return true; };
  simulator.run_for(100ms);
  stop_run();
  get_hardware().should_miss_trigger = nullptr;
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware_run().get_next_event());
  EXPECT_EQ(get_records<TriggerProgress>().back().uncertainty.flags, Uncertainty::kCountDisputed);
  finish_test();
}

TEST_P(RawTailRace, MarkCountAfterPowerLossWithEmptyTriggerDisk) {
  start_hardware({"cluster.readouts=2", "manager.source_timeout=3s"});
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  simulator.run_for(300ms);
  get_hardware().lose_power();
  for (SourceId source = 0; source < 2; ++source) {
    if ((GetParam() >> source) % 2 == 1)
      restart_node({Role::kReadout, source}, StopMode::kLostBuffer);
  }
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_TRUE(finish_test().is_count_lower_bound);
}

class NarrowCounterRace : public RawTailRace {
 protected:
  /// Source 1, whose counter has 8 bits, misses a trigger while the trigger node is out. The
  /// hardware then loses its power. Returns the missed event.
  EventNumber run_outage(bool does_counter_lag) {
    start_hardware({"cluster.readouts=2", "manager.source_timeout=3s"});
    get_hardware().faulty_sources = UINT64_MAX;
    cluster->stop_node(kTriggerId, StopMode::kKill);
    const EventNumber lost_event = get_hardware_run().get_next_event() + 50 + 100 * GetParam();
    get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
      return source == 1 && event == lost_event;
    };
    get_faults().on_fragments = [=](SourceId source, const talvik_fragment_batch& batch,
                                    size_t& count) {
      for (FragmentHeader* header : std::span(batch.fragments, count)) {
        if (source == 1 && header->event >= lost_event && !does_counter_lag) ++header->event;
        header->event = talvik_extend_counter(header->event, 8, 0, batch.reference_event);
        header->checksum = compute_fragment_checksum(*header);
      }
    };
    simulator.run_for(800ms);
    get_hardware().lose_power();
    cluster->start_node(kTriggerId);
    wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
    get_faults() = {};
    return lost_event;
  }
};

TEST_P(NarrowCounterRace, CountAllEventsBeyondLostFragment) {
  const EventNumber lost_event = run_outage(/*does_counter_lag=*/false);
  ASSERT_GT(get_hardware_run().get_next_event(), lost_event + 512);
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware_run().get_next_event());
  EXPECT_EQ(cluster->get_run().incomplete_count, 1);
}

TEST_P(NarrowCounterRace, SaveTailOfNarrowCounters) {
  const EventNumber lost_event = run_outage(/*does_counter_lag=*/true);
  const RunHistory& run = cluster->get_run();
  EXPECT_EQ(run.decided_below, lost_event);
  ASSERT_GT(get_hardware_run().get_next_event(), run.decided_below + 512);
  for (EventNumber event = lost_event + 1; event < get_hardware_run().get_next_event(); ++event)
    ASSERT_TRUE(run.raw_fragments.contains({1, get_hardware_run().trigger_times_ns[event]}));
}

INSTANTIATE_TEST_SUITE_P(Timing, NarrowCounterRace, testing::Range<uint64_t>(0, 4));

// The second fragment would wait for the interval between two raw batches.
TEST_P(RawTailRace, SaveRawFragmentsAtOnceBeforePlannedExit) {
  start_hardware();
  const std::array stamps_ns{create_raw_fragment(), create_raw_fragment()};
  EXPECT_LT(restart_readout(), 300ms);
  const RunHistory& run = finish_test();
  for (const int64_t stamp_ns : stamps_ns) EXPECT_TRUE(run.raw_fragments.contains({1, stamp_ns}));
}

TEST_P(RawTailRace, SaveRawFragmentsBeforePlannedExitWithoutTriggerNode) {
  start_hardware();
  const std::array stamps_ns{create_raw_fragment(), create_raw_fragment()};
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(100ms);
  restart_readout();
  cluster->start_node(kTriggerId);
  const RunHistory& run = finish_test();
  for (const int64_t stamp_ns : stamps_ns) EXPECT_TRUE(run.raw_fragments.contains({1, stamp_ns}));
}

TEST_P(RawTailRace, KeepRawFragmentsAcrossPlannedExitWhileNoFilterWorks) {
  start_hardware();
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) cluster->stop_node(node, StopMode::kKill);
  }
  const int64_t stamp_ns = create_raw_fragment();
  restart_readout();
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  EXPECT_TRUE(finish_test().raw_fragments.contains({1, stamp_ns}));
}

TEST_P(RawTailRace, SaveNothingRawInHealthyRun) {
  start_hardware();
  wait_for_events(1000);
  EXPECT_FALSE(finish_test().is_count_lower_bound);
  EXPECT_TRUE(get_records<RawBatch>().empty());
}

// Sources 1 and 2 hold each fragment after the missed trigger under the number of the one before.
TEST_P(RawTailRace, SaveIntactTailOfLaggingSourceFromDamagedBuffer) {
  lose_power_after_missed_trigger(3);
  restart_node(kReadout1, StopMode::kDamagedBuffer);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.decided_below, missed_event);
  const auto is_of_restarted_source = [](const auto& fragment) { return fragment.first == 1; };
  EXPECT_GT(std::ranges::count_if(run.raw_fragments, is_of_restarted_source), 100);
}

INSTANTIATE_TEST_SUITE_P(Timing, RawTailRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
