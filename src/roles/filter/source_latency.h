#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Tracks the median response time, and finds the slow sources: those that answer much later than
/// that, and those whose fragments arrive after their requests.
class SourceLatency {
 public:
  explicit SourceLatency(size_t source_count) : sources_(source_count) {}

  /// `has_waited` means that the readout waited for a fragment before it answered.
  void add_sample(SourceId source, Duration response_time, bool has_waited);
  bool is_slow(SourceId source) const;
  Duration get_typical_time() const { return typical_time_; }
  /// The time of the last response, and that of the last one that did not wait.
  Duration get_last_time(SourceId source) const { return sources_[source].last_time; }
  Duration get_path_time(SourceId source) const { return sources_[source].path_time; }
  /// How much later than the typical source it answers.
  Duration get_lag(SourceId source) const { return sources_[source].recent_time - typical_time_; }
  /// The source with the largest lag, if that is large enough to report. It takes constant time.
  std::optional<SourceId> find_slowest() const { return slowest_; }

 private:
  struct Source {
    Duration last_time{};
    Duration recent_time{};  // The smaller of the last two, which ignores one outlier.
    Duration path_time{};
    uint8_t wait_history = 0;  // One bit for each of the last responses.
  };

  bool is_late(const Source& source) const;

  std::vector<Source> sources_;
  std::optional<SourceId> slowest_;
  Duration typical_time_ = 5ms;
};

}  // namespace talvik
