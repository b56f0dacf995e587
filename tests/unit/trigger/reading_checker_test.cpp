#include "roles/trigger/device/reading_checker.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace talvik {
namespace {

using testing::HasSubstr;

/// Fires periodically, at 125 kHz. `counters` and `clock_factor` may be changed at any time.
struct PeriodicHardware final : TriggerDevice {
  static constexpr Duration kPeriod = 8us;

  int apply_transition(const talvik_trigger_transition& /*transition*/, Time /*now*/,
                       std::string& /*error*/) override {
    return TALVIK_OK;
  }
  void set_credit_limit(EventNumber /*limit*/, Time /*now*/) override {}
  int read_counters(talvik_trigger_counters& output, Time /*now*/) override {
    output = counters;
    return TALVIK_OK;
  }
  size_t read_records(std::span<talvik_trigger_record> output) override {
    size_t count = 0;
    for (; count < output.size() && !records.empty(); records.pop_front()) {
      output[count++] = records.front();
    }
    return count;
  }

  void step_clock(Duration length) { counters.clock_ns = counters.time_ns += length.count(); }
  void run_for(Duration duration) {
    for (; duration > 0ns; duration -= kPeriod) {
      step_clock(kPeriod * clock_factor);
      if (is_busy) {
        ++counters.vetoed_count;
        counters.dead_time_ns += kPeriod.count();
      } else {
        records.push_back({counters.next_event++, counters.time_ns});
      }
    }
  }

  talvik_trigger_counters counters{};
  std::deque<talvik_trigger_record> records;
  int clock_factor = 1;
  bool is_busy = false;
};

class ReadingCheckerTest : public testing::Test {
 protected:
  ReadingCheckerTest() {
    checker.expect_run_time(0ns, now);
    run_for(1s);
  }

  /// The process stalls for `stall` between reading its own clock and the counters.
  void poll_hardware(Duration stall = {}) {
    hardware.run_for(stall);
    records.read_records(hardware, accepted, hardware.counters, now);
    talvik_trigger_counters counters = hardware.counters;
    counters.time_ns += time_error.count();
    counters.clock_ns += clock_error.count();
    checker.add_reading({.counters = counters,
                         .time = now,
                         .mode = TALVIK_TRANSITION_RESUME,
                         .highest_limit = UINT32_MAX});
    while (const std::optional<Reading> reading =
               checker.take_reading(now, {.request_time = now})) {
      ASSERT_EQ(find_sequence_defect(accepted, reading->counters).description, "");
      record_count += records.count_records(accepted.next_event, reading->counters.next_event);
      accepted = reading->counters;
      records.release_records(accepted, now);
      clock_lead = std::max(clock_lead, Duration(accepted.clock_ns) - (reading->time - kStartTime));
    }
    now += stall;
  }
  void pass_time(Duration duration) {
    hardware.run_for(duration);
    now += duration;
  }
  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; poll_hardware()) pass_time(1ms);
  }
  double get_live_time_s() const {
    return to_seconds(Duration(accepted.time_ns - accepted.dead_time_ns));
  }
  std::string find_hold_reason() { return checker.find_hold_reason(UINT32_MAX, now); }

  static constexpr Time kStartTime = Time{} + 1h;
  Time now = kStartTime;
  PeriodicHardware hardware;
  TriggerSettings settings{.luminosity_block = 10s};
  ReadingErrors errors;
  RecordQueue records{errors};
  talvik_trigger_counters accepted{};
  ReadingChecker checker{settings, accepted, false, records, errors};
  uint64_t record_count = 0;
  Duration time_error{};
  Duration clock_error{};
  Duration clock_lead{};  // Of an accepted clock over the true one.
};

