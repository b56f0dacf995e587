#pragma once

#include "base/random.h"
#include "config/scenario/workload.h"

namespace talvik {

/// The times at which one run offers triggers. They depend only on the seed and the run number.
class TriggerSchedule {
 public:
  TriggerSchedule(GeneratorConfig trigger, uint64_t seed, RunNumber run);

  /// Returns strictly increasing times since the start of the run, ignoring `trigger.duration`.
  /// Returns Duration::max() if no trigger ever follows.
  Duration draw_next_time();

  /// Makes all later draws greater than `time`. Takes constant time and continues with other
  /// random numbers, except with `trigger.max_count`, where it draws and counts skipped triggers.
  void skip_to(Duration time);

 private:
  /// A period of constant rate. Ramps and modulation are sequences of short segments.
  struct Segment {
    double rate = 0;  ///< Hz.
    Duration end{};
  };

  Segment find_base_segment() const;
  Segment find_segment() const;
  Duration advance_time(double expected_count);

  GeneratorConfig trigger_;
  Random random_;
  Segment segment_;
  Duration time_{};
  double time_fraction_ = 0;  ///< Nanoseconds past `time_`, below 1.
  Duration previous_time_{-1};
  uint64_t count_ = 0;
  std::optional<Duration> pending_time_;  ///< Drawn by skip_to and not yet returned.
};

}  // namespace talvik
