#include "roles/trigger/accounting/pause_classifier.h"

#include <gtest/gtest.h>

#include "roles/trigger/accounting/chunk_builder.h"

namespace talvik {
namespace {

constexpr Duration kChunkLength = 1s;

class UncountedTime : public testing::Test {
 protected:
  /// Adds the next chunk of a run that is paused for its first chunk. Returns the run's total.
  Duration add_chunk(Duration dead_time, uint64_t event_count, uint64_t vetoed_count = 0) {
    MeasuredChunk measured;
    TriggerInterval& interval = measured.chunk.interval;
    interval = previous_.start_next(false);
    interval.end_time += kChunkLength;
    interval.end_event += event_count;
    interval.vetoed_count = vetoed_count;
    interval.dead_times = {{BusyCause::kHardware, dead_time}};
    previous_ = interval;
    classifier_.add_chunk(std::move(measured));
    return classifier_.take_chunks({.pauses = {{0s, kChunkLength}}})
        .back()
        .corrections.uncounted_time;
  }

 private:
  PauseClassifier classifier_;
  TriggerInterval previous_;
};

TEST_F(UncountedTime, include_late_resume_up_to_the_chunk_of_the_first_trigger) {
  EXPECT_EQ(add_chunk(1s, 0), 0s);
  EXPECT_EQ(add_chunk(1s, 0), 1s);
  EXPECT_EQ(add_chunk(400ms, 10), 1400ms);
  EXPECT_EQ(add_chunk(400ms, 10), 1400ms);
}

TEST_F(UncountedTime, exclude_dead_time_with_vetoes) {
  EXPECT_EQ(add_chunk(1s, 0), 0s);
  EXPECT_EQ(add_chunk(400ms, 10, 5), 0s);
}

/// Returns the uncounted time of a run that the ledger pauses for its first second.
/// Each reading is dead throughout.
Duration sum_uncounted_time(
    const std::vector<std::pair<talvik_trigger_counters, PauseEvidence>>& readings) {
  PauseClassifier classifier;
  ChunkBuilder builder(
      1, {}, 0, 0ns,
      {[](const TriggerSpan&) {},
       [&](MeasuredChunk measured) { classifier.add_chunk(std::move(measured)); }});
  builder.add_reading({.time_ns = 1'000'000'000, .dead_time_ns = 1'000'000'000}, {}, std::nullopt);
  for (auto [counters, evidence] : readings) {
    counters.dead_time_ns = counters.time_ns;
    builder.add_reading(counters, {}, kTriggerId, evidence);
  }
  builder.end_run();
  return classifier.take_chunks({.pauses = {{0s, 1s}}}).back().corrections.uncounted_time;
}

TEST(LateResume, count_time_up_to_the_reading_of_the_first_veto) {
  EXPECT_EQ(sum_uncounted_time({{{.time_ns = 2'800'000'000}, {}},
                                {{.time_ns = 2'825'000'000, .vetoed_count = 25}, {}}}),
            1800ms);
}

TEST(LateResume, count_measured_pause_in_a_reading_with_vetoes) {
  EXPECT_EQ(sum_uncounted_time({{{.time_ns = 4'000'000'000, .vetoed_count = 500},
                                 {.was_paused = true, .paused_time = 2500ms}}}),
            2500ms);
}

}  // namespace
}  // namespace talvik
