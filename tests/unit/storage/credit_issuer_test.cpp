#include "roles/storage/intake/credit_issuer.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"

namespace talvik::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kBatchSize = 1 << 20;

class CreditIssuerTest : public testing::Test {
 protected:
  void request_credits(uint16_t filter, uint64_t count,
                       WriteCreditRequest::Kind kind = WriteCreditRequest::kAccepted) {
    for (uint64_t batch_id = 0; batch_id < count; ++batch_id) {
      ASSERT_TRUE(issuer.handle_request(filter, {batch_id, kBatchSize, kind}, now));
    }
  }
  /// Returns the filter of each new credit.
  std::vector<uint16_t> grant_credits(Duration write_latency = 2ms) {
    wake_time = issuer.grant_credits({write_latency}, now);
    std::vector<uint16_t> filters;
    for (const auto& sent : transport.take_addressed_messages<WriteCredit>())
      filters.push_back(sent.first);
    return filters;
  }

  Time now;
  Time wake_time;
  RecordingTransport transport;
  CreditIssuer issuer{StorageConfig{}, transport};
};

TEST_F(CreditIssuerTest, limit_bytes_until_acknowledgement_disconnection_or_expiry) {
  request_credits(0, 40);
  request_credits(1, 40);
  EXPECT_THAT(grant_credits(), SizeIs(32));
  EXPECT_EQ(issuer.issue_standing_credit({}, now).size_bytes, 0);
  issuer.use_credit(0, 0, kBatchSize, now);
  EXPECT_THAT(grant_credits(), IsEmpty());
  issuer.release_credit(0, 0);
  EXPECT_THAT(grant_credits(), ElementsAre(0));
  issuer.handle_disconnect(0);
  EXPECT_THAT(grant_credits(), SizeIs(32));
  for (uint64_t batch_id = 0; batch_id < 30; ++batch_id)
    issuer.use_credit(1, batch_id, kBatchSize, now);
  now = wake_time;
  EXPECT_THAT(grant_credits(), ElementsAre(1, 1));
}

TEST(CreditIssuerCostTest, expire_many_credits_with_linear_work) {
  struct CountingTransport : RecordingTransport {
    Time get_payload_progress_time(NodeId /*peer*/, Time /*now*/) override {
      ++query_count;
      return Time::min();
    }
    uint64_t query_count = 0;
  } transport;
  constexpr uint64_t kCreditCount = 2000;
  CreditIssuer issuer(StorageConfig{}, transport);
  for (uint64_t batch_id = 0; batch_id < kCreditCount; ++batch_id)
    ASSERT_TRUE(issuer.handle_request(batch_id % 4, {batch_id, 256}, Time{}));
  issuer.grant_credits({}, Time{});
  ASSERT_THAT(transport.take_addressed_messages<WriteCredit>(), SizeIs(kCreditCount));
  issuer.grant_credits({}, Time{} + 500ms);
  EXPECT_THAT(transport.query_count, testing::AllOf(testing::Gt(0), testing::Le(2 * kCreditCount)));
}

TEST_F(CreditIssuerTest, grant_promoted_request_first_and_create_none_by_a_promotion) {
  request_credits(0, 40);
  request_credits(1, 1);
  ASSERT_THAT(grant_credits(), SizeIs(32));
  for (const uint16_t filter : {2, 1})
    ASSERT_TRUE(issuer.handle_request(filter, {.batch_id = 0, .is_promotion = true}, now));
  issuer.release_credit(0, 0);
  EXPECT_THAT(grant_credits(), ElementsAre(1));
}

TEST_F(CreditIssuerTest, grant_accepted_event_ahead_of_incomplete_ones) {
  request_credits(0, 500, WriteCreditRequest::kIncomplete);
  EXPECT_THAT(grant_credits(), SizeIs(4));
  request_credits(1, 1);
  EXPECT_THAT(grant_credits(), ElementsAre(1));
}

TEST_F(CreditIssuerTest, grant_hedges_late_and_one_at_a_time_during_a_backlog) {
  for (uint64_t batch_id = 0; batch_id < 32; ++batch_id)
    issuer.use_credit(0, batch_id, kBatchSize, now);
  request_credits(1, 3, WriteCreditRequest::kHedge);
  EXPECT_THAT(grant_credits(100ms), IsEmpty());
  ASSERT_EQ(wake_time, now + 300ms);
  now = wake_time;
  EXPECT_THAT(grant_credits(100ms), ElementsAre(1));
}

