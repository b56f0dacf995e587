// The window on a model of a port is tested in fragment_puller_test.cpp.
#include "roles/filter/pull/pull_window.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr size_t kResponseBytes = 8000;
constexpr Duration kRoundTrip = 100us;
// Of one response at 1 Gbit/s, where a window of 100 kB queues, and at a rate where it does not.
constexpr Duration kSlowTransferTime = 64us;
constexpr Duration kFastTransferTime = 100ns;

class AdaptiveWindowTest : public testing::Test {
 protected:
  std::vector<PullWindow::Share> fill_window() {
    std::vector<PullWindow::Share> shares;
    while (const auto share = window.acquire_share(kResponseBytes, now)) shares.push_back(*share);
    return shares;
  }

  void deliver_responses(std::vector<PullWindow::Share> shares, Duration transfer_time) {
    now += kRoundTrip;
    for (PullWindow::Share& share : shares) {
      window.handle_arrival(share, share.bytes);
      window.handle_response(share, share.bytes, now, now + transfer_time);
      window.release_share(share);
      now += transfer_time;
    }
  }

  /// Returns a share of the last window.
  PullWindow::Share deliver_windows(int count, Duration transfer_time) {
    std::vector<PullWindow::Share> shares;
    while (count-- > 0) deliver_responses(shares = fill_window(), transfer_time);
    return shares.back();
  }

  PullWindow window{std::nullopt};
  Time now{1s};
};

TEST_F(AdaptiveWindowTest, grow_only_while_in_use) {
  const size_t initial_size = window.get_size();
  deliver_responses({window.acquire_share(kResponseBytes, now).value()}, kSlowTransferTime);
  EXPECT_EQ(window.get_size(), initial_size);
  deliver_windows(1, kSlowTransferTime);
  EXPECT_EQ(window.get_size(), initial_size * 3 / 2);
}

TEST_F(AdaptiveWindowTest, shrink_by_bytes_lost_in_queue_to_no_less_than_half) {
  const PullWindow::Share share = deliver_windows(4, kSlowTransferTime);
  const size_t size = window.get_size();
  window.handle_loss(share, 1500, false, now);
  EXPECT_EQ(window.get_size(), size - 1500);
  for (int count = 0; count < 100; ++count) window.handle_loss(share, share.bytes, false, now);
  EXPECT_EQ(window.get_size(), share.window_size / 2);
  EXPECT_TRUE(window.has_recent_loss(now + 1s));
  EXPECT_FALSE(window.has_recent_loss(now + 1min));
}

TEST_F(AdaptiveWindowTest, ignore_losses_without_queue_unless_they_are_many) {
  const PullWindow::Share share = deliver_windows(4, kFastTransferTime);
  const size_t size = window.get_size();
  window.handle_loss(share, share.bytes, false, now);
  EXPECT_EQ(window.get_size(), size);
  deliver_windows(1, kFastTransferTime);
  EXPECT_GT(window.get_size(), size * 4 / 3);
  for (int count = 0; count < 200; ++count) window.handle_loss(share, share.bytes, false, now);
  EXPECT_LT(window.get_size(), size);
}

TEST_F(AdaptiveWindowTest, shrink_after_burst_of_losses_in_queue_that_others_fill) {
  const PullWindow::Share share = deliver_windows(4, kFastTransferTime);
  const size_t size = window.get_size();
  window.handle_loss(share, 4500, true, now);
  EXPECT_EQ(window.get_size(), size - 4500);
}

TEST_F(AdaptiveWindowTest, grow_faster_with_each_round_trip_after_congestion) {
  window.handle_loss(deliver_windows(4, kFastTransferTime), 4500, true, now);
  const size_t size = window.get_size();
  deliver_windows(2, kFastTransferTime);
  EXPECT_LT(window.get_size(), size * 11 / 10);
  deliver_windows(18, kFastTransferTime);
  EXPECT_GT(window.get_size(), size * 3);
}

TEST_F(AdaptiveWindowTest, hold_size_for_one_second_after_congestion) {
  const PullWindow::Share share = deliver_windows(4, kSlowTransferTime);
  window.handle_loss(share, share.bytes, false, now);
  const size_t size = window.get_size();
  now += 500ms;
  deliver_windows(1, kSlowTransferTime);
  EXPECT_EQ(window.get_size(), size);
  now += 500ms;
  deliver_windows(1, kSlowTransferTime);
  EXPECT_GT(window.get_size(), size);
}

TEST(PullWindowTest, admit_request_while_interleaved_responses_are_incomplete) {
  PullWindow window(2 * kResponseBytes);
  PullWindow::Share first = window.acquire_share(kResponseBytes, {}).value();
  PullWindow::Share second = window.acquire_share(kResponseBytes, {}).value();
  window.handle_arrival(first, kResponseBytes / 2);
  EXPECT_FALSE(window.acquire_share(kResponseBytes, {}));
  window.handle_arrival(second, kResponseBytes / 2);
  EXPECT_TRUE(window.acquire_share(kResponseBytes, {}));
  window.release_share(first);
  EXPECT_FALSE(window.acquire_share(kResponseBytes, {}));
}

TEST(PathEstimatorTest, expire_each_kind_of_event_by_itself) {
  PathEstimator path;
  path.record_event(PathEvent::kOverflow, Time(1s));
  EXPECT_FALSE(path.has_recent_event(PathEvent::kReordering, Time(1s)));
  path.record_event(PathEvent::kReordering, Time(5s));
  EXPECT_TRUE(path.has_recent_event(PathEvent::kOverflow, Time(5s)));
  EXPECT_FALSE(path.has_recent_event(PathEvent::kOverflow, Time(7s)));
  EXPECT_TRUE(path.has_recent_event(PathEvent::kReordering, Time(7s)));
  EXPECT_EQ(path.get_event_time(PathEvent::kOverflow), Time(1s));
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
  EXPECT_EQ(window.get_max_response_bytes(400, {}), 2500);
}

}  // namespace
}  // namespace talvik
