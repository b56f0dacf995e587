// The window on a model of a port is tested in fragment_puller_test.cpp.
#include "roles/filter/pull_window.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr size_t kResponseBytes = 8000;
constexpr Time kStartTime{1s};

std::vector<PullWindow::Share> fill_window(PullWindow& window) {
  std::vector<PullWindow::Share> shares;
  while (const auto share = window.acquire_share(kResponseBytes, kStartTime))
    shares.push_back(*share);
  return shares;
}

void deliver_window(PullWindow& window, Duration response_time, Time now) {
  for (PullWindow::Share& share : fill_window(window)) {
    window.handle_response(share, share.bytes, response_time, now);
    window.release_share(share);
  }
}

TEST(PullWindowTest, grow_only_while_in_use) {
  PullWindow window(std::nullopt);
  const size_t initial_size = window.get_size();
  PullWindow::Share share = window.acquire_share(kResponseBytes, kStartTime).value();
  window.handle_response(share, share.bytes, 100us, kStartTime);
  window.release_share(share);
  EXPECT_EQ(window.get_size(), initial_size);
  deliver_window(window, 100us, kStartTime);
  EXPECT_EQ(window.get_size(), initial_size * 3 / 2);
}

TEST(PullWindowTest, shrink_by_lost_bytes_to_no_less_than_half) {
  PullWindow window(std::nullopt);
  for (int round = 0; round < 5; ++round) deliver_window(window, 100us, kStartTime);
  const size_t size = window.get_size();
  const std::vector<PullWindow::Share> shares = fill_window(window);
  window.handle_loss(shares[0], 1500, kStartTime);
  EXPECT_EQ(window.get_size(), size - 1500);
  for (const PullWindow::Share& share : shares) window.handle_loss(share, share.bytes, kStartTime);
  EXPECT_EQ(window.get_size(), size / 2);
  EXPECT_TRUE(window.is_congested(kStartTime + 1s));
  EXPECT_FALSE(window.is_congested(kStartTime + 1min));
}

TEST(PullWindowTest, hold_size_after_loss_unless_queue_is_empty) {
  PullWindow window(std::nullopt);
  deliver_window(window, 100us, kStartTime);
  window.handle_loss({kResponseBytes, window.get_size()}, kResponseBytes, kStartTime);
  size_t size = window.get_size();
  deliver_window(window, 200us, kStartTime + 500ms);
  EXPECT_EQ(window.get_size(), size);
  deliver_window(window, 100us, kStartTime + 500ms);
  EXPECT_GT(window.get_size(), size);
  size = window.get_size();
  deliver_window(window, 200us, kStartTime + 1s);
  EXPECT_GT(window.get_size(), size);
}

TEST(PullWindowTest, admit_one_oversized_response) {
  PullWindow window(10'000);
  PullWindow::Share share = window.acquire_share(1'000'000, {}).value();
  EXPECT_FALSE(window.acquire_share(1, {}));
  window.release_share(share);
  window.release_share(share);
  window.acquire_share(9000, {});
  EXPECT_FALSE(window.acquire_share(1001, {}));
  EXPECT_TRUE(window.acquire_share(1000, {}));
  EXPECT_EQ(window.get_max_response_bytes(400), 2500);
}

}  // namespace
}  // namespace talvik
