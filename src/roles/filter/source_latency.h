#pragma once

#include "config/config.h"

namespace talvik {

/// Finds the sources that answer much later than the others.
class SourceLatency {
 public:
  explicit SourceLatency(const Config& config);

  void add_sample(SourceId source, Duration response_time);
  bool is_slow(SourceId source) const;
  /// How much later than the typical source it answers.
  Duration get_lag(SourceId source) const { return recent_times_[source] - typical_time_; }
  Duration get_typical_time() const { return typical_time_; }
  /// The slow source with the largest lag.
  std::optional<SourceId> find_slowest() const;

 private:
  std::vector<Duration> last_times_;
  std::vector<Duration> recent_times_;  // The smaller of the last two, which ignores one outlier.
  Duration typical_time_{};
};

}  // namespace talvik
