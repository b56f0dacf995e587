#include "plugin/trigger/schedule.h"

#include <gtest/gtest.h>

#include <numbers>

#include "config/load.h"

namespace talvik {
namespace {

TriggerSchedule create_schedule(const std::string& keys, RunNumber run = 1) {
  return {parse_config("[trigger]\n" + keys).scenario.generator, 1, run};
}

/// Counts the triggers in [begin, end), and checks that all times increase.
int count_triggers(TriggerSchedule schedule, Duration begin, Duration end) {
  int count = 0;
  Duration previous_time = -1ns;
  for (Duration time = schedule.draw_next_time(); time < end; time = schedule.draw_next_time()) {
    EXPECT_GT(time, std::exchange(previous_time, time));
    count += time >= begin ? 1 : 0;
  }
  return count;
}

TEST(TriggerSchedule, depend_on_the_run) {
  EXPECT_EQ(create_schedule("", 1).draw_next_time(), create_schedule("", 1).draw_next_time());
  EXPECT_NE(create_schedule("", 1).draw_next_time(), create_schedule("", 2).draw_next_time());
}

TEST(TriggerSchedule, draw_exponential_gaps) {
  TriggerSchedule schedule = create_schedule("rate = '1MHz'");
  EXPECT_NEAR(count_triggers(schedule, 0s, 1s), 1e6, 5000);
  int long_gap_count = 0;
  Duration previous_time{};
  for (int index = 0; index < 100'000; ++index) {
    const Duration time = schedule.draw_next_time();
    long_gap_count += time - std::exchange(previous_time, time) > 1us ? 1 : 0;
  }
  EXPECT_NEAR(long_gap_count, 100'000 / std::numbers::e, 800);
}

TEST(TriggerSchedule, keep_a_periodic_rate_without_drift) {
  EXPECT_EQ(count_triggers(create_schedule("arrivals = 'periodic'\nrate = '300kHz'"), 0s, 2s),
            600'000);
}

TEST(TriggerSchedule, follow_steps_ramps_and_bursts) {
  const TriggerSchedule schedule = create_schedule(R"(
    arrivals = "periodic"
    rate = 0
    step = [{at = "1s", ramp = "2s", rate = "2kHz"}, {at = "4s", rate = 0}]
    burst = [{at = "5s", for = "100ms", every = "1s", rate = "5kHz"}])");
  EXPECT_EQ(count_triggers(schedule, 0s, 1s), 0);
  EXPECT_EQ(count_triggers(schedule, 1s, 2s), 500);
  EXPECT_EQ(count_triggers(schedule, 2s, 5s), 3500);
  EXPECT_EQ(count_triggers(schedule, 7s, 7100ms), 500);
  EXPECT_EQ(count_triggers(schedule, 7100ms, 8s), 0);
}

TEST(TriggerSchedule, modulate_the_rate) {
  const TriggerSchedule schedule = create_schedule("arrivals = 'periodic'\nmodulation_depth = 1");
  EXPECT_NEAR(count_triggers(schedule, 1s, 1500ms), 500 + 1000 / std::numbers::pi, 1);
  EXPECT_NEAR(count_triggers(schedule, 0s, 3s), 3000, 1);
}

TEST(TriggerSchedule, end_after_max_count_or_at_rate_zero) {
  EXPECT_EQ(count_triggers(create_schedule("max_count = 1"), 0s, Duration::max()), 1);
  EXPECT_EQ(create_schedule("rate = 0\nmodulation_depth = 1").draw_next_time(), Duration::max());
}

TEST(TriggerSchedule, skip_ahead) {
  TriggerSchedule schedule = create_schedule("rate = '1MHz'\nstep = [{at = '9h', rate = '10kHz'}]");
  schedule.skip_to(10h);
  EXPECT_EQ(count_triggers(schedule, 0s, 10h + 1ns), 0);
  EXPECT_NEAR(count_triggers(schedule, 10h, 10h + 1s), 10'000, 500);
}

TEST(TriggerSchedule, count_skipped_triggers_toward_max_count) {
  TriggerSchedule schedule = create_schedule("arrivals = 'periodic'\nmax_count = 30");
  schedule.skip_to(10ms);
  EXPECT_EQ(count_triggers(schedule, 0s, Duration::max()), 20);
}

}  // namespace
}  // namespace talvik
