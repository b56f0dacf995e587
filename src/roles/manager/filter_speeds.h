#pragma once

#include "wire/message_types.h"

namespace talvik {

/// The speeds by which blocks are sized across a network (journal/scale-out.md).
///
/// A filter that is slower than the farm gets smaller blocks. A slowdown of the whole
/// farm is divided out: it comes from contention, which smaller blocks would add to.
class FilterSpeeds {
 public:
  explicit FilterSpeeds(size_t filter_count) : filters_(filter_count) {}

  /// `filter` has finished `event_count` events at `now`. The part of `work_time` before its
  /// previous sample was shared with another block, and does not count again.
  void add_sample(uint16_t filter, uint32_t event_count, Duration work_time, Time now);
  /// In events per second. The farm's speed for a filter without a sample; 0 if none has one.
  double get_speed(uint16_t filter) const;

 private:
  /// Decaying sums.
  struct Work {
    double event_count = 0;
    double time_s = 0;
    void add_work(uint32_t added_count, Duration added_time, double window);
    double get_speed() const { return time_s > 0 ? event_count / time_s : 0; }
  };
  struct Filter {
    Work work;
    std::optional<Time> sample_time;
  };

  std::vector<Filter> filters_;
  Work farm_work_;
  double best_farm_speed_ = 0;  // A slowly decaying maximum.
};

}  // namespace talvik
