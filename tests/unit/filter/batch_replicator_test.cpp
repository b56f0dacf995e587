#include "roles/filter/replication/batch_replicator.h"

#include <gmock/gmock.h>

#include <utility>

#include "support/recording_transport.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

/// Storage nodes 0 and 1 are in one failure domain, and 2 and 3 in another.
class BatchReplicatorTest : public testing::Test {
 protected:
  BatchReplicatorTest() {
    for (uint16_t node = 0; node < 4; ++node) replicator.handle_connect(node);
    replicator.set_writable_nodes({0, 1, 2, 3});
    add_batch();
  }

  void add_batch() {
    key = {1, key.first_event + 1, key.batch_id + 1};
    replicator.add_batch(key, parts, WriteCreditRequest::kAccepted, now);
  }
  template <class Message>
  void deliver_message(uint16_t node, const Message& message) {
    ASSERT_TRUE(
        replicator.handle_message({{Role::kStorage, node}, Message::kType, encode(message)}, now));
    replicator.advance(stored, now);
  }
  void grant_credits(std::initializer_list<uint16_t> senders) {
    for (const uint16_t node : senders) deliver_message(node, WriteCredit{key.batch_id});
  }
  void acknowledge_batch(uint16_t node, uint32_t standing_credit_bytes = 0) {
    deliver_message(node, BatchWriteResult{key, true, 100U + node, {standing_credit_bytes}});
  }
  /// Nodes 0 and 3 predict 20 ms, and the others 40 ms.
  void answer_polls(Duration round_trip) {
    replicator.poll_credits(now);
    const Duration poll_time = std::exchange(now, now + round_trip).time_since_epoch();
    for (const uint16_t node : take_receivers<CreditPoll>())
      deliver_message(node, CreditPollResult{poll_time, {1 << 20, node % 3 == 0 ? 20ms : 40ms}});
    take_receivers<WriteCreditRequest>();
  }
  template <class Message>
  std::vector<uint16_t> take_receivers() {
    std::vector<uint16_t> receivers;
    for (const auto& sent : transport.take_addressed_messages<Message>())
      receivers.push_back(sent.first);
    return receivers;
  }

  Time now = Time{} + 1h;
  Bytes payload = Bytes(1000);
  std::array<ByteView, 1> parts{payload};
  BatchKey key;
  RecordingTransport transport;
  BatchReplicator replicator{FailureDomains(Membership{.storage_domains = {1, 1, 2, 2}}), transport,
                             1};
  std::vector<BatchReplicator::StoredBatch> stored;
};

TEST_F(BatchReplicatorTest, write_to_first_node_of_each_domain_that_grants) {
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), UnorderedElementsAre(0, 1, 2, 3));
  grant_credits({1, 0, 3, 2});
  EXPECT_THAT(take_receivers<BatchWrite>(), ElementsAre(1, 3));
  EXPECT_THAT(take_receivers<WriteCreditReturn>(), ElementsAre(0, 2));
  acknowledge_batch(3);
  EXPECT_THAT(stored, IsEmpty());
  acknowledge_batch(1);
  ASSERT_THAT(stored, SizeIs(1));
  EXPECT_THAT(stored[0].nodes, ElementsAre(3, 1));
  EXPECT_THAT(stored[0].incarnations, ElementsAre(103, 101));
}

TEST_F(BatchReplicatorTest, queue_a_backlog_without_delaying_another_kind_of_batch) {
  const BatchKey first_key = key;
  for (size_t index = 0; index < 4 * BatchReplicator::kMaxActiveCount; ++index) add_batch();
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), SizeIs(4 * BatchReplicator::kMaxActiveCount));
  replicator.add_batch({1, 0, 0}, parts, WriteCreditRequest::kIncomplete, now);
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), SizeIs(4));

  const uint64_t first_waiting_id = first_key.batch_id + BatchReplicator::kMaxActiveCount;
  replicator.cancel_batch(first_waiting_id);
  key = first_key;
  grant_credits({0, 2});
  acknowledge_batch(0);
  acknowledge_batch(2);
  const auto requests = transport.take_addressed_messages<WriteCreditRequest>();
  ASSERT_THAT(requests, SizeIs(4));
  EXPECT_EQ(requests[0].second.batch_id, first_waiting_id + 1);
}

TEST_F(BatchReplicatorTest, hedge_late_writes_and_count_one_copy_per_domain) {
  grant_credits({0, 2});
  take_receivers<WriteCreditRequest>();
  replicator.advance(stored, now += 50ms);
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), UnorderedElementsAre(1, 3));
  grant_credits({1});
  acknowledge_batch(0);
  acknowledge_batch(1);
  EXPECT_THAT(stored, IsEmpty());
  replicator.advance(stored, now += 2s);
  EXPECT_THAT(replicator.find_blocking_node(), testing::Optional(2));
  acknowledge_batch(2);
  EXPECT_THAT(stored, SizeIs(1));
}

TEST_F(BatchReplicatorTest, ask_for_a_third_copy_as_a_hedge_if_the_second_credit_is_late) {
  grant_credits({0});
  replicator.advance(stored, now += 1s);
  take_receivers<WriteCreditRequest>();
  take_receivers<WriteCreditReturn>();
  grant_credits({2});
  EXPECT_THAT(take_receivers<WriteCreditReturn>(), UnorderedElementsAre(1, 3));
  const auto requests = transport.take_addressed_messages<WriteCreditRequest>();
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].first, 1);
  EXPECT_EQ(requests[0].second.kind, WriteCreditRequest::kHedge);
}

