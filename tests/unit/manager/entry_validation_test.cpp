#include <gtest/gtest.h>

#include "config/load.h"
#include "roles/manager/leadership/log_replica.h"

namespace talvik {
namespace {

using Records = std::vector<LedgerRecord>;

RejectedEvents reject_events(EventInterval events) {
  RejectedEvents rejected{.run = 1};
  rejected.pack_ranges(std::array{RejectedRange{events}});
  return rejected;
}

/// The only manager is active in run 1. Luminosity block 0 has the events 0 to 9, and the open
/// block 1 those to 19. The events 0 to 3, 6 and 7 are decided.
class EntryValidationTest : public testing::Test, OutcomeLog, LogReplica::Listener {
 protected:
  EntryValidationTest() {
    for (uint16_t node = 0; node < settings_.get_node_count(Role::kStorage); ++node) {
      replica_.handle_witness({Role::kStorage, node}, {}, now_);
    }
    await_leadership();
    write_records({RunStart{.run = 1, .source_count = 2}, MenuRecord{1, {}, {.paths = {{"jet"}}}}});
    write_records(
        {reject_events({0, 4}), reject_events({6, 8}),
         TriggerProgress{.run = 1, .interval = first_block_, .ends_luminosity_block = true},
         TriggerProgress{1, {1, 1s, 2s, 10, 20}}, TriggerReservation{1, 7, 20, 20}});
  }

  void run_step() {
    now_ += 10ms;
    replica_.is_active() ? replica_.advance_writes(now_) : replica_.advance_as_standby(true, now_);
    if (completion_) std::exchange(completion_, {})();
  }

  void await_leadership() {
    for (const Time end = now_ + 10s; !replica_.is_writable() && now_ < end;) run_step();
    ASSERT_TRUE(replica_.is_writable());
  }

  /// Returns true if the log has got them.
  bool write_records(Records records) {
    const uint64_t sequence = head_.position.sequence;
    replica_.write_entry({.records = std::move(records)}, 0, now_);
    run_step();
    return head_.position.sequence > sequence;
  }

  void write(const LogWrite& write, WriteCallback callback) override {
    head_ = write.next;
    completion_ = [this, callback] { callback(head_, now_); };
  }
  void read(uint64_t /*from_sequence*/, bool /*with_checkpoint*/, ReadCallback callback) override {
    completion_ = [this, callback] { callback(LogSnapshot{head_}, now_); };
  }
  void handle_role_change(Time /*now*/) override {}
  void request_witnesses() override {}
  void handle_entry(const LedgerEntry& /*entry*/, bool /*is_recent*/, Time /*now*/) override {}