TEST_F(CreditIssuerTest, limit_queue_time_under_a_rate_limit_unless_syncs_are_slow) {
  CreditIssuer limited({.max_write_rate = 30e6}, transport);
  for (uint64_t batch_id = 0; batch_id < 40; ++batch_id)
    ASSERT_TRUE(limited.handle_request(0, {batch_id, kBatchSize}, now));
  limited.grant_credits({.has_alternatives = false}, now);
  EXPECT_THAT(transport.take_messages<WriteCredit>(), SizeIs(3));
  limited.grant_credits({.sync_time = 200ms, .has_alternatives = false}, now);
  EXPECT_THAT(transport.take_messages<WriteCredit>(), SizeIs(9));
}

TEST_F(CreditIssuerTest, measure_link_with_batch_that_outlasts_its_credit) {
  request_credits(0, 1);
  ASSERT_THAT(grant_credits(), SizeIs(1));
  now += 200ms;
  grant_credits();
  issuer.use_credit(0, 0, kBatchSize, now);
  request_credits(1, 1);
  EXPECT_THAT(grant_credits(), IsEmpty());
  EXPECT_GT(wake_time, now + 20ms);
}

TEST_F(CreditIssuerTest, delay_grants_while_the_disk_is_slow) {
  request_credits(0, 1);
  EXPECT_THAT(grant_credits(800ms), IsEmpty());
  EXPECT_EQ(issuer.issue_standing_credit({.latency = 800ms}, now).write_time, 800ms);
  ASSERT_EQ(wake_time, now + 50ms);
  now = wake_time;
  EXPECT_THAT(grant_credits(800ms), ElementsAre(0));
}

TEST_F(CreditIssuerTest, grant_at_once_if_every_batch_needs_this_node) {
  request_credits(0, 1);
  issuer.grant_credits({.latency = 800ms, .has_alternatives = false}, now);
  EXPECT_THAT(transport.take_messages<WriteCredit>(), SizeIs(1));
}

TEST_F(CreditIssuerTest, delay_grants_behind_slow_link_until_its_measurement_expires) {
  request_credits(0, 1);
  ASSERT_THAT(grant_credits(), ElementsAre(0));
  issuer.use_credit(0, 0, kBatchSize, now += 80ms);
  request_credits(1, 1);
  EXPECT_THAT(grant_credits(), IsEmpty());
  EXPECT_NEAR(to_seconds(wake_time - now), 0.01, 1e-6);
  issuer.release_credit(1, 0);
  now += 1min;
  request_credits(2, 1);
  EXPECT_THAT(grant_credits(), ElementsAre(2));
}

TEST_F(CreditIssuerTest, delay_grant_by_what_the_rate_limit_charges_for_earlier_batches) {
  CreditIssuer limited({.max_write_rate = 25 * kBatchSize}, transport);
  for (uint64_t batch_id = 0; batch_id < 2; ++batch_id)
    ASSERT_TRUE(limited.handle_request(0, {batch_id, kBatchSize}, now));
  EXPECT_NEAR(to_seconds(limited.grant_credits({}, now) - now), 0.005, 1e-6);
  EXPECT_THAT(transport.take_messages<WriteCredit>(), SizeIs(1));
}

TEST_F(CreditIssuerTest, keep_the_tokens_for_accepted_events_except_for_a_tenth) {
  CreditIssuer limited({.max_write_rate = 10 * kBatchSize}, transport);
  const auto count_grants = [&](Duration deficit) {
    limited.grant_credits({.has_alternatives = false, .rate_limit = {800ms, deficit}}, now);
    const auto credits = transport.take_messages<WriteCredit>();
    for (const WriteCredit& credit : credits) limited.release_credit(0, credit.batch_id);
    return credits.size();
  };
  for (uint64_t batch_id = 0; batch_id < 9; ++batch_id) {
    const auto kind =
        batch_id < 5 ? WriteCreditRequest::kIncomplete : WriteCreditRequest::kAccepted;
    ASSERT_TRUE(limited.handle_request(0, {batch_id, kBatchSize, kind}, now));
  }
  EXPECT_EQ(count_grants(300ms), 4 + 1);
  now += 900ms;
  EXPECT_EQ(count_grants(300ms), 0);
  now += 101ms;
  EXPECT_EQ(count_grants(300ms), 1);
  EXPECT_EQ(count_grants(0ms), 1);
}

TEST_F(CreditIssuerTest, send_heartbeats_while_incomplete_events_wait_for_a_working_disk) {
  request_credits(3, 500, WriteCreditRequest::kIncomplete);
  const auto list_intervals = [&](Duration elapsed, Duration latency = 2ms) {
    issuer.grant_credits({latency}, now += elapsed);
    std::vector<Duration> intervals;
    for (const auto& heartbeat : transport.take_messages<WriteQueueHeartbeat>())
      intervals.push_back(heartbeat.interval);
    return intervals;
  };
  EXPECT_THAT(list_intervals(kStorageSilenceTimeout / 2), ElementsAre(2s));
  EXPECT_THAT(list_intervals(1s), IsEmpty());
  EXPECT_THAT(list_intervals(1s), ElementsAre(8s));
  EXPECT_THAT(list_intervals(8s, 5s), IsEmpty());
}

