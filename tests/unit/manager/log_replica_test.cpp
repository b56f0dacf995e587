#include "roles/manager/leadership/log_replica.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "config/load.h"
#include "config/membership.h"

namespace talvik {
namespace {

constexpr LedgerId kLedgerId = 5;
constexpr const char* kClusterWithRetiredNode =
    "cluster = {managers = 3, storage_nodes = 3, retired = ['storage:2']}";

/// Manager 1 follows a log that manager 0 writes to until `is_writer_alive_` is cleared.
class LogReplicaTest : public testing::Test, OutcomeLog, LogReplica::Listener {
 protected:
  LogReplicaTest() { run_for(200ms); }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end && claims_.empty(); now_ += 1ms) {
      head_.write_count += is_writer_alive_ ? 1 : 0;
      if (read_callback_)
        std::exchange(read_callback_, {})(
            LogSnapshot{.head = head_, .entries = std::exchange(entries_, {})}, now_);
      replica_.advance_as_standby(true, now_);
    }
  }

  void send_witnesses(LedgerPosition position) {
    for (NodeId node{Role::kStorage}; node.index < settings_.get_node_count(node.role);
         ++node.index)
      replica_.handle_witness(node, {position, kLedgerId}, now_);
  }

  /// The log has one entry, which all storage nodes have confirmed before the cold start.
  void simulate_cold_start(std::vector<LedgerRecord> records = {LedgerIdentity{kLedgerId}}) {
    entries_ = {encode(LedgerEntry{.epoch = 1, .records = std::move(records)})};
    head_.position = advance_position({}, entries_[0]);
    run_for(5s);
    send_witnesses(head_.position);
    is_writer_alive_ = false;
    ++head_.cold_start_id;
    run_for(2s);
    EXPECT_EQ(witness_request_count_, 1);
    EXPECT_TRUE(claims_.empty());
  }

  void write(const LogWrite& write, WriteCallback callback) override {
    write_callback_ = std::move(callback);
    claims_.push_back(write.next);
  }
  void read(uint64_t /*from_sequence*/, bool /*with_checkpoint*/, ReadCallback callback) override {
    read_callback_ = std::move(callback);
  }
  void handle_role_change(Time /*now*/) override {}
  void request_witnesses() override { ++witness_request_count_; }
  void handle_entry(const LedgerEntry& /*entry*/, bool is_recent, Time /*now*/) override {
    is_entry_recent_ = is_recent;
  }

  ManagerSettings settings_ = parse_config("cluster.managers = 3");
  Time now_{1h};
  LogHead head_{.epoch = 1};
  std::vector<Bytes> entries_;
  bool is_writer_alive_ = true;
  ReadCallback read_callback_;
  WriteCallback write_callback_;
  bool is_entry_recent_ = false;
  std::vector<LogHead> claims_;
  int witness_request_count_ = 0;
  LogReplica replica_{settings_, 1, /*incarnation=*/7, *this, *this};
};

TEST_F(LogReplicaTest, claim_next_epoch_at_once_when_active_manager_disconnects) {
  is_writer_alive_ = false;
  replica_.handle_manager_disconnect(0, now_);
  run_for(1ms);
  ASSERT_EQ(claims_.size(), 1);
  EXPECT_EQ(claims_[0].epoch, 2);
}

TEST_F(LogReplicaTest, date_an_entry_that_has_beaten_the_claim) {
  is_writer_alive_ = false;
  replica_.handle_manager_disconnect(0, now_);
  run_for(1ms);
  ASSERT_EQ(std::exchange(claims_, {}).size(), 1);
  entries_ = {encode(LedgerEntry{.epoch = 1, .records = {RunStart{.run = 1}}})};
  head_.position = advance_position({}, entries_[0]);
  write_callback_(head_, now_);
  run_for(200ms);
  EXPECT_EQ(replica_.get_state().run, 1);
  EXPECT_TRUE(is_entry_recent_);
}

TEST_F(LogReplicaTest, wait_for_failover_timeout_when_another_standby_disconnects) {
  entries_ = {encode(LedgerEntry{.epoch = 1, .records = {RunStart{.run = 1}}})};
  head_.position = advance_position({}, entries_[0]);
  run_for(200ms);
  is_writer_alive_ = false;
  replica_.handle_manager_disconnect(2, now_);
  run_for(settings_.failover_timeout - 1ms);
  EXPECT_TRUE(claims_.empty());
  run_for(50ms);
  EXPECT_EQ(claims_.size(), 1);
}

// Expected failure: the wait grows with the filter count, because a takeover does too.
TEST_F(LogReplicaTest, take_over_after_failover_timeout_in_a_large_farm) {
  settings_.members.filter_count = 1500;
  entries_ = {encode(LedgerEntry{.epoch = 1, .records = {RunStart{.run = 1}}})};
  head_.position = advance_position({}, entries_[0]);
  run_for(200ms);
  is_writer_alive_ = false;
  run_for(settings_.failover_timeout + 50ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(claims_.size(), 1), "claims_.size()");
}

TEST_F(LogReplicaTest, wait_four_times_as_long_between_runs) {
  is_writer_alive_ = false;
  run_for(4 * settings_.failover_timeout - 1ms);
  EXPECT_TRUE(claims_.empty());
  run_for(200ms);
  EXPECT_EQ(claims_.size(), 1);
}

TEST_F(LogReplicaTest, wait_longer_in_a_farm_whose_takeover_is_slow) {
  settings_.members.filter_count = 1500;
  is_writer_alive_ = false;
  run_for(4 * 300ms - 1ms);
  EXPECT_TRUE(claims_.empty());
  run_for(200ms);
  EXPECT_EQ(claims_.size(), 1);
}

TEST_F(LogReplicaTest, claim_after_cold_start_only_with_new_witnesses) {
  simulate_cold_start();
  send_witnesses(head_.position);
  run_for(200ms);
  EXPECT_EQ(claims_.size(), 1);
}

TEST_F(LogReplicaTest, count_node_with_unfinished_retirement_as_absent_after_cold_start) {
  settings_.members = get_membership(parse_config(kClusterWithRetiredNode));
  simulate_cold_start({LedgerIdentity{kLedgerId}, StorageChange{2, true, 1}});
  replica_.handle_witness({Role::kStorage, 0}, {head_.position, kLedgerId}, now_);
  run_for(1min);
  EXPECT_TRUE(claims_.empty());
  replica_.handle_witness({Role::kStorage, 1}, {{}, kLedgerId}, now_);  // An empty disk.
  run_for(200ms);
  EXPECT_EQ(claims_.size(), 1);
}

TEST_F(LogReplicaTest, ignore_retired_node_that_is_down_after_cold_start) {
  settings_.members = get_membership(parse_config(kClusterWithRetiredNode));
  simulate_cold_start({LedgerIdentity{kLedgerId}, StorageChange{2, false, 1}});
  replica_.handle_witness({Role::kStorage, 0}, {head_.position, kLedgerId}, now_);
  run_for(1min);
  EXPECT_EQ(claims_.size(), 1);
}

TEST_F(LogReplicaTest, refuse_log_whose_cold_start_has_lost_an_unread_entry) {
  simulate_cold_start();
  send_witnesses({2, 99});
  run_for(5s);
  EXPECT_TRUE(claims_.empty());
  EXPECT_NE(replica_.get_refusal().find("lacks entry 2"), std::string::npos);
}

}  // namespace
}  // namespace talvik