TEST_F(ReadingCheckerTest, accept_every_trigger_although_process_and_link_stall) {
  Random random(1);
  for (int step = 0; step < 60; ++step) {
    const Duration stall = 1ms * static_cast<int64_t>(random.draw_below(600));
    if (step % 3 == 0) pass_time(stall);
    if (step % 3 == 1) poll_hardware(stall);
    if (step % 3 == 2) {
      for (const Time end = now + stall; now < end; now += 1ms) poll_hardware();
      hardware.run_for(stall);
    }
    run_for(1ms * static_cast<int64_t>(1 + random.draw_below(30)));
  }
  run_for(100ms);
  EXPECT_EQ(errors.get_error(kStartTime), "");
  EXPECT_EQ(accepted.dead_time_ns, 0);
  EXPECT_EQ(record_count, accepted.next_event);
  EXPECT_EQ(Duration(hardware.counters.time_ns - accepted.time_ns), 1ms);
  EXPECT_EQ(clock_lead, 0ns);
}

TEST_F(ReadingCheckerTest, delay_only_a_block_that_begins_at_an_unexpected_time) {
  for (const Duration length : {10s, 3s}) {
    const int64_t start_ns = accepted.luminosity_block_start_ns + length.count();
    run_for(Duration(start_ns - hardware.counters.time_ns));
    hardware.counters.luminosity_block_start_ns = start_ns;
    const uint32_t block = ++hardware.counters.luminosity_block;
    run_for(2ms);
    EXPECT_EQ(accepted.luminosity_block == block, length == settings.luminosity_block);
    run_for(20ms);
    EXPECT_EQ(accepted.luminosity_block, block);
  }
}

TEST_F(ReadingCheckerTest, keep_run_clock_while_one_time_value_is_wrong_in_several_readings) {
  for (Duration* error : {&clock_error, &time_error}) {
    for (int bit = 19; bit < 30; ++bit) {
      *error = Duration(1 << bit);
      run_for(10ms);
      *error = 0ns;
      run_for(100ms);
      ASSERT_EQ(clock_lead, 0ns) << "bit=" << bit;
    }
  }
  EXPECT_EQ(record_count, accepted.next_event);
}

TEST_F(ReadingCheckerTest, keep_run_clock_if_a_stall_seems_to_confirm_a_wrong_value) {
  pass_time(1ms);
  clock_error = 33ms;
  poll_hardware();
  clock_error = 0ns;
  pass_time(25ms);
  poll_hardware(30ms);
  run_for(100ms);
  EXPECT_EQ(clock_lead, 0ns);
}

TEST_F(ReadingCheckerTest, follow_clock_that_stays_ahead_of_the_counters) {
  clock_error = 50ms;
  run_for(25ms);
  EXPECT_EQ(clock_lead, 50ms);
}

TEST_F(ReadingCheckerTest, follow_clock_of_stopped_hardware_after_joining_with_lagging_run_clock) {
  ReadingChecker joining_checker(settings, accepted, true, records, errors);
  joining_checker.expect_run_time(Duration(accepted.time_ns), now);
  talvik_trigger_counters counters = accepted;
  for (Duration clock = 2s; clock < 3s; clock += 1ms, now += 1ms) {
    counters.clock_ns = clock.count();
    joining_checker.add_reading({.counters = counters, .time = now});
    while (const std::optional<Reading> reading = joining_checker.take_reading(now)) {
      accepted.clock_ns = std::max(accepted.clock_ns, reading->counters.clock_ns);
    }
    ASSERT_EQ(errors.get_error(now), "");
  }
  EXPECT_GT(Duration(accepted.clock_ns), 2990ms);
}

TEST_F(ReadingCheckerTest, keep_live_time_after_accepting_flipped_low_bit_of_dead_time) {
  const int64_t dead_time_ns = accepted.dead_time_ns;
  hardware.counters.dead_time_ns += 32;
  run_for(3ms);
  hardware.counters.dead_time_ns -= 32;
  run_for(1s);
  EXPECT_EQ(accepted.dead_time_ns, dead_time_ns + 32);
}

