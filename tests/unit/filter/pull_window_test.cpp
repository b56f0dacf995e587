#include "roles/filter/pull_window.h"

#include <gtest/gtest.h>

#include <map>

#include "config/load.h"

namespace talvik {
namespace {

constexpr size_t kResponseBytes = 10'000;
constexpr double kLinkBytesPerSecond = 125e6;

Config create_config(const std::vector<std::string>& overrides = {}) {
  return resolve_local_cluster(parse_config("", "test", overrides),
                               {.data_directory = "/data", .get_address = [](NodeId node) {
                                  return "127.0." + std::to_string(static_cast<int>(node.role)) +
                                         "." + std::to_string(node.index + 1);
                                }});
}

/// A drop-tail port in front of a filter that always has more to request. A dropped response
/// arrives 15 ms later.
class PortModel {
 public:
  PortModel(PullWindow& window, double queue_bytes, Duration round_trip)
      : window_(window), queue_bytes_(queue_bytes), round_trip_(round_trip) {}

  void run_for(Duration duration) {
    delivered_count_ = dropped_count_ = 0;
    duration_ = duration;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 20us) {
      while (!responses_.empty() && responses_.begin()->first <= now_) receive_response();
      while (const auto share = window_.acquire_share(kResponseBytes, now_)) send_request(*share);
    }
  }
  void set_queue_bytes(double queue_bytes) { queue_bytes_ = queue_bytes; }
  double get_utilization() const {
    return delivered_count_ * kResponseBytes / kLinkBytesPerSecond / to_seconds(duration_);
  }
  double get_drop_fraction() const { return dropped_count_ / delivered_count_; }

 private:
  struct Response {
    PullWindow::Share share;
    Time request_time;
    bool was_dropped;
  };

  void send_request(PullWindow::Share share) {
    idle_time_ = std::max(idle_time_, now_);
    const bool is_dropped = to_seconds(idle_time_ - now_) * kLinkBytesPerSecond > queue_bytes_;
    if (!is_dropped) idle_time_ += from_seconds(kResponseBytes / kLinkBytesPerSecond);
    responses_.emplace(idle_time_ + round_trip_ + (is_dropped ? 15ms : 0ms),
                       Response{share, now_, is_dropped});
  }

  void receive_response() {
    Response response = responses_.extract(responses_.begin()).mapped();
    (response.was_dropped ? dropped_count_ : delivered_count_) += 1;
    if (response.was_dropped) {
      window_.handle_loss(response.request_time, now_);
      window_.confirm_loss();
    }
    window_.handle_response(response.share, now_ - response.request_time, now_);
    window_.release_share(response.share);
  }

