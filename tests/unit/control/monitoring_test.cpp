#include <gmock/gmock.h>

#include <random>

#include "service/control/alarm_log.h"
#include "service/data/log_entries.h"
#include "service/data/sample_collector.h"
#include "unit/control/fake_cluster.h"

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

/// Takes one sample each second, with the `filters` unreachable.
void sample_filters(AlarmLog& log, const IndexList& filters, Duration& time, Duration length) {
  ClusterStatus status = create_healthy_status(Config{});
  status.filters.resize(4, status.filters[0]);
  for (const uint16_t index : filters) status.filters[index].connected = false;
  for (const Duration end = time + length; time < end; time += 1s)
    log.update_alarms(find_alarms(status, {}), time);
}

std::vector<std::string> list_messages(const AlarmLog& log) {
  std::vector<std::string> messages;
  for (const Notice& notice : log.get_pending_notices()) messages.push_back(notice.message);
  return messages;
}

TEST(AlarmLogTest, name_each_node_at_once_and_merge_its_repetitions) {
  AlarmLog log;
  Duration time = 1s;
  for (int count = 0; count < 10; ++count) {
    sample_filters(log, {0}, time, 1s);
    sample_filters(log, {0, 2}, time, 1s);
  }
  sample_filters(log, {0}, time, 60s);
  sample_filters(log, {}, time, 5s);
  EXPECT_THAT(list_messages(log),
              testing::ElementsAre(
                  "filter:0 not reporting", "filter:0,2 not reporting; new: filter:2",
                  "filter:0 not reporting; no longer: filter:2", "filter:0 not reporting"));
}

TEST(AlarmLogTest, record_only_changed_alarm_of_replaced_manager) {
  AlarmLog predecessor;
  Duration time = 1s;
  sample_filters(predecessor, {0, 1}, time, 1s);
  for (const IndexList& filters : {IndexList{0, 1}, IndexList{0, 1, 3}}) {
    AlarmLog log;
    log.resume_from(predecessor.get_pending_notices());
    sample_filters(log, filters, time, 60s);
    EXPECT_EQ(log.get_pending_notices().size(), filters.size() - 2);
  }
}

TEST(AlarmLogTest, record_outage_of_manager_that_hears_no_node) {
  AlarmLog log;
  log.update_alarms({{Severity::kWarning, "storage_down", {}, "earlier"}}, 1s);
  for (Duration time = 2s; time < 10s; time += 1s) {
    log.update_alarms({{Severity::kCritical, "log_unavailable", {}, "outage"},
                       {Severity::kCritical, "no_filter", {}, "unheard"}},
                      time, /*has_all_reports=*/false);
  }
  EXPECT_THAT(list_messages(log), testing::ElementsAre("earlier", "outage"));
}

TEST(LogEntriesTest, keep_order_of_commits_after_failover_to_earlier_clock) {
  const auto to_ns = [](Duration time) { return time.count(); };
  RunIndex run{.actions = {{.unix_time_ns = to_ns(121s), .command = "start"},
                           {.unix_time_ns = to_ns(125s), .command = "pause"},
                           {.unix_time_ns = to_ns(8s), .command = "resume"}},
               .notices = {{1, to_ns(124s), Notice::kAlarm, {}, "stall", "", "begin"},
                           {1, to_ns(6s), Notice::kLeadership, {}, "failover", "", "failover"},
                           {1, to_ns(7s), Notice::kCleared, {}, "stall", "", "end"}},
               .action_positions = {0, 0, 2}};
  const auto list_entries = [&] {
    std::vector<std::string> messages;
    for (const nlohmann::json& entry : list_log_entries(run)) messages.push_back(entry["message"]);
    return messages;
  };
  EXPECT_THAT(list_entries(),
              testing::ElementsAre("resume", "end", "failover", "pause", "begin", "start"));
  run.action_positions.clear();  // As in the summary of a retired run.
  EXPECT_THAT(list_entries(),
              testing::ElementsAre("resume", "pause", "end", "failover", "begin", "start"));
}

TEST(PathHistoryTest, find_flood_and_its_end_at_any_rate) {
  for (const double rate_hz : {0.1, 1.0, 1000.0}) {
    PathHistory history;
    ClusterStatus status{.state = RunState::kRunning, .paths = std::vector<PathReport>(1)};
    double fired_count = 0;
    // Returns the number of seconds with a flood.
    const auto run_for = [&](int second_count, double factor) {
      int flood_count = 0;
      for (int second = 0; second < second_count; ++second) {
        const ClusterStatus previous = status;
        status.selected_events += 100'000;
        status.paths[0].fired = static_cast<uint64_t>(fired_count += factor * rate_hz);
        flood_count +=
            history.add_interval(previous, status, 1)[0].anomaly == PathActivity::kFlooding ? 1 : 0;
      }
      return flood_count;
    };
    EXPECT_EQ(run_for(600, 1), 0);
    EXPECT_GT(run_for(1200, 10), 1100) << rate_hz;
    EXPECT_LT(run_for(600, 1), 40) << rate_hz;
  }
}

