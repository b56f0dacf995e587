#include "transport/dial_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <set>

namespace talvik {
namespace {

constexpr size_t kFilterCount = 1500;
constexpr uint16_t kReadoutCount = 400;
constexpr Time kStartTime = Time{} + 1h;

DialQueue create_queue(uint64_t seed, size_t dialer_count, uint16_t peer_count) {
  DialQueue queue(seed);
  queue.set_dialer_count(dialer_count);
  for (uint16_t index = 0; index < peer_count; ++index) queue.add_peer(index, kStartTime);
  return queue;
}

/// One filter of the whole farm. The parameter is its seed.
class DialQueueTest : public testing::TestWithParam<uint64_t> {
 protected:
  /// Returns the number of dials. The queue is called only at its deadlines.
  size_t run_for(Duration duration) {
    const Time end_time = now + duration;
    size_t dial_count = 0;
    while (queue.get_deadline() < end_time) {
      now = std::max(now, queue.get_deadline());
      const std::optional<uint16_t> index = queue.take_due_peer(now);
      if (!index) continue;
      ++dial_count;
      EXPECT_FALSE(connected_peers.contains(*index));
      if (is_listening(*index)) {
        queue.handle_answer(*index, now);
        queue.handle_connect(*index);
        connected_peers.insert(*index);
      } else if (!is_partitioned) {
        queue.handle_failure(*index, 0s, now);
      }
    }
    now = end_time;
    return dial_count;
  }

  void close_connection(uint16_t index) {
    if (connected_peers.erase(index) > 0) queue.handle_failure(index, 0s, now);
  }

  DialQueue queue = create_queue(GetParam(), kFilterCount, kReadoutCount);
  Time now = kStartTime;
  std::function<bool(uint16_t)> is_listening = [](uint16_t) { return false; };
  bool is_partitioned = false;
  std::set<uint16_t> connected_peers;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DialQueueTest, testing::Range<uint64_t>(0, 5));

TEST(DialQueue, spread_the_first_dials_of_a_farm_over_all_peers) {
  std::vector<size_t> dial_counts(kReadoutCount);
  for (size_t seed = 0; seed < kFilterCount; ++seed) {
    DialQueue queue = create_queue(seed, kFilterCount, kReadoutCount);
    while (const auto index = queue.take_due_peer(kStartTime)) ++dial_counts[*index];
  }
  EXPECT_LT(std::ranges::max(dial_counts), 20);
}

TEST_P(DialQueueTest, dial_other_peers_while_one_is_paused_in_its_handshake) {
  const uint16_t paused_peer = queue.take_due_peer(now).value();
  queue.handle_answer(paused_peer, now);
  is_listening = [](uint16_t) { return true; };
  EXPECT_EQ(run_for(900ms), 0);
  EXPECT_EQ(run_for(200ms), kReadoutCount - 1);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_P(DialQueueTest, limit_retries_however_many_peers_are_down) {
  EXPECT_EQ(run_for(1ms), kReadoutCount);
  EXPECT_NEAR(static_cast<double>(run_for(100s) * kFilterCount) / 100, 5000, 400);
}

TEST_P(DialQueueTest, connect_to_all_peers_soon_after_they_start_together) {
  run_for(1h);
  is_listening = [](uint16_t) { return true; };
  EXPECT_EQ(run_for(500ms), kReadoutCount);
}

TEST_P(DialQueueTest, find_restarted_peer_within_half_a_second) {
  for (const bool loses_dials : {false, true}) {
    is_partitioned = loses_dials;
    close_connection(7);
    is_listening = [](uint16_t index) { return index != 7; };
    run_for(100s);
    is_listening = [](uint16_t) { return true; };
    run_for(500ms);
    EXPECT_EQ(connected_peers.size(), kReadoutCount);
  }
}

TEST_P(DialQueueTest, prefer_restarted_peer_to_those_that_stay_down) {
  is_listening = [](uint16_t index) { return index < 300; };
  run_for(1h);
  close_connection(7);
  is_listening = [](uint16_t) { return false; };
  run_for(1s);
  is_listening = [](uint16_t index) { return index == 7; };
  run_for(2s);  // In turn with the other 100, it would wait for 30 s.
  EXPECT_TRUE(connected_peers.contains(7));
}

TEST_P(DialQueueTest, charge_connections_that_close_at_once_to_the_budget) {
  is_listening = [](uint16_t) { return true; };
  size_t dial_count = 0;
  for (int step = 0; step < 1000; ++step) {
    dial_count += run_for(10ms);
    while (!connected_peers.empty()) close_connection(*connected_peers.begin());
  }
  EXPECT_LT(dial_count, kReadoutCount + 50);
}

TEST_P(DialQueueTest, redial_at_once_in_a_small_cluster) {
  queue = create_queue(GetParam(), 4, 1);
  is_listening = [](uint16_t) { return true; };
  run_for(10s);
  close_connection(0);
  EXPECT_EQ(run_for(11ms), 1);
}

}  // namespace
}  // namespace talvik