TEST(WriteRateLimitTest, pass_a_burst_after_idle_time_and_never_exceed_the_mean_rate) {
  const StorageConfig config{.max_write_rate = 10 * kBatchSize};
  WriteRateLimit limit(config);
  const auto count_writes = [&](Time time) {
    int count = 0;
    for (; limit.get_state(time).get_wait_time() == 0ns; ++count)
      limit.charge_batch(kBatchSize, time);
    return count;
  };
  EXPECT_EQ(count_writes(Time(1h)), 1);
  EXPECT_EQ(count_writes(Time(2h)), 9);
  EXPECT_EQ(count_writes(Time(2h + 550ms)), 5);
}

TEST_F(CreditIssuerTest, keep_credits_of_a_filter_whose_bytes_are_arriving) {
  request_credits(0, 40);
  EXPECT_THAT(grant_credits(), SizeIs(32));
  for (int count = 0; count < 50; ++count) {
    now = wake_time;
    transport.payload_time = now - 1ms;
    EXPECT_THAT(grant_credits(), IsEmpty());
  }
  now = wake_time;
  EXPECT_THAT(grant_credits(), SizeIs(8));
}

TEST_F(CreditIssuerTest, admit_one_more_filter_each_time_the_age_of_a_credit_doubles) {
  for (uint16_t filter = 0; filter < 64; ++filter)
    ASSERT_TRUE(issuer.handle_request(filter, {0, 34 * kBatchSize}, now));
  EXPECT_THAT(grant_credits(), ElementsAre(0));
  const Time start_time = now;
  std::vector<Duration> grant_times;
  while (now < start_time + 10s) {
    transport.payload_time = now = wake_time;
    grant_times.insert(grant_times.end(), grant_credits().size(), now - start_time);
  }
  EXPECT_THAT(grant_times, ElementsAre(200ms, 600ms, 1400ms, 3000ms, 6200ms));
}

TEST_F(CreditIssuerTest, keep_the_credit_of_a_stalled_filter_while_others_share_the_link) {
  for (uint16_t filter = 0; filter < 64; ++filter)
    ASSERT_TRUE(issuer.handle_request(filter, {0, 8 * kBatchSize}, now));
  EXPECT_THAT(grant_credits(), SizeIs(4));
  transport.stalled_peer = {Role::kFilter, 0};
  for (int count = 0; count < 5; ++count) {
    transport.payload_time = now += 100ms;
    EXPECT_THAT(grant_credits(), IsEmpty());
  }
  transport.payload_time = now;
  now += 100ms;
  EXPECT_THAT(grant_credits(), SizeIs(4));
}

TEST_F(CreditIssuerTest, admit_an_accepted_event_behind_the_hedge_of_a_slow_filter) {
  ASSERT_TRUE(issuer.handle_request(0, {0, 34 * kBatchSize, WriteCreditRequest::kHedge}, now));
  EXPECT_THAT(grant_credits(), ElementsAre(0));
  request_credits(1, 1);
  transport.payload_time = now += 100ms;
  EXPECT_THAT(grant_credits(), IsEmpty());
  transport.payload_time = now += 100ms;
  EXPECT_THAT(grant_credits(), ElementsAre(1));
}

TEST_F(CreditIssuerTest, queue_a_hedge_apart_from_the_withdrawn_request_of_its_batch) {
  request_credits(0, 1);
  request_credits(1, 1);
  issuer.release_credit(0, 0);
  request_credits(0, 1, WriteCreditRequest::kHedge);
  now += 50ms;
  EXPECT_THAT(grant_credits(400ms), ElementsAre(1));
}

TEST_F(CreditIssuerTest, expire_credits_of_slow_filters_that_other_batches_have_overtaken) {
  for (uint16_t filter = 0; filter < 64; ++filter) request_credits(filter, 1);
  EXPECT_THAT(grant_credits(), SizeIs(32));
  transport.payload_time = now = wake_time;
  EXPECT_THAT(grant_credits(), IsEmpty());
  for (uint64_t batch_id = 0; batch_id < 70; ++batch_id) {
    issuer.use_credit(64, batch_id, kBatchSize, now);
    issuer.release_credit(64, batch_id);
  }
  transport.payload_time = now = wake_time;
  EXPECT_THAT(grant_credits(), SizeIs(32));
}

}  // namespace
}  // namespace talvik::storage
