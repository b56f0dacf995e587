#include "roles/manager/sources/release_sender.h"

#include <gtest/gtest.h>

#include "support/recording_transport.h"

namespace talvik {
namespace {

class ReleaseSenderTest : public testing::Test {
 protected:
  ReleaseSenderTest() {
    for (EventNumber event = 0; event < 200; event += 2)
      status.released.undecided.push_back({event, event + 1});
    EXPECT_EQ(send_statuses(0, true).size(), 400);
  }

  std::vector<std::pair<uint16_t, ManagerStatus>> send_statuses(uint64_t decided_count,
                                                                bool has_changed = false) {
    sender.send_due_statuses(transport, status, missing_events, decided_count, has_changed, now);
    return transport.take_addressed_messages<ManagerStatus>();
  }

  RecordingTransport transport;
  LedgerState ledger;
  MissingEventTracker missing_events{ledger};
  ReleaseSender sender{400};
  ManagerStatus status{.run = 1, .state = RunState::kRunning, .released = {200}};
  Time now = Time{} + 1h;
};

TEST_F(ReleaseSenderTest, serve_each_readout_once_per_interval_without_a_burst) {
  std::set<uint16_t> receivers;
  for (int tick = 0; tick < 16; ++tick) {
    now += 10ms;
    const auto messages = send_statuses(0);
    EXPECT_EQ(messages.size(), 25);
    for (const auto& [receiver, message] : messages) {
      receivers.insert(receiver);
      EXPECT_EQ(message.released.undecided.size(), 32);
    }
  }
  EXPECT_EQ(receivers.size(), 400);
}

TEST_F(ReleaseSenderTest, release_early_and_completely_only_where_capacity_is_low) {
  sender.handle_status(3, {.mean_fragment_bytes = 1, .held_bytes = 300, .capacity_end = 20});
  sender.handle_status(4, {.mean_fragment_bytes = 1, .held_bytes = 300, .capacity_end = 400});
  EXPECT_TRUE(send_statuses(20).empty());
  const auto messages = send_statuses(100);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages[0].first, 3);
  EXPECT_EQ(messages[0].second.released.below, 200);
  EXPECT_TRUE(send_statuses(100).empty());
}

}  // namespace
}  // namespace talvik
