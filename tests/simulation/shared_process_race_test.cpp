// Several sources in one readout process. The checkers run in all of these tests.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

using Sources = std::set<SourceId>;

/// Sources 0 to 2 share one process, and sources 3 to 5 another.
class SharedProcessRace : public Race {
 protected:
  void start_processes(std::vector<std::string> overrides = {}, Workload workload = {},
                       std::optional<HardwareSettings> hardware = {}) {
    overrides.insert(overrides.end(),
                     {"cluster.readouts=6", "cluster.sources_per_process=3",
                      GetParam() % 2 == 0 ? "pull.max_datagram_response=0B" : "pull.window=8kB"});
    start_cluster(std::move(overrides), std::move(workload), hardware);
  }

  Sources list_missing_sources() const {
    Sources sources;
    for (const BlockOutcome& outcome : get_outcomes()) {
      for (const MissingRange& range : outcome.missing) sources.insert(range.source);
    }
    return sources;
  }
};

TEST_P(SharedProcessRace, AnswerForAllSourcesInOneResponse) {
  start_processes();
  size_t block_count = 0;
  size_t response_count = 0;
  cluster->on_send = [&](const Message& message) {
    block_count += message.type == Assignment::kType ? 1 : 0;
    const auto response = message.decode_as<FragmentResponse>();
    if (!response || message.receiver == Network::kProbeId) return;
    EXPECT_EQ(message.sender.index % 3, 0);
    response_count += response->status == FragmentResponse::kData ? 1 : 0;
  };
  wait_for_events(300);
  EXPECT_NEAR(response_count, 2 * block_count, static_cast<double>(block_count) / 4);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(SharedProcessRace, LoseOnlyTheSourcesOfKilledProcess) {
  start_processes();
  cluster->get_process(kFilter0).pause();
  simulator.run_for(100ms);
  cluster->stop_node({Role::kReadout, 4}, StopMode::kLostBuffer);
  cluster->get_process(kFilter0).resume();
  simulator.run_for(100ms);
  cluster->start_node({Role::kReadout, 3});
  wait_for_events(300);
  finish_test();
  EXPECT_EQ(list_missing_sources(), (Sources{3, 4, 5}));
}

TEST_P(SharedProcessRace, MaskFirstAndMiddleSource) {
  start_processes();
  execute_command(*cluster, {Command::kMask, kReadout0});
  execute_command(*cluster, {Command::kMask, {Role::kReadout, 4}});
  wait_for_events(300);
  EXPECT_EQ(list_missing_sources(), (Sources{0, 4}));
  finish_test();
}

TEST_P(SharedProcessRace, KeepOtherSourcesOfStalledFrontEnd) {
  start_processes({"fragments.required=false"}, {}, HardwareSettings{});
  cluster->get_hardware()->faulty_sources = 1 << 1;
  cluster->get_hardware()->is_front_end_stalled = [](SourceId source) { return source == 1; };
  wait_for_events(1000);
  EXPECT_EQ(list_missing_sources(), (Sources{1}));
  cluster->get_hardware()->is_front_end_stalled = nullptr;
  finish_test();
}

// Only the filter reaches the process, so it never answers a request that waits for source 3. A new
// manager does not know which fragments the process holds, and masks none of the fired events.
TEST_P(SharedProcessRace, PullOtherSourcesOfRequestThatWaitsForSourceThatIsDown) {
  start_processes({"fragments.required=false", "fragments.max_masked=3", "cluster.filters=1"}, {},
                  HardwareSettings{});
  const auto set_failed = [&](bool is_failed) {
    cluster->get_hardware()->is_front_end_stalled = [=](SourceId source) {
      return is_failed && source >= 3;
    };
    const auto method = is_failed ? &Network::block_link : &Network::unblock_link;
    for (const NodeId peer : cluster->get_nodes()) {
      if (peer.role != Role::kManager && peer != kTriggerId) continue;
      for (NodeId readout{Role::kReadout, 3}; readout.index < 6; ++readout.index) {
        (cluster->get_network().*method)(peer, readout);
        (cluster->get_network().*method)(readout, peer);
      }
    }
  };
  cluster->get_hardware()->faulty_sources = 7 << 3;
  set_failed(true);
  simulator.run_for(100ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for("the sources are down", [&] { return !get_records<SourceChange>().empty(); });
  const EventNumber fired_end = get_seen_end();
  simulator.run_for(1s);  // A hedge would take 3 s.
  EXPECT_GE(cluster->get_run().decided_below, fired_end);
  set_failed(false);
  finish_test();
}

TEST_P(SharedProcessRace, SaveRawFragmentsOfDesynchronizedSource) {
  start_processes({}, {}, HardwareSettings{});
  const EventNumber missed_event = cluster->get_hardware()->get_run(1).get_next_event() + 5;
  cluster->get_hardware()->should_miss_trigger = [=](SourceId source, EventNumber event) {
    return source == 5 && event == missed_event;
  };
  wait_for("a raw batch is committed", [&] { return !get_records<RawBatch>().empty(); });
  cluster->get_hardware()->should_miss_trigger = nullptr;
  EXPECT_EQ(get_records<RawBatch>().front().contents.source, 5);
  EXPECT_EQ(list_missing_sources(), (Sources{5}));
  finish_test();
}

TEST_P(SharedProcessRace, RepairLostAndOverwrittenResponsesInLittleMemory) {
  start_processes({"filter.memory=30720B"}, {.max_payload_size = 2048, .large_fraction = 0.9});
  cluster->get_network().pull_fault_probability = 0.2;
  wait_for_events(300);
  cluster->get_network().pull_fault_probability = 0;
  finish_test();
  EXPECT_EQ(list_missing_sources(), (Sources{}));
}

INSTANTIATE_TEST_SUITE_P(Timing, SharedProcessRace, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace talvik::simulation