TEST_F(ReadingCheckerTest, count_forward_step_of_clock_as_dead_time) {
  for (const Duration step : {Duration(300ms), Duration(60s)}) {
    const double live_time_s = get_live_time_s();
    hardware.step_clock(step);
    run_for(1s);
    EXPECT_NEAR(get_live_time_s(), live_time_s + 1, 0.002);
  }
  EXPECT_THAT(errors.get_error(now), HasSubstr("ahead of the time that has passed"));
  EXPECT_EQ(record_count, accepted.next_event);
  EXPECT_EQ(find_hold_reason(), "");
  EXPECT_EQ(errors.get_error(now + 1min), "");
}

TEST_F(ReadingCheckerTest, count_gain_of_fast_clock_as_dead_time) {
  hardware.clock_factor = 2;
  run_for(4s);
  hardware.clock_factor = 1;
  run_for(1s);
  EXPECT_NEAR(get_live_time_s(), 6, 0.21);
  EXPECT_NE(errors.get_error(now), "");
}

TEST_F(ReadingCheckerTest, hold_trigger_and_go_on_counting_after_clock_restarts) {
  hardware.step_clock(-1s);
  run_for(500ms);
  EXPECT_THAT(find_hold_reason(), HasSubstr("clock is invalid"));
  hardware.is_busy = true;
  run_for(100ms);
  EXPECT_EQ(accepted.next_event, hardware.counters.next_event);
  EXPECT_NEAR(get_live_time_s(), 1.5, 0.003);
}

TEST_F(ReadingCheckerTest, continue_vetoes_and_dead_time_after_their_counters_jump) {
  hardware.is_busy = true;
  for (const int64_t value : {int64_t{0}, int64_t{1} << 40, INT64_MIN}) {
    run_for(500ms);
    hardware.counters.vetoed_count = hardware.counters.dead_time_ns = value;
  }
  run_for(500ms);
  EXPECT_NEAR(get_live_time_s(), 1, 1e-9);
  // Each jump hides the vetoes of one reading, and the last ones wait for their confirmation.
  EXPECT_EQ(accepted.vetoed_count, (2s - 3 * 1ms - 20ms) / PeriodicHardware::kPeriod);
  EXPECT_NE(errors.get_error(now), "");
  EXPECT_EQ(find_hold_reason(), "");
}

TEST_F(ReadingCheckerTest, accept_vetoes_of_a_burst_that_spans_two_readings) {
  hardware.is_busy = true;
  for (int reading = 0; reading < 2; ++reading) {
    hardware.counters.vetoed_count += 30'000;
    run_for(1ms);
  }
  hardware.is_busy = false;
  run_for(300ms);
  EXPECT_EQ(accepted.vetoed_count, hardware.counters.vetoed_count);
  EXPECT_EQ(errors.get_error(now), "");
}

// No readout can tell, as with sources that need their triggers.
TEST_F(ReadingCheckerTest, count_no_event_without_record_and_live_time) {
  hardware.is_busy = true;
  run_for(100ms);
  const EventNumber count = hardware.counters.next_event++;
  run_for(2s);
  EXPECT_EQ(accepted.next_event, count);
  EXPECT_GT(Duration(accepted.time_ns), 3s);
  EXPECT_TRUE(checker.get_corrections().dispute);
  // The next record shows that the event has fired after all.
  hardware.is_busy = false;
  run_for(100ms);
  EXPECT_EQ(record_count + 1, accepted.next_event);
  EXPECT_FALSE(checker.get_corrections().dispute);
}

TEST_F(ReadingCheckerTest, return_only_valid_sequences_whatever_the_counters_hold) {
  Random random(2);
  hardware.is_busy = true;
  for (int step = 0; step < 200; ++step) {
    // The two highest bits stay, so that the hardware's signed counters do not overflow.
    const size_t bit = random.draw_below(sizeof hardware.counters / 8) * 64 + random.draw_below(62);
    reinterpret_cast<uint8_t*>(&hardware.counters)[bit / 8] ^= 1U << bit % 8;
    run_for(1ms * static_cast<int64_t>(random.draw_below(400)));
  }
  EXPECT_LE(get_live_time_s(), to_seconds(now - kStartTime));
  EXPECT_NE(find_hold_reason(), "");
}

}  // namespace
}  // namespace talvik
