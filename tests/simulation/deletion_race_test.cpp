// A deletion whose write to the outcome log outlasts the verification that justifies it.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class DeletionRace : public Race {
 protected:
  /// The log is unavailable for `outage` from the first write with a `Record`, of a prune that
  /// expires in 200 ms.
  template <typename Record = OperatorAction>
  void prune_during_outage(Duration outage) {
    start_cluster({"cluster.managers=1"});
    cluster->submit_command({Command::kStop});
    wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
    simulator.run_for(100ms);
    const auto has_record_type = [](const LogWrite* write) {
      const auto entry = write != nullptr ? decode<LedgerEntry>(write->entry) : std::nullopt;
      return entry && std::ranges::any_of(entry->records, [](const LedgerRecord& record) {
               return std::holds_alternative<Record>(record);
             });
    };
    cluster->get_log().choose_fault = [=, this](uint16_t /*manager*/, const LogWrite* write) {
      if (!outage_end_ && has_record_type(write)) outage_end_ = simulator.get_time() + outage;
      return outage_end_ && simulator.get_time() < *outage_end_ ? LogFault::kLoseRequest
                                                                : LogFault::kNone;
    };
    const Time now = cluster->get_process(cluster->get_leader()).get_local_time();
    cluster->submit_command(
        {.kind = Command::kPrune, .run = 1, .force = true, .deadline = now + 200ms});
    simulator.run_for(2s);
  }

 private:
  std::optional<Duration> outage_end_;
};

TEST_P(DeletionRace, PruneAfterTimelyAnnouncement) {
  prune_during_outage(0ms);
  EXPECT_EQ(get_records<RunPrune>().size(), 1);
  EXPECT_EQ(std::ranges::count(get_records<Notice>(), Notice::kDeletion, &Notice::kind), 0);
}

TEST_P(DeletionRace, RecordThatSecondWriteCommittedAfterExpiry) {
  prune_during_outage<RunPrune>(300ms);
  EXPECT_EQ(get_records<RunPrune>().size(), 1);
  EXPECT_EQ(std::ranges::count(get_records<Notice>(), Notice::kDeletion, &Notice::kind), 1);
}

TEST_P(DeletionRace, PruneNothingIfFirstWriteCommitsAfterExpiry) {
  prune_during_outage(300ms);
  EXPECT_TRUE(get_records<RunPrune>().empty());
  EXPECT_EQ(get_records<OperatorAction>().back().command, "prepare prune 1 --force");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeletionRace, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace talvik::simulation
