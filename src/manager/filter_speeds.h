#pragma once

#include "protocol/messages.h"

namespace talvik {

/// The speeds by which blocks are sized across a network (journal/scale-out.md).
///
/// A filter's own mean counts, so that a slow machine gets small blocks. A slowdown of the whole
/// farm is divided out: it comes from contention, which smaller blocks would add to.
class FilterSpeeds {
 public:
  explicit FilterSpeeds(size_t filter_count) : means_(filter_count) {}

  void add_sample(uint16_t filter, double events_per_second);
  /// In events per second. The farm's speed for a filter without a sample; 0 if none has one.
  double get_speed(uint16_t filter) const;

 private:
  std::vector<double> means_;
  double farm_mean_ = 0;
  double best_farm_mean_ = 0;  // A slowly decaying maximum.
};

}  // namespace talvik
