#include "roles/storage/intake/link_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace talvik::storage {
namespace {

constexpr uint64_t kBatchSize = 1 << 20;

/// Keeps the window full for a minute. A batch takes `link_time` of the node's link, and at least
/// `sender_time`. Returns the least and the highest number of batches in transit in the second
/// half.
std::pair<size_t, size_t> fill_window(Duration link_time, Duration sender_time) {
  struct Transfer {
    Time grant_time;
    Time arrival_time;
    uint64_t received_bytes;
  };
  LinkWindow window;
  std::deque<Transfer> transfers;
  uint64_t received_bytes = 0;
  std::pair<size_t, size_t> counts{SIZE_MAX, 0};
  for (Time now, idle_time; now < Time(1min);) {
    while (transfers.empty() || (received_bytes > 0 && !window.is_full())) {
      window.add_grant(kBatchSize);
      idle_time = std::max(idle_time, now) + link_time;
      transfers.push_back({now, std::max(idle_time, now + sender_time), received_bytes});
    }
    if (now > Time(30s))
      counts = {std::min(counts.first, transfers.size()),
                std::max(counts.second, transfers.size())};
    const Transfer transfer = transfers.front();
    transfers.pop_front();
    now = transfer.arrival_time;
    received_bytes += kBatchSize;
    window.add_arrival(kBatchSize, now);
    window.add_transfer(received_bytes - transfer.received_bytes, now - transfer.grant_time, now);
    window.remove_grant(kBatchSize);
  }
  return counts;
}

TEST(LinkWindowTest, grant_few_batches_on_a_slow_link) {
  EXPECT_EQ(fill_window(100ms, 0ms), (std::pair<size_t, size_t>{2, 3}));
}

TEST(LinkWindowTest, grant_50_ms_of_a_fast_link) {
  EXPECT_NEAR(fill_window(1ms, 0ms).first, 50, 1);
}

TEST(LinkWindowTest, grant_enough_batches_to_fill_the_link_from_slow_senders) {
  const auto [min_count, max_count] = fill_window(5ms, 200ms);  // 40 batches fill it.
  EXPECT_GE(min_count, 20);
  EXPECT_GE(max_count, 40);
}

}  // namespace
}  // namespace talvik::storage
