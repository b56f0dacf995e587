#include "roles/manager/scheduling/admission_control.h"

#include <gtest/gtest.h>

#include <deque>

namespace talvik {
namespace {

/// Offers 100 kHz in blocks of 100 to a queue that serves `capacity_hz`.
class AdmissionControlTest : public testing::Test {
 protected:
  static constexpr uint32_t kBlockSize = 100;

  /// Returns the verdicts per second.
  double run_for(Duration duration) {
    uint64_t verdict_count = 0;
    for (const Time end = now + duration; now < end; now += 1ms) {
      if (admission.request_admission(now) <= now) {
        admission.add_assignment(kBlockSize, now);
        idle_time = std::max(idle_time, now) + from_seconds(kBlockSize / capacity_hz);
        blocks.emplace_back(now, idle_time + path_delay);
      }
      for (; !blocks.empty() && blocks.front().second <= now; blocks.pop_front()) {
        admission.add_echo(blocks.front().first, now);
        admission.add_verdicts(kBlockSize);
        verdict_count += kBlockSize;
      }
      admission.update_state(utilization, has_late_events, now);
    }
    return static_cast<double>(verdict_count) / to_seconds(duration);
  }

  AdmissionControl admission{250ms};
  Time now{1h};
  double capacity_hz = 1e7;
  Duration path_delay{};
  double utilization = 0.1;
  bool has_late_events = true;
  Time idle_time;
  std::deque<std::pair<Time, Time>> blocks;  // When each was assigned, and will be reported.
};

TEST_F(AdmissionControlTest, keep_a_short_queue_at_the_capacity_and_recover_within_a_second) {
  run_for(1s);
  capacity_hz = 20'000;
  run_for(8s);
  EXPECT_GT(run_for(5s), 0.95 * capacity_hz);
  EXPECT_LT(idle_time - now, 100ms);
  EXPECT_EQ(admission.get_interval_factor(), 32);
  capacity_hz = 1e7;
  run_for(1s);
  EXPECT_GT(run_for(3s), 99'000);
  EXPECT_EQ(admission.get_interval_factor(), 1);
}

TEST_F(AdmissionControlTest, admit_the_whole_rate_again_after_the_path_has_become_longer) {
  run_for(1s);
  path_delay = 150ms;
  run_for(5s);
  EXPECT_GT(run_for(20s), 99'000);
}

TEST_F(AdmissionControlTest, take_neither_one_stall_nor_one_slow_peer_for_an_overload) {
  run_for(1s);
  now += 2s;
  for (int step = 0; step < 100; ++step) {
    run_for(10ms);
    admission.add_echo(now - 1s, now);
    ASSERT_FALSE(admission.is_overloaded());
  }
  EXPECT_LT(admission.get_allowance(), 10ms);
}

TEST_F(AdmissionControlTest, ignore_a_delay_of_the_trigger_while_no_filter_reports) {
  run_for(1s);
  for (int step = 0; step < 40; ++step) {
    now += 50ms;
    admission.add_trigger_echo(now - 600ms, now);
    admission.update_state(utilization, has_late_events, now);
    ASSERT_FALSE(admission.is_overloaded());
    ASSERT_FALSE(admission.is_congested());
    ASSERT_LT(admission.get_allowance(), 10ms);
  }
}

TEST_F(AdmissionControlTest, begin_an_overload_if_the_filters_share_the_delay_of_the_trigger) {
  run_for(1s);
  for (int step = 0; step < 10; ++step) {
    now += 50ms;
    if (step % 4 == 0) admission.add_echo(now - 600ms, now);
    admission.add_trigger_echo(now - 600ms, now);
    admission.update_state(utilization, has_late_events, now);
  }
  EXPECT_TRUE(admission.is_overloaded());
}

TEST_F(AdmissionControlTest, stretch_intervals_of_a_saturated_thread_only_if_events_are_late) {
  utilization = 1;
  has_late_events = false;
  run_for(2s);
  EXPECT_EQ(admission.get_interval_factor(), 1);
  has_late_events = true;
  run_for(1s);
  EXPECT_EQ(admission.get_interval_factor(), 32);
}

}  // namespace
}  // namespace talvik
