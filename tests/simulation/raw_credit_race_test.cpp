// A readout frees no fragment of an unmasked source unless its event or a raw batch has it.
#include "format/segment_file.h"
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

  /// `source` delivers a fragment with an implausible number, and the stamp 7.
  void inject_wild_fragment(SourceId source) {
    FragmentHeader header{
        .event = uint64_t{1} << 40, .trigger_time_ns = 7, .run = 1, .source = source};
    header.checksum = compute_fragment_checksum(header);
    get_hardware().injected_fragments.emplace_back(view_object(header).begin(),
                                                   view_object(header).end());
  }

  /// Counts the published segments with raw batches.
  size_t count_raw_files() {
    size_t count = 0;
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role != Role::kStorage) continue;
      for (const auto& [path, inode] :
           cluster->get_disk(node).get_file_system().get_durable_files()) {
        const auto segment = parse_segment_name(path.substr(path.rfind('/') + 1));
        count += segment && is_raw_batch(segment->lowest_event) ? 1 : 0;
      }
    }
    return count;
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
  inject_wild_fragment(1);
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

TEST_P(RawCreditRace, SaveCorruptFragment) {
  start_hardware();
  cut_front_end();
  simulator.run_until([&] { return !backlog.empty(); }, 1s, 20us);
  backlog.front().front() ^= 1;  // In the checksum.
  restore_front_end();
  expect_missing_fragments_are_raw();
}

TEST_P(RawCreditRace, DeleteRawBatchWithItsLuminosityBlock) {
  start_hardware({"trigger.luminosity_block=200ms"});
  create_wrong_stamps(4);
  wait_for("a batch is committed", [&] { return !get_records<RawBatch>().empty(); });
  simulator.run_for(3s);
  ASSERT_GT(count_raw_files(), 0);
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
  simulator.run_for(1s);
  EXPECT_EQ(count_raw_files(), 0);
  finish_test();
}

TEST_P(RawCreditRace, PublishSegmentWithUncommittedRawBatchDuringRun) {
  start_hardware({"trigger.luminosity_block=200ms"});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == RawReport::kType && message.sender == kFilter0;
  };
  // Each source sends its first batch to another filter.
  for (SourceId source = 0; source < 2; ++source) inject_wild_fragment(source);
  simulator.run_for(300ms);
  restart_node(kFilter0, StopMode::kKill);
  cluster->get_network().should_delay = nullptr;
  wait_for("both batches are committed", [&] { return get_records<RawBatch>().size() == 2; });
  const uint64_t sequence = get_status().sequence;
  wait_for("every node has published them", [&] {
    return std::ranges::all_of(get_status().storage_nodes, [&](const StorageReport& node) {
      return node.status.published_sequence >= sequence;
    });
  });
  finish_test();
}

TEST_P(RawCreditRace, CommitRawBatchThatTakesLongerThanALuminosityBlock) {
  start_hardware({"trigger.luminosity_block=100ms"});
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) cluster->get_network().add_delay(node, kStorage0, 400ms);
    if (node.role == Role::kFilter)
      cluster->get_network().add_delay(node, {Role::kStorage, 1}, 400ms);
  }
  inject_wild_fragment(1);
  wait_for("the batch is committed", [&] { return !get_records<RawBatch>().empty(); });
  EXPECT_EQ(cluster->get_run().state, RunState::kRunning);
}

// Each fragment has the number of an event that the source does not answer. That
// outcome does not lack the source, and the readout knows neither its type nor its stamp.
TEST_P(RawCreditRace, SaveFragmentsOfLaggingPartialSourceThatMissesAnnouncements) {
  constexpr NodeId kPartialReadout{Role::kReadout, 2};
  start_cluster({"cluster.readouts=3", "trigger.rate=1kHz", "readout.buffer_size=200kB",
                 "manager.source_timeout=3s"},
                {.has_trigger_types = true}, HardwareSettings{});
  const EventNumber missed_event = get_hardware_run().get_next_event() + 5;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == kPartialReadout.index && event == missed_event;
  };
  cluster->get_network().block_link(kTriggerId, kPartialReadout);
  simulator.run_for(500ms);
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  cluster->get_network().break_connection(kTriggerId, kPartialReadout, 1ms);
  cluster->get_network().unblock_link(kTriggerId, kPartialReadout);
  simulator.run_for(2s);
  stop_run();
  size_t lost_count = 0;
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing) {
      const EventNumber event = outcome.first_event + range.first_index;
      const std::pair fragment(range.source, get_hardware_run().trigger_times_ns.at(event));
      // An event without a record also lacks the sources that do not answer its type.
      const bool has_fragment =
          event != missed_event &&
          get_hardware()
              .answered_types.at(range.source)
              .contains(cluster->get_run().events.at(event).trigger_type.value());
      lost_count += has_fragment && !cluster->get_run().raw_fragments.contains(fragment) ? 1 : 0;
    }
  }
  EXPECT_EQ(lost_count, 0);
  EXPECT_FALSE(cluster->get_run().raw_fragments.empty());
}

// The new process has never known the triggers of the fragments that it finds.
TEST_P(RawCreditRace, SaveUnverifiedFragmentsOfLaggingPartialSourceAfterCrash) {
  constexpr NodeId kPartialReadout{Role::kReadout, 2};
  start_cluster({"cluster.readouts=3", "trigger.rate=1kHz", "readout.buffer_size=200kB",
                 "manager.source_timeout=3s"},
                {.has_trigger_types = true}, HardwareSettings{});
  const EventNumber missed_event = get_hardware_run().get_next_event() + 5;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == kPartialReadout.index && event == missed_event;
  };
  cluster->get_network().block_link(kTriggerId, kPartialReadout);
  simulator.run_for(500ms);
  cluster->stop_node(kPartialReadout, StopMode::kKill);
  cluster->get_network().unblock_link(kTriggerId, kPartialReadout);
  cluster->start_node(kPartialReadout);
  simulator.run_for(2s);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, RawCreditRace, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace talvik::simulation