  PullWindow& window_;
  double queue_bytes_;
  Duration round_trip_;
  Time now_{1s};
  Time idle_time_;
  Duration duration_{};
  std::multimap<Time, Response> responses_;
  double delivered_count_ = 0;
  double dropped_count_ = 0;
};

TEST(PullWindowTest, fill_link_with_few_drops_on_any_path) {
  const Config config = create_config();
  for (const double queue_bytes : {64e3, 128e3, 1e6}) {
    for (const Duration round_trip : {Duration(50us), Duration(2ms), Duration(10ms)}) {
      SCOPED_TRACE(testing::Message() << queue_bytes << " B, " << round_trip.count() << " ns");
      PullWindow window(config);
      PortModel port(window, queue_bytes, round_trip);
      port.run_for(2s);
      port.run_for(5s);
      EXPECT_GT(port.get_utilization(), 0.9);
      EXPECT_LT(port.get_drop_fraction(), 0.01);
    }
  }
}

TEST(PullWindowTest, follow_shrinking_queue) {
  const Config config = create_config();
  PullWindow window(config);
  PortModel port(window, 4e6, 50us);
  port.run_for(3s);
  EXPECT_GT(window.get_size(), 2'000'000);
  port.set_queue_bytes(64e3);
  port.run_for(1s);
  port.run_for(2s);
  EXPECT_LT(port.get_drop_fraction(), 0.01);
}

TEST(PullWindowTest, shrink_once_for_losses_of_one_window) {
  const Config config = create_config();
  PullWindow window(config);
  const Time start_time{1s};
  const size_t initial_size = window.get_size();
  window.handle_loss(start_time, start_time + 1ms);  // Reordering.
  EXPECT_EQ(window.get_size(), initial_size);
  EXPECT_FALSE(window.is_port_limited(start_time + 1ms));
  window.handle_loss(start_time, start_time + 15ms);
  const size_t reduced_size = window.get_size();
  EXPECT_LT(reduced_size, initial_size);
  window.handle_loss(start_time + 1ms, start_time + 30ms);
  EXPECT_EQ(window.get_size(), reduced_size);
  EXPECT_TRUE(window.is_port_limited(start_time + 30ms));
  EXPECT_FALSE(window.is_port_limited(start_time + 1min));
}

TEST(PullWindowTest, stop_shrinking_for_unconfirmed_losses) {
  const Config config = create_config();
  PullWindow window(config);
  Time now{1s};
  for (; now < Time{1min}; now += 100ms) window.handle_loss(now - 50ms, now);
  EXPECT_FALSE(window.is_port_limited(now));
  for (int count = 0; count < 30; ++count) window.confirm_loss();  // A burst of false reports.
  window.handle_loss(now - 50ms, now);
  EXPECT_FALSE(window.is_port_limited(now));
  for (int count = 0; count < 100; ++count) {
    window.confirm_loss();
    window.handle_loss(now - 50ms, now);
  }
  EXPECT_TRUE(window.is_port_limited(now));
}

TEST(PullWindowTest, stop_shrinking_if_requests_are_lost_too) {
  const Config config = create_config();
  for (const uint32_t packet_count : {1, 4, 22}) {
    PullWindow window(config);
    Time now{1s};
    for (; now < Time{1min}; now += 100ms) {
      window.confirm_request_loss(packet_count);
      for (uint32_t packet = 0; packet < packet_count; ++packet) {
        window.confirm_loss();
        window.handle_loss(now - 50ms, now);
      }
    }
    EXPECT_FALSE(window.is_port_limited(now)) << packet_count;
  }
}

TEST(PullWindowTest, admit_one_oversized_response) {
  const Config config = create_config({"pull.window=10kB"});
  PullWindow window(config);
  std::optional<PullWindow::Share> share = window.acquire_share(1'000'000, {});
  ASSERT_TRUE(share);
  EXPECT_FALSE(window.acquire_share(1, {}));
  window.release_share(*share);
  window.release_share(*share);
  EXPECT_TRUE(window.acquire_share(10'000, {}));
  EXPECT_FALSE(window.acquire_share(1, {}));
  EXPECT_EQ(window.get_max_response_bytes(), 2500);
}

TEST(PullWindowTest, pace_first_window_on_long_path) {
  const Config config = create_config({"pull.window=1MB"});
  PullWindow window(config);
  const Time now{1s};
  window.handle_response({kResponseBytes}, 10ms, now);
  size_t requested_bytes = 0;
  while (window.acquire_share(kResponseBytes, now)) requested_bytes += kResponseBytes;
  EXPECT_LT(requested_bytes, 200'000);
  const Time pacing_time = window.get_pacing_time(now);
  ASSERT_LT(pacing_time, now + 1ms);
  EXPECT_TRUE(window.acquire_share(kResponseBytes, pacing_time));
}

TEST(PullWindowTest, leave_loopback_and_unshaped_requests_whole) {
  for (const Config& config : {parse_config(""), create_config({"filter.shaping=false"})}) {
    const PullWindow window(config);
    EXPECT_FALSE(window.is_adaptive());
    EXPECT_GE(window.get_size(), 4'000'000);
    EXPECT_EQ(window.get_max_response_bytes(), UINT32_MAX);
    EXPECT_EQ(config.tcp.min_retransmission_timeout, 0s);
  }
}

}  // namespace
}  // namespace talvik
