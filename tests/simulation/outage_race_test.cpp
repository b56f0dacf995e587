// All filters, storage nodes or control machines fail for ten times as long as a buffer lasts.
#include "format/time_accounting.h"
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

constexpr Duration kOutageTime = 20s;
constexpr double kRate = 200;
// 80% of the slots are in use.
const Workload kWorkload{
    .accept_fraction = 0.1, .max_selection_time = 100us, .event_selection_time = 64ms};

class OutageRace : public Race {
 protected:
  void prepare_cluster(std::vector<std::string> settings = {}, Workload workload = kWorkload) {
    // A buffer holds 2 s of events.
    settings.insert(settings.begin(),
                    {"cluster.managers=3", "trigger.rate=200Hz", "trigger.arrivals=periodic",
                     "selection.slots=8", "filter.memory=1MB", "manager.block_events=0",
                     "readout.buffer_size=32kB", "readout.outage_time=30s"});
    start_cluster(settings, workload,
                  has_hardware() ? std::optional(HardwareSettings{}) : std::nullopt);
    simulator.run_for(1s);
  }

  bool has_hardware() const { return GetParam() < 2; }
  bool is_silent() const { return GetParam() % 2 == 1; }

  void begin_outage(Role role) {
    if (role == Role::kManager) set_log_fault(LogFault::kLoseRequest);
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role != role) continue;
      is_silent() ? cluster->get_process(node).pause() : cluster->stop_node(node, StopMode::kKill);
    }
  }

  void end_outage(Role role) {
    set_log_fault(LogFault::kNone);
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role != role) continue;
      is_silent() ? cluster->get_process(node).resume() : cluster->start_node(node);
    }
  }

  void run_outage(Role role) {
    begin_outage(role);
    simulator.run_for(kOutageTime);
    end_outage(role);
  }

  ClusterStatus get_status() { return cluster->get_status(cluster->get_leader()); }
  double get_dead_seconds() { return to_seconds(sum_dead_times(get_status().dead_times)); }
  uint64_t count_decided() {
    const RunHistory& run = cluster->get_run();
    return run.accepted_count + run.rejected_count + run.incomplete_count;
  }
  uint64_t count_undecided() { return get_seen_end() - count_decided(); }
  size_t get_extension_size() { return cluster->get_pages(kReadout0).get_allocated_size(); }

  /// Samples one new event every 250 ms.
  int count_late_samples(Duration duration) {
    int late_count = 0;
    for (int step = 0; step < duration / 250ms; ++step) {
      const std::vector<EventHistory>& events = cluster->get_run().events;
      EventNumber event = events.size() - 1;
      while (!events.at(event).trigger_time_ns) --event;
      simulator.run_for(250ms);
      late_count += cluster->get_checker().get_events().is_decided(1, event) ? 0 : 1;
    }
    return late_count;
  }

  void expect_recovery() {
    simulator.run_for(1s);
    EXPECT_EQ(count_late_samples(10s), 0);
    EXPECT_LT(get_dead_seconds(), 0.05);
  }

  void finish_drain() {
    wait_until(
        *cluster, "the backlog drains", [&] { return count_undecided() < kRate / 2; }, 100s);
    wait_for("the memory is returned", [&] { return get_extension_size() < 2000; });
  }
};

INSTANTIATE_TEST_SUITE_P(Timing, OutageRace, testing::Range<uint64_t>(0, 4));

