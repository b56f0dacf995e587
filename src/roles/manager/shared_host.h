#pragma once

#include <deque>

#include "config/config.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Sizes and paces the blocks of filters that share their processors with each other and with the
/// readouts. There, a slow build means contention, which smaller or further blocks would increase
/// (journal/rated-rate.md).
class SharedHost {
 public:
  explicit SharedHost(const Config& config);

  void handle_report(const OutcomeReport& report, Time now);
  void add_attempt(Time now);

  /// The events that a filter can build and select in `block_time`, if the selection adds
  /// `event_time` per event once all its slots are busy.
  double get_block_size(Duration block_time, Duration event_time) const;
  /// The time from which fewer than `manager.max_building_blocks` blocks should be in their build.
  Time get_assignment_time() const;

 private:
  const Config& config_;
  double events_per_second_;  // The fastest recent build of any filter.
  Time report_time_;
  Duration mean_build_time_{};
  std::deque<Time> attempt_times_;  // Of the last `manager.max_building_blocks` attempts.
};

}  // namespace talvik