TEST_F(BatchReplicatorTest, count_a_silent_node_as_reachable_while_it_answers_or_takes_payload) {
  const auto answer_probes = [&](std::initializer_list<uint16_t> nodes) {
    replicator.advance(stored, now += 1100ms);
    for (const auto& [node, poll] : transport.take_addressed_messages<CreditPoll>()) {
      if (std::ranges::count(nodes, node) > 0)
        deliver_message(node, CreditPollResult{poll.poll_time});
    }
  };
  for (int round = 0; round < 3; ++round) answer_probes({0, 1, 2});
  EXPECT_NE(replicator.find_blocking_node(), std::nullopt);
  EXPECT_FALSE(replicator.is_storage_unreachable());
  transport.payload_time = now + 2s;
  for (int round = 0; round < 2; ++round) answer_probes({0, 1});
  EXPECT_FALSE(replicator.is_storage_unreachable());
  answer_probes({0, 1});
  EXPECT_TRUE(replicator.is_storage_unreachable());
}

TEST_F(BatchReplicatorTest, replace_copy_of_disconnected_node_at_once) {
  grant_credits({0, 2});
  acknowledge_batch(2);
  take_receivers<WriteCreditRequest>();
  replicator.handle_disconnect(2);
  replicator.advance(stored, now);
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), ElementsAre(3));
  EXPECT_EQ(replicator.find_blocking_node(), std::nullopt);
  replicator.set_writable_nodes({0, 1});
  EXPECT_THAT(replicator.find_blocking_node(), testing::Optional(2));
}

TEST_F(BatchReplicatorTest, use_result_of_a_write_that_preceded_a_reconnection) {
  replicator.set_writable_nodes({0, 2});
  grant_credits({0, 2});
  for (const uint16_t node : {0, 2}) {
    replicator.handle_disconnect(node);
    replicator.handle_connect(node);
  }
  replicator.advance(stored, now);
  take_receivers<WriteCreditRequest>();
  acknowledge_batch(0);
  deliver_message(2, BatchWriteResult{key, false});
  for (int step = 0; step < 2; ++step) replicator.advance(stored, now += 200ms);
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), ElementsAre(2));
  grant_credits({2});
  acknowledge_batch(2);
  ASSERT_THAT(stored, SizeIs(1));
  EXPECT_THAT(stored[0].incarnations, ElementsAre(100, 102));
}

TEST_F(BatchReplicatorTest, use_standing_credit_only_within_its_size) {
  grant_credits({0, 2});
  replicator.set_writable_nodes({0, 2});
  for (const uint16_t node : {0, 2}) acknowledge_batch(node, 1500);
  take_receivers<WriteCreditRequest>();
  take_receivers<BatchWrite>();
  add_batch();
  EXPECT_THAT(take_receivers<BatchWrite>(), UnorderedElementsAre(0, 2));
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), IsEmpty());
  add_batch();
  EXPECT_THAT(take_receivers<BatchWrite>(), IsEmpty());
}

TEST_F(BatchReplicatorTest, keep_asking_nodes_without_standing_credit) {
  grant_credits({0, 2});
  for (const uint16_t node : {0, 2}) acknowledge_batch(node, 1 << 20);
  take_receivers<WriteCreditRequest>();
  for (int count = 0; count < 20; ++count) add_batch();
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), testing::IsSupersetOf({1, 3}));
}

TEST_F(BatchReplicatorTest, write_to_fastest_polled_nodes_without_request_on_long_path) {
  answer_polls(10ms);
  add_batch();
  EXPECT_THAT(take_receivers<BatchWrite>(), UnorderedElementsAre(0, 3));
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), IsEmpty());
  EXPECT_LT(replicator.poll_credits(now), now + kStandingCreditLifetime - 10ms);
  now += kStandingCreditLifetime;
  add_batch();
  EXPECT_THAT(take_receivers<BatchWrite>(), IsEmpty());
}

TEST_F(BatchReplicatorTest, send_no_poll_with_many_filters_per_node) {
  replicator.set_filter_count(375);
  replicator.poll_credits(now);
  EXPECT_THAT(take_receivers<CreditPoll>(), IsEmpty());
}

TEST_F(BatchReplicatorTest, stop_polling_after_one_short_round_trip) {
  answer_polls(60ms);
  answer_polls(1ms);
  add_batch();
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), SizeIs(4));
  EXPECT_EQ(replicator.poll_credits(now += 1s), kNever);
  EXPECT_THAT(take_receivers<CreditPoll>(), IsEmpty());
}

TEST_F(BatchReplicatorTest, queue_no_copy_for_a_congested_node_until_it_drains) {
  replicator.set_writable_nodes({0, 2});
  take_receivers<WriteCreditRequest>();
  transport.congested_peer = {Role::kStorage, 0};
  grant_credits({0, 2});
  EXPECT_THAT(take_receivers<BatchWrite>(), ElementsAre(2));
  EXPECT_THAT(take_receivers<WriteCreditReturn>(), testing::Contains(0));
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), IsEmpty());
  transport.congested_peer.reset();
  replicator.advance(stored, now += 10ms);
  EXPECT_THAT(take_receivers<WriteCreditRequest>(), ElementsAre(0));
  grant_credits({0});
  EXPECT_THAT(take_receivers<BatchWrite>(), ElementsAre(0));
}

TEST_F(BatchReplicatorTest, send_batch_without_a_copy_and_release_it_at_its_end) {
  replicator.set_writable_nodes({0, 2});
  grant_credits({0, 2});
  EXPECT_EQ(transport.borrowed_payloads.size(), 2);
  replicator.cancel_batch(transport.take_messages<BatchWrite>().at(0).key.batch_id);
  EXPECT_THAT(transport.borrowed_payloads, IsEmpty());
}

}  // namespace
}  // namespace talvik