TEST_P(OutageRace, AllFiltersCostNoDeadTime) {
  prepare_cluster();
  EXPECT_EQ(get_extension_size(), 0);
  run_outage(Role::kFilter);
  EXPECT_GT(get_extension_size(), 150'000);
  expect_recovery();
  const uint64_t backlog_count = count_undecided();
  EXPECT_EQ(count_late_samples(20s), 0);
  // The minimum share would drain 500. test_backlog.py requires more of farms with more slots.
  EXPECT_GT(backlog_count - count_undecided(), 0.7 * 20 * kRate / 4);
  finish_drain();
  EXPECT_LT(get_dead_seconds(), 0.05);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(OutageRace, AllControlMachinesCostNoDeadTime) {
  prepare_cluster();
  run_outage(Role::kManager);
  expect_recovery();
  EXPECT_GT(get_seen_end(), 31 * kRate);
  finish_drain();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(OutageRace, ShortStallOfTriggerNodeDuringControlOutageCostsNoDeadTime) {
  prepare_cluster();
  begin_outage(Role::kManager);
  simulator.run_for(1s);
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(200ms);
  cluster->get_process(kTriggerId).resume();
  simulator.run_for(10s);
  end_outage(Role::kManager);
  simulator.run_for(3s);
  EXPECT_LT(get_dead_seconds(), 0.05);
}

TEST_P(OutageRace, RejectionsAreReleasedWithoutStorage) {
  // The kept events leave about 900 gaps, and fill neither these buffers nor the filters.
  Workload workload = kWorkload;
  workload.accept_fraction = 0.3;
  prepare_cluster({"readout.outage_time=8s", "filter.memory=64kB"}, workload);
  begin_outage(Role::kStorage);
  simulator.run_for(kOutageTime);
  EXPECT_GT(count_undecided(), 2 * ReleaseState::kMaxGapCount);
  EXPECT_LT(count_undecided(), 0.4 * 20 * kRate);
  const ReadoutStatus readout = get_status().readouts.at(0).status;
  EXPECT_LT(readout.held_bytes / readout.mean_fragment_bytes, 1.2 * count_undecided());
  end_outage(Role::kStorage);
  expect_recovery();
  finish_drain();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(OutageRace, DeferredEventsSurviveFailover) {
  prepare_cluster();
  begin_outage(Role::kStorage);
  simulator.run_for(5s);
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(5s);
  EXPECT_LT(count_undecided(), 0.2 * 10 * kRate);
  end_outage(Role::kStorage);
  expect_recovery();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(OutageRace, DrainSurvivesFailoverAndReadoutRestart) {
  prepare_cluster();
  run_outage(Role::kFilter);
  simulator.run_for(10s);
  size_t repeated_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto report = message.decode_as<ProgressReport>();
    if (report) repeated_count += report->attempts.size();
  };
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(500ms);
  EXPECT_LT(repeated_count, 2 * kRate) << "pinned reports: filters kept those of decided events";
  expect_recovery();
  restart_node(kReadout0, StopMode::kKill);
  simulator.run_for(1s);
  EXPECT_EQ(count_late_samples(5s), 0);
  EXPECT_LT(get_dead_seconds(), 0.5);
  finish_drain();
  EXPECT_LT(finish_test().incomplete_count, 10);
}

TEST_P(OutageRace, StoreIncompleteBacklogWithoutDeadTime) {
  // The backlog takes about a minute to store.
  prepare_cluster({"storage.max_write_rate=40kB/s"});
  begin_outage(Role::kFilter);
  simulator.run_for(15s);
  restart_node(kReadout1, StopMode::kPowerLoss);
  simulator.run_for(5s);
  end_outage(Role::kFilter);
  simulator.run_for(1s);
  const double dead_seconds = get_dead_seconds();
  EXPECT_LT(dead_seconds, 1);
  simulator.run_for(10s);
  EXPECT_GT(count_undecided(), 5 * kRate);
  finish_drain();
  EXPECT_EQ(get_dead_seconds(), dead_seconds);
  EXPECT_GT(finish_test().incomplete_count, 14 * kRate);
}

TEST_P(OutageRace, OverloadUsesNoExtension) {
  prepare_cluster({"trigger.rate=400Hz"});
  simulator.run_for(10s);
  EXPECT_GT(get_dead_seconds(), 2);
  EXPECT_EQ(get_extension_size(), 0);
  finish_test();
}

TEST_P(OutageRace, ReadoutRestartsInOverloadUseNoExtension) {
  prepare_cluster({"trigger.rate=400Hz"});
  simulator.run_for(10s);
  const uint64_t backlog_count = count_undecided();
  for (int round = 0; round < 4; ++round) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kReadout) restart_node(node, StopMode::kKill);
    }
    simulator.run_for(5s);
  }
  EXPECT_LT(count_undecided(), backlog_count + kRate / 2);
  finish_test();
}

TEST_P(OutageRace, OverloadAfterOutageRaisesBusyAsEarly) {
  prepare_cluster();
  begin_outage(Role::kFilter);
  simulator.run_for(5s);
  end_outage(Role::kFilter);
  const uint64_t backlog_count = count_undecided();
  cluster->submit_command({.kind = Command::kDrain, .target = kFilter0});
  simulator.run_for(20s);
  EXPECT_GT(get_dead_seconds(), 4);
  EXPECT_LT(count_undecided(), backlog_count + 3 * kRate);
  cluster->submit_command({.kind = Command::kUndrain, .target = kFilter0});
  finish_drain();
  finish_test();
}

TEST_P(OutageRace, RaiseBusyAtTheEndOfTheSpareMemory) {
  prepare_cluster();
  cluster->get_pages(kReadout1).spare_size = 100'000;
  run_outage(Role::kFilter);
  EXPECT_GT(get_dead_seconds(), 5);
  EXPECT_LT(get_dead_seconds(), 15);
  finish_drain();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(OutageRace, RaiseBusyAfterTheOutageTime) {
  prepare_cluster({"readout.outage_time=5s"});
  run_outage(Role::kFilter);
  EXPECT_GT(get_dead_seconds(), 10);
  finish_drain();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

}  // namespace
}  // namespace talvik::simulation