TEST(PathHistoryTest, find_no_anomaly_while_kept_events_wait_for_storage) {
  PathHistory history;
  ClusterStatus status{.state = RunState::kRunning,
                       .first_event = 70'000,
                       .decided_below = 70'000,
                       .paths = std::vector<PathReport>(1)};
  const auto commit_events = [&](uint64_t accepted, uint64_t rejected, uint64_t in_order_count) {
    const ClusterStatus previous = status;
    status.counts.accepted += accepted;
    status.counts.rejected += rejected;
    status.paths[0].fired += accepted;
    status.selected_events += accepted + rejected;
    status.decided_below += in_order_count;
    return history.add_interval(previous, status, 1)[0].anomaly;
  };
  for (int second = 0; second < 60; ++second) commit_events(50, 450, 500);
  for (int second = 0; second < 30; ++second)
    ASSERT_EQ(commit_events(0, 450, 0), PathActivity::kNone) << second;
  for (int second = 0; second < 3; ++second)
    ASSERT_EQ(commit_events(550, 450, 5500), PathActivity::kNone) << second;
  EXPECT_EQ(commit_events(50, 450, 500), PathActivity::kNone);
  EXPECT_EQ(commit_events(0, 500, 450), PathActivity::kSilent);
  EXPECT_EQ(commit_events(0, 500, 0), PathActivity::kSilent);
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
      status_.assigned_end = status_.assigned_end.value_or(0) + event_rate_hz / 20;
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

  /// Returns the chance of each event that fires within `duration` to be sampled at 100 Hz.
  std::vector<double> measure_probabilities(uint64_t event_rate_hz, Duration duration) {
    collector_.handle_connect(kFilter, now_);
    std::vector<double> probabilities;
    for (const Time end = now_ + duration; now_ < end; now_ += 50ms) {
      buffer_.read_samples({}, 0, 100, false, now_);
      for (uint64_t count = 0; count < event_rate_hz / 20; ++count, ++status_.fired_end) {
        double& probability = probabilities.emplace_back();
        for (const auto& [request, time] : sent_requests_) {
          if (status_.fired_end - request.first_event < uint64_t{request.stride} * request.count &&
              now_ < time + 30s) {
            probability = 1.0 / request.stride;
          }
        }
      }
      status_.assigned_end = status_.fired_end;
      EXPECT_TRUE(collector_.handle_message(
          {{Role::kManager}, ManagerStatus::kType, encode(status_)}, now_));
    }
    return probabilities;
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
    sent_requests_.emplace_back(request_, now_);
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  SampleBuffer buffer_{0};
  SampleCollector collector_{*this, *this, buffer_};
  ManagerStatus status_{.run = 1};
  SampleRequest request_;
  std::vector<std::pair<SampleRequest, Time>> sent_requests_;
  Time now_{1h};
};

TEST_F(SampleCollectorTest, bound_samples_by_rate_and_bytes) {
  EXPECT_EQ(count_samples(100'000, 0, 1000), 0);
  EXPECT_NEAR(count_samples(100'000, 1000, 1'000'000), 400, 50);
  EXPECT_LE(count_samples(100'000, 0, 1'000'000), 70);
  EXPECT_NEAR(count_samples(100, 50, 1000), 900, 200);
  EXPECT_NEAR(count_samples(1'000'000, 50, 1000), 1000, 100);
}

TEST_F(SampleCollectorTest, sample_all_events_of_repeated_bursts_alike) {
  count_samples(0, 0, 0);
  for (int count = 0; count < 10; ++count) {
    const std::vector<double> gap = measure_probabilities(20, count < 7 ? 3500ms : 50s);
    const std::vector<double> burst = measure_probabilities(2000, count < 7 ? 500ms : 450ms);
    if (count < 3) continue;  // The first bursts are a surprise.
    // Without a sample, the collector assumes events of 1 MB, of which it takes 20 per second.
    EXPECT_THAT(gap, testing::Each(testing::DoubleNear(0.02, 0.003))) << count;
    EXPECT_THAT(burst, testing::Each(testing::DoubleNear(0.02, 0.003))) << count;
  }
}

}  // namespace
}  // namespace talvik