  const TriggerInterval first_block_{0, 0s, 1s, 0, 10};
  ManagerSettings settings_ = parse_config("cluster.managers = 1");
  Time now_{1h};
  LogHead head_;
  std::function<void()> completion_;
  LogReplica replica_{settings_, 0, /*incarnation=*/7, *this, *this};
};

TEST_F(EntryValidationTest, confirm_leadership_only_until_the_send_time_of_a_write) {
  const Time send_time = now_ += 50ms;
  replica_.advance_writes(now_);
  EXPECT_FALSE(replica_.is_unconfirmed(now_));
  now_ += 5s;  // The process is paused while the answer arrives.
  std::exchange(completion_, {})();
  EXPECT_EQ(replica_.get_confirmation_time(), send_time);
  EXPECT_TRUE(replica_.is_unconfirmed(now_));
}

KeptEvents keep_events(EventNumber first_event, uint32_t event_count,
                       const std::vector<uint32_t>& indices) {
  KeptEvents kept{
      {.run = 1, .first_event = first_event, .event_count = event_count, .storage_nodes = {0, 1}}};
  for (const uint32_t index : indices) kept.batch.kept.push_back({index});
  return kept;
}

TEST_F(EntryValidationTest, decide_only_the_kept_events_of_a_sparse_batch) {
  EXPECT_TRUE(write_records({keep_events(4, 6, {0, 5})}));
  EXPECT_EQ(replica_.get_state().find_undecided(0), (EventInterval{5, 6}));
  EXPECT_EQ(replica_.get_state().counts.accepted, 2);
  EXPECT_TRUE(write_records({keep_events(5, 4, {0, 3})}));
  EXPECT_EQ(replica_.get_state().decided_below, 10);
}

TEST_F(EntryValidationTest, resign_instead_of_committing_an_invalid_entry) {
  const BlockOutcome undecodable{.run = 1,
                                 .first_event = 4,
                                 .event_count = 1,
                                 .storage_nodes = {0, 1},
                                 .kept = {{.high_paths = {70, 65}}}};
  const std::vector<std::pair<std::string, Records>> cases{
      {"second outcome", {reject_events({3, 5})}},
      {"second outcome", {BlockOutcome{1, 5, 2}}},
      {"second outcome", {BlockOutcome{1, 9, 2}, reject_events({8, 10})}},
      {"second outcome", {keep_events(4, 3, {0, 2})}},
      {"malformed outcome", {keep_events(4, 6, {0, 4})}},
      {"malformed outcome", {keep_events(3, 6, {1, 5})}},
      {"malformed outcome", {keep_events(4, 6, {0, 4, 4, 5})}},
      {"unrecorded outcome", {reject_events({19, 21})}},
      {"unrecorded outcome", {BlockOutcome{1, 4, 0}}},
      {"unrecorded outcome", {BlockOutcome{1, UINT64_MAX, 6}}},
      {"malformed outcome", {RejectedEvents{.run = 1, .range_count = 5}}},
      {"malformed record", {undecodable}},
      {"malformed record", {PrescaleChange{1, 2, {{1, 2}}}}},
      {"wrong run", {BlockOutcome{2, 4, 1}}},
      {"wrong run", {RunStart{2}}},
      {"wrong state", {RunStateChange{1, RunState::kReady}}},
      {"unbalanced", {RunStateChange{1, RunState::kStopped}}},
      {"reused number", {TriggerReservation{1, 8, 15, 15}}},
      {"wrong luminosity block", {LuminosityBlock{1, first_block_}}},
      {"wrong luminosity block", {TriggerProgress{1, {1, 1s, 3s, 10, 19}}}},
      {"wrong luminosity block", {TriggerProgress{1, {1, 1s, 2s, 10, 20}}}},
      {"wrong luminosity block",
       {TriggerProgress{.run = 1, .interval = {1, 1s, 2s, 10, 20, 1}, .checksum = 5}}},
      {"wrong boundary", {PrescaleChange{1, 1, {{0, 2}}}}},
      {"wrong boundary", {PrescaleStart{1, 10}}}};
  for (const auto& [expected, records] : cases) {
    EXPECT_FALSE(write_records(records)) << expected;
    EXPECT_TRUE(replica_.get_entry_defect().starts_with(expected)) << replica_.get_entry_defect();
    EXPECT_TRUE(head_.resigned) << expected;
    await_leadership();
  }
  EXPECT_TRUE(write_records({reject_events({4, 6}), BlockOutcome{1, 8, 2}}));
  EXPECT_TRUE(write_records({LuminosityBlock{1, first_block_}, PrescaleChange{1, 2, {{0, 2}}}}));
  EXPECT_EQ(replica_.get_state().counts.rejected, 10);
}

TEST_F(EntryValidationTest, read_a_second_outcome_that_an_earlier_release_committed) {
  LedgerState state = replica_.get_state();
  state.apply_entry({.version = 3, .records = {reject_events({0, 1}), reject_events({2, 7})}}, {});
  EXPECT_EQ(state.decided_below, 8);
  EXPECT_TRUE(state.decided_above.empty());
}

}  // namespace
}  // namespace talvik
