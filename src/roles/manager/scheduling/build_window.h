#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace talvik {

/// Limits the events that the whole farm has assigned and not yet built
/// (docs/internals/scheduling.md).
///
/// By Little's law, a farm without a queue holds its rate times the time of an uncontended build.
/// The window is at least twice that. Builds that take longer either share a queue, or are slow for
/// reasons of their own, and only an experiment tells which. So a full window is moved up and down,
/// and follows the direction in which more events in flight give a higher rate.
class BuildWindow {
 public:
  struct Load {
    int64_t block_count = 0;
    int64_t event_count = 0;
  };

  /// No experiment lets builds queue for longer than `max_queue_seconds`.
  explicit BuildWindow(double max_queue_seconds) : max_queue_seconds_(max_queue_seconds) {}

  /// A build of `event_count` events has taken `build_time`, and `unbuilt` still includes it.
  /// Without contention, an event stays in the window for `base_seconds`.
  void add_build(uint32_t event_count, Duration build_time, Load unbuilt, double base_seconds,
                 Time now);

  /// In events. 0 until the first build.
  double get_size() const { return std::max(min_size_, probed_size_); }

 private:
  /// A measurement interval. It lasts until as many builds have ended as were in flight at its
  /// start.
  struct Round {
    Time start_time;
    int64_t min_build_count = 0;
    int64_t build_count = 0;
    double event_count = 0;
    double unbuilt_sum = 0;  // Over its builds, of the unbuilt events.
    double size_sum = 0;     // Likewise, of the window.
  };
  struct Measurement {
    double unbuilt_count = 0;
    double rate = 0;
  };

  void update_probe(Measurement measurement, bool was_full);

  double max_queue_seconds_;
  std::optional<Round> round_;
  double rate_ = 0;        // The recent peak of the events built per second.
  double round_rate_ = 0;  // That of the last round.
  double min_size_ = 0;
  double probed_size_ = 0;
  std::optional<Measurement> previous_;  // Before the last step, while the window stays full.
  bool is_settling_ = false;             // This round's builds began before the last step.
};

}  // namespace talvik
