#include "roles/trigger/broadcaster.h"

#include <gtest/gtest.h>
#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {
namespace {

/// Counts the triggers that are delivered, and those that a batch skips.
class TriggerCounter final : public Transport {
 public:
  void send_frame(NodeId /*peer*/, MessageType /*type*/, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    const TriggerBatch batch = decode<TriggerBatch>(body).value_or(TriggerBatch{});
    if (batch.query) {
      query_position = batch.first_event;
      return;
    }
    skipped_count = batch.first_event - delivered_count;
    delivered_count += batch.times.size();
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  uint64_t delivered_count = 0;
  uint64_t skipped_count = 0;
  EventNumber query_position = 0;
};

/// Issues 10 triggers while the readout has room for 4, then grants room for all.
void send_beyond_credit(TriggerCounter& counter, const ManagerStatus& status,
                        EventNumber reserved_end = 100) {
  Broadcaster broadcaster(counter, 1);
  broadcaster.query_readouts(1, {});
  broadcaster.exclude_sources(status);
  broadcaster.set_reserved_end(reserved_end);
  broadcaster.handle_credit(0, {1, 0, 4}, {});
  broadcaster.add_chunk({1, {.end_event = 10}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}});
  broadcaster.send_triggers();
  broadcaster.handle_credit(0, {1, 4, 20}, {});
}

TEST(Broadcaster, deliver_recorded_triggers_that_precede_a_lost_range) {
  TriggerCounter counter;
  Broadcaster broadcaster(counter, 1);
  broadcaster.query_readouts(1, {});
  broadcaster.set_reserved_end(100);
  broadcaster.add_chunk({1, {.end_event = 6}, {0, 1, 2, 3, 4, 5}});
  broadcaster.handle_credit(0, {1, 0, 4}, {});
  broadcaster.add_chunk({1, {.first_event = 6, .end_event = 9}, {}});
  broadcaster.add_chunk({1, {.first_event = 9, .end_event = 11}, {0, 1}});
  broadcaster.handle_credit(0, {1, 4, 20}, {});
  EXPECT_EQ(counter.delivered_count, 8);
  EXPECT_EQ(counter.skipped_count, 3);
}

TEST(Broadcaster, start_a_restarted_readout_after_the_triggers_of_a_lost_record) {
  TriggerCounter counter;
  Broadcaster broadcaster(counter, 1);
  broadcaster.set_previous_end(50);
  broadcaster.query_readouts(1, {});
  EXPECT_EQ(counter.query_position, 50);
}

TEST(Broadcaster, deliver_undecided_triggers_to_a_masked_readout_late) {
  TriggerCounter counter;
  send_beyond_credit(counter, {.source_count = 1, .masked_sources = {0}});
  EXPECT_EQ(counter.delivered_count, 10);
  EXPECT_EQ(counter.skipped_count, 0);
}

TEST(Broadcaster, skip_triggers_beyond_the_credit_of_a_down_readout) {
  TriggerCounter counter;
  send_beyond_credit(counter, {.source_count = 1, .down_sources = {0}});
  EXPECT_EQ(counter.delivered_count, 4);
  EXPECT_EQ(counter.skipped_count, 6);
}

TEST(Broadcaster, hold_triggers_beyond_the_reservation) {
  TriggerCounter counter;
  send_beyond_credit(counter, {.source_count = 1}, 7);
  EXPECT_EQ(counter.delivered_count, 7);
  EXPECT_EQ(counter.skipped_count, 0);
}

class BroadcasterBacklog : public testing::Test {
 protected:
  /// Records 10 triggers, of which 7 are reserved and 4 have credit.
  void SetUp() override {
    broadcaster.query_readouts(1, {});
    broadcaster.set_reserved_end(7);
    broadcaster.handle_credit(0, {1, 0, 4}, {});
    broadcaster.add_chunk({1, {.end_event = 10}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}});
  }

  TriggerCounter counter;
  Broadcaster broadcaster{counter, 1};
};

// The manager declares a readout down if it stays behind this event.
TEST_F(BroadcasterBacklog, limit_deliverable_end_to_the_credit_of_required_readouts) {
  EXPECT_EQ(broadcaster.get_deliverable_end(), 4);
  broadcaster.exclude_sources({.source_count = 1, .down_sources = {0}});
  EXPECT_EQ(broadcaster.get_deliverable_end(), 7);
}

TEST_F(BroadcasterBacklog, start_a_restarted_readout_at_the_first_unsent_trigger) {
  broadcaster.handle_connect(0);
  EXPECT_EQ(counter.query_position, 7);
}

}  // namespace
}  // namespace talvik
