#pragma once

#include "wire/pull_counters.h"

namespace talvik {

/// The requests of one SourcePull.
struct SourceTrace {
  Time start_time;  ///< Of the first request.
  uint32_t request_count = 0;
  uint32_t probe_count = 0;
  uint32_t loss_count = 0;
  bool has_used_connection = false;
  bool has_waited = false;  ///< The readout did not have a fragment yet.
};

/// Divides the time of one build among the things that it waited for.
class BuildTrace {
 public:
  /// Charges the time since the previous call to the wait that it named, except for `pause`, in
  /// which the filter did not run.
  void start_wait(BuildWait wait, Duration pause, Time now);
  /// A pull of `source` has ended.
  void add_source(SourceId source, const SourceTrace& trace, Time now);

  /// How long `wait` has lasted since `start_wait`, or 0 if that named another.
  Duration get_elapsed_time(BuildWait wait, Time now) const {
    return wait == wait_ ? now - wait_start_.value_or(now) : 0ns;
  }
  Duration get_total_time() const;
  /// The source whose pull has taken longest. A straggler is asked first, so it is not the last.
  SourceId get_slowest_source() const { return slowest_source_; }
  BuildWait find_longest_wait() const;
  /// The time of each wait, and the requests of the source that took longest, as key=value pairs.
  std::string format_details() const;

 private:
  std::array<Duration, kBuildWaitNames.size()> get_wait_times() const;

  std::array<Duration, kBuildWaitNames.size()> wait_times_{};
  BuildWait wait_ = BuildWait::kResponses;
  std::optional<Time> wait_start_;
  SourceId slowest_source_ = 0;
  Duration slowest_time_{};
  SourceTrace slowest_trace_;
};

}  // namespace talvik
