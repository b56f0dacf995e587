// Events that are rejected with a record, under faults.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class ReducedStreamRace : public Race {
 protected:
  void start_farm() {
    start_cluster(
        {"trigger.rate=1kHz", "cluster.storage_nodes=3", "storage.timeout=300ms"},
        {.accept_fraction = 0.6, .has_filter_verdicts = true, .has_reduced_streams = true});
    wait_for_events(200);
  }

  static bool has_record(const BlockOutcome& outcome) {
    return std::ranges::any_of(outcome.kept, &KeptEvent::is_reduced);
  }

  /// Delays the reports of batches that have a record, and returns the sender of one. Delaying
  /// another report would block its connection before any such report is sent.
  NodeId delay_reports() {
    cluster->get_network().should_delay = [this](const Message& message) {
      const auto report = message.decode_as<OutcomeReport>();
      if (!report || !has_record(report->outcome)) return false;
      report_sender = message.sender;
      return true;
    };
    wait_for("the report of a record is delayed", [&] { return report_sender.has_value(); });
    return report_sender.value_or(kFilter0);
  }

  void expect_further_records() {
    cluster->get_network().should_delay = nullptr;
    const uint64_t earlier_count = cluster->get_run().reduced_count;
    wait_for_events(500);
    const RunHistory& run = finish_test();
    EXPECT_GT(run.reduced_count, earlier_count + 50);
    EXPECT_EQ(run.incomplete_count, 0);
  }

  std::optional<NodeId> report_sender;
};

TEST_P(ReducedStreamRace, StoreRecordOnceAfterLossOfFilter) {
  start_farm();
  restart_node(delay_reports(), StopMode::kKill);
  expect_further_records();
}

TEST_P(ReducedStreamRace, CommitRecordAfterFailover) {
  start_farm();
  delay_reports();
  restart_node(cluster->get_leader(), StopMode::kKill);
  expect_further_records();
}

TEST_P(ReducedStreamRace, CommitNoRecordWithOneCopy) {
  start_farm();
  for (const uint16_t index : {0, 1}) cluster->stop_node({Role::kStorage, index}, StopMode::kKill);
  simulator.run_for(200ms);
  const uint64_t count = cluster->get_run().reduced_count;
  simulator.run_for(1s);
  EXPECT_EQ(cluster->get_run().reduced_count, count);
  for (const uint16_t index : {0, 1}) cluster->start_node({Role::kStorage, index});
  expect_further_records();
}

TEST_P(ReducedStreamRace, RepairRecordsOfEmptyDisk) {
  start_farm();
  restart_node(kStorage0, StopMode::kEmptyDisk);
  expect_further_records();
}

TEST_P(ReducedStreamRace, RejectWithRecordWhileItsSourceIsMasked) {
  start_farm();
  execute_command(*cluster, {Command::kMask, {Role::kReadout, kRecordSource}});
  wait_for_events(500);
  EXPECT_TRUE(std::ranges::any_of(get_outcomes(), [](const BlockOutcome& outcome) {
    return !outcome.missing.empty() && has_record(outcome);
  }));
  finish_test();
}

TEST_P(ReducedStreamRace, JoinRecordsFromSeveralFiltersOfPool) {
  start_cluster(
      {"cluster.filters=4", "selection.slots=2", "trigger.rate=130Hz", "manager.block_events=4"},
      {.accept_fraction = 1,
       .event_selection_time = 30ms,
       .has_filter_verdicts = true,
       .has_reduced_streams = true});
  wait_for("a batch has a record from another filter", [&] {
    return std::ranges::any_of(get_records<KeptEvents>(), [](const KeptEvents& record) {
      return std::ranges::any_of(record.batch.kept, [](const KeptEvent& event) {
        return event.filter && event.is_reduced();
      });
    });
  });
  restart_node(kFilter0, StopMode::kKill);
  expect_further_records();
}

INSTANTIATE_TEST_SUITE_P(Timing, ReducedStreamRace, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace talvik::simulation
