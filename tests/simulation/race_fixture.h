// The fixture of the directed tests. The checkers run in all of them.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/progress.h"

namespace talvik::simulation {

inline constexpr NodeId kReadout0{Role::kReadout, 0};
inline constexpr NodeId kReadout1{Role::kReadout, 1};
inline constexpr NodeId kFilter0{Role::kFilter, 0};
inline constexpr NodeId kStorage0{Role::kStorage, 0};
using LogFault = LogModel::Fault;

/// The parameter is the seed of the timing. The environment variable TALVIK_TRACE turns tracing on.
class Race : public testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override { EXPECT_EQ(simulator.get_failure(), ""); }

  /// Starts the cluster and a run, and lets it decide some events.
  void start_cluster(std::vector<std::string> overrides = {}, Workload workload = {},
                     std::optional<HardwareSettings> hardware = {}) {
    spdlog::set_level(spdlog::level::off);
    workload.seed = GetParam();
    cluster.emplace(simulator, ClusterSettings{.overrides = std::move(overrides),
                                               .workload = workload,
                                               .hardware = hardware});
    cluster->get_log().on_commit = [this,
                                    check = cluster->get_log().on_commit](const LogWrite& write) {
      check(write);
      if (!write.entry.empty()) entries.push_back(decode<LedgerEntry>(write.entry).value());
    };
    start_run(*cluster);
    // At a few Hz, hardware may by chance offer under 10 triggers in time. All must be decided
    // then.
    const Duration deadline = simulator.get_time() + kProgressTimeout;
    const auto has_decided_all_offered = [&] {
      if (!hardware || simulator.get_time() < deadline - 10ms) return false;
      const HardwareRun& run = cluster->get_hardware()->get_run(1);
      return run.get_next_event() > 0 && run.dead_time_ns == 0 &&
             cluster->get_run().decided_below == run.get_next_event();
    };
    const EventNumber end_event = cluster->get_run().decided_below + 10;
    wait_for("events are decided", [&] {
      return cluster->get_run().decided_below >= end_event || has_decided_all_offered();
    });
  }

  bool wait_for(std::string_view goal, const std::function<bool()>& predicate) {
    return wait_until(*cluster, goal, predicate);
  }

  void wait_for_events(uint64_t count) { simulation::wait_for_events(*cluster, count); }

  template <class Record>
  std::vector<Record> get_records() const {
    std::vector<Record> records;
    for (const LedgerEntry& entry : entries) {
      for (const LedgerRecord& record : entry.records) {
        if (const auto* match = std::get_if<Record>(&record)) records.push_back(*match);
      }
    }
    return records;
  }

  /// The committed outcomes of all runs, with one for each range of rejected events.
  std::vector<BlockOutcome> get_outcomes() const {
    std::vector<BlockOutcome> outcomes;
    for (const LedgerEntry& entry : entries) {
      for (const LedgerRecord& record : entry.records) {
        for_each_outcome(record, [&](const BlockOutcome& outcome) { outcomes.push_back(outcome); });
      }
    }
    return outcomes;
  }

  void restart_node(NodeId node, StopMode mode) {
    cluster->stop_node(node, mode);
    cluster->start_node(node);
  }

  /// Power fails on every host. The trigger's disk comes back as `trigger_mode` says.
  void restart_cluster(StopMode trigger_mode) {
    for (const NodeId node : cluster->get_nodes()) {
      cluster->stop_node(node, node == kTriggerId ? trigger_mode : StopMode::kPowerLoss);
    }
    for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  }

  void set_log_fault(LogFault fault) {
    cluster->get_log().choose_fault = [fault](uint16_t, const LogWrite*) { return fault; };
  }

  /// The trigger's run clock in its last report.
  Duration get_run_time() {
    return cluster->get_status(cluster->get_leader()).trigger.status.run_time.value();
  }

  /// Follows the highest event that a readout has received.
  EventNumber get_seen_end() { return cluster->get_run().events.size(); }

  /// Ends the injected delays, checks progress, and returns the history of the first run.
  const RunHistory& finish_test() {
    cluster->on_send = nullptr;
    cluster->get_network().should_delay = nullptr;
    check_progress(*cluster);
    return cluster->get_checker().get_events().get_history(1);
  }

  Simulator simulator{GetParam(), std::getenv("TALVIK_TRACE") != nullptr};
  std::optional<Cluster> cluster;
  std::vector<LedgerEntry> entries;
};

}  // namespace talvik::simulation
