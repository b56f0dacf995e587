#pragma once

#include <optional>

#include "base/moving_average.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Tracks the distribution of response times, and finds the slow sources: those that answer much
/// later than the median, and those whose fragments arrive after their requests.
class SourceLatency {
 public:
  explicit SourceLatency(size_t source_count);

  /// `has_waited` means that the readout waited for a fragment before it answered. `overlaps` means
  /// that the request was already outstanding at the source's last sample, so one stall may delay
  /// both.
  void add_sample(SourceId source, Duration response_time, bool has_waited, bool overlaps = false);
  /// Many sources that are late soon after an overflow are not slow: they share a full link, and
  /// requests outside the window would lengthen its queue.
  bool is_slow(SourceId source, bool has_recent_overflow = false) const;
  /// More late sources than this probably share a link.
  size_t get_max_straggler_count() const;
  Duration get_typical_time() const { return typical_time_; }
  /// The time that few responses exceed, apart from those of late sources.
  Duration get_timeout() const { return timeout_; }
  /// The same with an allowance for the lag of `source`.
  Duration get_timeout(SourceId source) const;
  /// The time of the last response that did not wait.
  Duration get_path_time(SourceId source) const { return sources_[source].path_time; }
  /// How much later than the typical source it answers.
  Duration get_lag(SourceId source) const { return sources_[source].recent_time - typical_time_; }
  /// The same for the manager, who also learns of a single response that was very late.
  Duration get_reported_lag(SourceId source) const;
  /// The source with the largest reported lag, if that is large enough. It takes constant time.
  std::optional<SourceId> find_slowest() const { return slowest_; }
  /// All sources that answer much later than the others, even if they are the majority. The last
  /// element may be a lag that all share.
  std::vector<LateSource> list_late_sources() const;

 private:
  struct Source {
    Duration last_time{};
    Duration recent_time{};  // The smaller of the last two, which ignores one outlier.
    Duration path_time{};
    bool was_late = false;     // At its last sample.
    uint8_t wait_history = 0;  // One bit for each of the last responses.
  };

  Duration get_reported_time(SourceId source) const;
  Duration get_late_time() const;
  bool is_late(const Source& source) const { return source.recent_time > get_late_time(); }

  std::vector<Source> sources_;
  size_t late_count_ = 0;  // Of the sources with `was_late`.
  std::optional<SourceId> slowest_;
  Duration typical_time_ = 5ms;
  MovingAverage mean_seconds_;
  MovingAverage deviation_seconds_;
  Duration timeout_;
};

}  // namespace talvik
