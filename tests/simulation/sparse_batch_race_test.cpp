// Batches whose events are not consecutive, under faults.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class SparseBatchRace : public Race {
 protected:
  void start_farm() {
    start_cluster({"selection.slots=4", "manager.block_events=32", "trigger.rate=3kHz",
                   "cluster.storage_nodes=3", "storage.timeout=300ms"},
                  {.accept_fraction = 0.3, .max_selection_time = 100us});
    wait_for_events(1500);
  }
};

TEST_P(SparseBatchRace, JoinKeptEventsOfBlock) {
  start_farm();
  const size_t earlier_count = get_records<KeptEvents>().size();
  wait_for_events(1000);
  finish_test();
  const std::vector<KeptEvents> records = get_records<KeptEvents>();
  size_t event_count = 0;
  for (const KeptEvents& record : std::span(records).subspan(earlier_count))
    event_count += record.batch.kept.size();
  EXPECT_GT(event_count, 200);
  EXPECT_GT(event_count, 3 * (records.size() - earlier_count));
}

TEST_P(SparseBatchRace, RestoreAndRelocateCopies) {
  start_farm();
  ASSERT_FALSE(get_records<KeptEvents>().empty());
  restart_node(kStorage0, StopMode::kEmptyDisk);
  wait_for_events(1000);
  cluster->stop_node(kStorage0, StopMode::kKill);
  wait_for("a batch is relocated", [&] { return !get_records<Relocation>().empty(); });
  cluster->start_node(kStorage0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(SparseBatchRace, AssignOnlyTheEventsOfRefusedBatchAgain) {
  start_farm();
  bool has_sparse_report = false;
  cluster->get_network().should_delay = [&](const Message& message) {
    const auto report = message.decode_as<OutcomeReport>();
    has_sparse_report |= report && report->outcome.kept.size() < report->outcome.event_count;
    return report.has_value();
  };
  wait_for("a report is delayed", [&] { return has_sparse_report; });
  for (const uint16_t index : {0, 1}) restart_node({Role::kStorage, index}, StopMode::kKill);
  simulator.run_for(100ms);
  cluster->get_network().should_delay = nullptr;
  wait_for_events(500);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_events(500);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timing, SparseBatchRace, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace talvik::simulation
