// What the histogram files cover after a fault. The HistogramChecker checks their contents.
#include "format/histogram_file.h"
#include "simulation/race_fixture.h"
#include "wire/histogram_messages.h"

namespace talvik::simulation {
namespace {

class HistogramRace : public Race {
 protected:
  /// The four filters form a slot pool, and each gives other verdicts.
  void start_pool(bool has_histograms = true, const std::string& block_duration = "400ms",
                  const std::string& storage_timeout = "600ms") {
    start_cluster(
        {"cluster.filters=4", "selection.slots=2", "trigger.rate=130Hz",
         "storage.timeout=" + storage_timeout, "trigger.luminosity_block=" + block_duration},
        {.accept_fraction = 0.5,
         .error_fraction = 0.05,
         .event_selection_time = 30ms,
         .has_filter_verdicts = true,
         .has_histograms = has_histograms});
    wait_for_events(100);
  }

  /// Returns the sender of the next report of a rejected event.
  NodeId wait_for_builder() {
    std::optional<NodeId> builder;
    cluster->on_send = [&](const Message& message) {
      const auto report = message.decode_as<ProgressReport>();
      if (report && !report->attempts.empty() && !report->attempts[0].rejected.empty())
        builder = message.sender;
    };
    simulator.run_until([&] { return builder.has_value(); }, kProgressTimeout, 10us);
    cluster->on_send = nullptr;
    return builder.value();
  }

  /// Ends the run, and returns the events that the best file of each block lacks.
  int64_t count_omitted_events() {
    wait_for_events(100);
    cluster->submit_command({Command::kStop});
    wait_for("the run has stopped", [&] { return cluster->get_run().state == RunState::kStopped; });
    simulator.run_for(1s);
    std::map<uint32_t, int64_t> covered_counts;
    for (NodeId node = kStorage0; node.index < 3; ++node.index) {
      for (const auto& [path, inode] : cluster->get_disk(node).get_file_system().get_files()) {
        if (const auto file = parse_histogram_file(inode->contents)) {
          int64_t& count = covered_counts[file->header.luminosity_block];
          count = std::max<int64_t>(count, file->header.coverage.get_total());
        }
      }
    }
    int64_t omitted_count = 0;
    for (const auto& [run, block] : get_records<LuminosityBlock>()) {
      const auto event_count = static_cast<int64_t>(block.end_event - block.first_event);
      EXPECT_LE(covered_counts[block.luminosity_block], event_count);
      omitted_count += event_count - covered_counts[block.luminosity_block];
    }
    return omitted_count;
  }
};

TEST_P(HistogramRace, CoverEveryEvent) {
  start_pool();
  EXPECT_EQ(count_omitted_events(), 0);
}

TEST_P(HistogramRace, SendNothingWithoutHistograms) {
  start_pool(false);
  cluster->on_send = [](const Message& message) {
    EXPECT_NE(message.type, WinningEvents::kType);
    EXPECT_NE(message.type, HistogramReport::kType);
    EXPECT_NE(message.type, HistogramTotals::kType);
  };
  EXPECT_GT(count_omitted_events(), 200);
}

TEST_P(HistogramRace, CountHedgedEventsOnce) {
  start_pool();
  const NodeId builder = wait_for_builder();
  cluster->get_network().should_delay = [builder](const Message& message) {
    return message.sender == builder && message.receiver.role == Role::kManager;
  };
  simulator.run_for(600ms);
  cluster->get_network().should_delay = nullptr;
  EXPECT_EQ(count_omitted_events(), 0);
  EXPECT_GT(cluster->get_status(cluster->get_leader()).counts.reassigned, 0);
}

TEST_P(HistogramRace, RepeatWinsThatABrokenConnectionHasLost) {
  start_pool();
  const NodeId builder = wait_for_builder();
  const NodeId manager = cluster->get_leader();
  Network& network = cluster->get_network();
  network.block_link(manager, builder);
  simulator.run_for(300ms);
  network.break_connection(manager, builder, 1ms);
  simulator.run_for(300ms);
  network.unblock_link(manager, builder);
  EXPECT_EQ(count_omitted_events(), 0);
}

TEST_P(HistogramRace, OmitOnlyTheUnsentSumsOfALostFilter) {
  start_pool();
  restart_node(wait_for_builder(), StopMode::kKill);
  EXPECT_LT(count_omitted_events(), 130);  // One second of events.
}

TEST_P(HistogramRace, OmitOnlyTheUnsentWinsOfALostManager) {
  start_pool();
  restart_node(cluster->get_leader(), StopMode::kKill);
  EXPECT_LT(count_omitted_events(), 30);
}

TEST_P(HistogramRace, CoverEveryEventAfterTheLossOfAStorageNode) {
  start_pool();
  cluster->stop_node({Role::kStorage, static_cast<uint16_t>(GetParam() % 3)}, StopMode::kEmptyDisk);
  EXPECT_EQ(count_omitted_events(), 0);
}

TEST_P(HistogramRace, CoverEveryEventWhileEachStorageNodeStallsInTurn) {
  start_pool(true, "10s", "10s");
  for (NodeId node = kStorage0; node.index < 3; ++node.index) {
    cluster->get_network().should_delay = [node](const Message& message) {
      return message.sender == node && message.receiver.role == Role::kManager;
    };
    simulator.run_for(1500ms);
    cluster->get_network().should_delay = nullptr;
    simulator.run_for(300ms);
  }
  EXPECT_EQ(count_omitted_events(), 0);
}

// In run 1, storage:2 and storage:3 rank first.
TEST_P(HistogramRace, CoverEveryEventIfJoiningNodesDisplaceBothHolders) {
  start_cluster({"cluster.storage_nodes=4", "trigger.rate=130Hz", "trigger.luminosity_block=60s"},
                {.has_histograms = true});
  for (const uint16_t index : {2, 3}) cluster->stop_node({Role::kStorage, index}, StopMode::kKill);
  simulator.run_for(3s);
  for (const uint16_t index : {2, 3}) cluster->start_node({Role::kStorage, index});
  simulator.run_for(15s);
  EXPECT_EQ(count_omitted_events(), 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, HistogramRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
