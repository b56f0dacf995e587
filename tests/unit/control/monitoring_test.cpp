#include <gmock/gmock.h>

#include <random>

#include "service/control/alarm_log.h"
#include "service/data/sample_collector.h"

namespace talvik {
namespace {

TEST(AlarmLogTest, record_flapping_alarm_once) {
  AlarmLog log;
  const Finding alarm{Severity::kWarning, "readout_lag", NodeId{Role::kReadout, 1}, "lag \xff"};
  for (int second = 1; second <= 100; ++second) {
    log.update_alarms(std::vector(second < 50 ? second % 2 : 0, alarm), second * 1s);
  }
  const std::vector<Notice>& notices = log.get_pending_notices();
  ASSERT_EQ(notices.size(), 2);
  EXPECT_EQ(notices[0].message, "lag \uFFFD");
  EXPECT_EQ(notices[1].kind, Notice::kCleared);
  EXPECT_EQ(Duration(notices[1].unix_time_ns), 50s);
}

TEST(PathHistoryTest, find_no_anomaly_in_poisson_counts) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  PathHistory history;
  ClusterStatus status{.state = RunState::kRunning, .paths = std::vector<PathReport>(100)};
  for (int second = 0; second < 3600; ++second) {
    const ClusterStatus previous = status;
    // Dead time, and the decay of the luminosity.
    const double event_count = (second % 50 < 5 ? 1e2 : 1e5) * std::exp(-second / 3000.0);
    status.selected_events += static_cast<uint64_t>(event_count);
    double share = 0.5;
    for (PathReport& path : status.paths) {
      path.fired += std::poisson_distribution<uint64_t>(event_count * (share *= 0.85))(generator);
    }
    for (const PathActivity& path : history.add_interval(previous, status, 1)) {
      ASSERT_EQ(path.anomaly, PathActivity::kNone) << second;
    }
  }
}

/// A storage node that ignores everything, and a filter that answers every request at once.
class SampleCollectorTest : public testing::Test, private Node, private Transport {
 protected:
  /// Returns the number of samples that 20 s at `event_rate_hz` produce.
  uint64_t count_samples(uint64_t event_rate_hz, uint32_t sample_rate_hz, size_t event_size) {
    collector_.handle_connect(kFilter, now_);
    uint64_t sample_count = 0;
    for (const Time end = now_ + 20s; now_ < end; now_ += 50ms) {
      if (sample_rate_hz > 0) buffer_.read_samples({}, 0, sample_rate_hz, false, now_);
      status_.decided_below += event_rate_hz / 20;
      EXPECT_TRUE(collector_.handle_message(
          {{Role::kManager}, ManagerStatus::kType, encode(status_)}, now_));
      for (; request_.count > 0; --request_.count, ++sample_count) {
        const Bytes body = encode(EventSample{1, request_.first_event++});
        const Frame frame{kFilter, EventSample::kType, body, event_size};
        EXPECT_EQ(collector_.get_payload_target(frame, now_).action, PayloadTarget::kReceive);
        EXPECT_TRUE(collector_.handle_message(frame, now_));
      }
    }
    return sample_count;
  }

 private:
  static constexpr NodeId kFilter{Role::kFilter, 0};

  void handle_connect(NodeId /*peer*/, Time /*now*/) override {}
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override {}
  bool handle_message(const Frame& /*frame*/, Time /*now*/) override { return true; }
  Time advance(Time /*now*/) override { return kNever; }
  void send_frame(NodeId /*peer*/, MessageType /*type*/, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    request_ = decode<SampleRequest>(body).value();
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  SampleBuffer buffer_{0};
  SampleCollector collector_{*this, *this, buffer_};
  ManagerStatus status_{.run = 1};
  SampleRequest request_;
  Time now_{1h};
};

TEST_F(SampleCollectorTest, bound_samples_by_rate_and_bytes) {
  EXPECT_EQ(count_samples(100'000, 0, 1000), 0);
  EXPECT_NEAR(count_samples(100'000, 1000, 1'000'000), 400, 50);
  EXPECT_LE(count_samples(100'000, 0, 1'000'000), 70);
  EXPECT_NEAR(count_samples(100, 50, 1000), 900, 200);
  EXPECT_NEAR(count_samples(1'000'000, 50, 1000), 1000, 100);
}

}  // namespace
}  // namespace talvik
