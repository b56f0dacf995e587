#include <gtest/gtest.h>

#include "config/load.h"
#include "plugin/trigger/loader.h"
#include "roles/trigger/device/device_driver.h"

namespace talvik {
namespace {

/// The generator, with one bit flipped in the counters of one call.
struct CorruptGenerator final : TriggerDevice {
  int apply_transition(const talvik_trigger_transition& transition, Time now,
                       std::string& error) override {
    return generator->apply_transition(transition, now, error);
  }
  void set_credit_limit(EventNumber limit, Time now) override {
    generator->set_credit_limit(limit, now);
  }
  int read_counters(talvik_trigger_counters& counters, Time now) override {
    const int result = generator->read_counters(counters, now);
    if (++call_count == corrupt_call)
      reinterpret_cast<uint8_t*>(&counters)[bit / 8] ^= 1U << bit % 8;
    return result;
  }
  size_t read_records(std::span<talvik_trigger_record> records) override {
    return generator->read_records(records);
  }
  void schedule_triggers(Duration due_time, Duration horizon) override {
    generator->schedule_triggers(due_time, horizon);
  }

  std::unique_ptr<TriggerDevice> generator;
  size_t call_count = 0;
  size_t corrupt_call = 0;  ///< Counts from 1.
  size_t bit = 0;
};

/// Returns the trigger record of a run whose credit ends halfway.
Bytes record_run(const Config& config, size_t corrupt_call, size_t bit) {
  CorruptGenerator device;
  device.generator = create_generator(config);
  device.corrupt_call = corrupt_call;
  device.bit = bit;
  Bytes record;
  uint64_t sequence = 0;
  const TriggerSettings settings = create_trigger_settings(config);
  const ChunkBuilder::Output output{
      [](const TriggerSpan&) {},
      [&](const MeasuredChunk& measured) { append_trigger_chunk(record, measured.chunk); }};
  const auto driver =
      create_software_driver(settings, device, {ChunkBuilder(1, {}, 0, {}, output), sequence}, {});
  const ManagerStatus status{.run = 1, .state = RunState::kRunning, .run_duration = 400ms};
  for (Time now; now < Time{} + 1s; now += settings.tick) {
    driver->poll_device({.status = status, .control = {}, .credit_limit = 200}, now);
  }
  EXPECT_TRUE(driver->is_finished());
  EXPECT_EQ(driver->get_next_event(), 200);
  EXPECT_GE(device.call_count, corrupt_call);
  return record;
}

TEST(SoftwareDriverTest, write_the_same_record_whichever_bit_of_a_reading_is_flipped) {
  spdlog::set_level(spdlog::level::err);
  const Config config = parse_config("trigger.luminosity_block = '150ms'");
  const Bytes expected = record_run(config, 0, 0);
  for (size_t bit = 0; bit < sizeof(talvik_trigger_counters) * 8; ++bit) {
    ASSERT_EQ(record_run(config, 1 + bit % 23, bit), expected) << "bit=" << bit;
  }
}

/// Returns the totals of a generator with unlimited credit that is polled after each of
/// `intervals`.
TriggerInterval poll_generator(const std::vector<Duration>& intervals) {
  const Config config = parse_config("trigger.rate = '1kHz'");
  const auto device = create_generator(config);
  const TriggerSettings settings = create_trigger_settings(config);
  TriggerInterval totals;
  uint64_t sequence = 0;
  const ChunkBuilder::Output output{
      [](const TriggerSpan&) {},
      [&](const MeasuredChunk& measured) { totals.extend(measured.chunk.interval); }};
  const auto driver =
      create_software_driver(settings, *device, {ChunkBuilder(1, {}, 0, {}, output), sequence}, {});
  const ManagerStatus status{.run = 1, .state = RunState::kRunning};
  Time now;
  for (const Duration interval : intervals) {
    now += interval;
    // After a stall, the driver asks for another poll before it schedules.
    while (driver->poll_device({.status = status, .control = {}, .credit_limit = UINT32_MAX}, now) <
           settings.tick) {
    }
    driver->flush_chunk();
  }
  return totals;
}

TEST(SoftwareDriverTest, count_dead_time_only_if_the_lag_grows) {
  EXPECT_TRUE(poll_generator({0s, 2s, 1s, 300ms, 20ms, 20ms}).dead_times.empty());
  const TriggerInterval totals = poll_generator({0s, 200ms, 400ms, 20ms});
  ASSERT_EQ(totals.dead_times.size(), 1);
  EXPECT_EQ(totals.dead_times[0].cause, BusyCause(BusyCause::kTriggerCpu, 0));
  EXPECT_EQ(totals.dead_times[0].duration, 300ms);
  EXPECT_GT(totals.vetoed_count, 200);
}

}  // namespace
}  // namespace talvik
