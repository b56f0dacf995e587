#include "roles/trigger/accounting/pause_classifier.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace talvik
