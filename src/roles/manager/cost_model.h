#pragma once

#include "base/moving_average.h"
#include "wire/filter_messages.h"

namespace talvik {

/// What a block costs one filter, learnt from its reports (docs/scheduling.md).
class CostModel {
 public:
  void add_build(const BuildTimes& times, uint32_t event_count, size_t source_count, Time now);
  void add_selections(const SelectionTimes& times);

  Duration get_build_time() const { return from_seconds(build_seconds_.get_value()); }
  /// The seconds by which one more event delays the next: in the slots, or on the link.
  double get_event_cost(uint32_t slot_count) const;
  /// The unselected events that keep the slots busy until a further block can arrive.
  double get_slot_credits(uint32_t slot_count) const;
  /// The latency that an event may lose because it travels in a block.
  Duration get_block_budget() const;
  /// The largest block whose transfer and wait for slots together take at most `budget`, if
  /// it is one of `build_count` blocks that share the link.
  double get_block_size(Duration budget, uint32_t slot_count, uint64_t event_bytes,
                        uint32_t build_count) const;

 private:
  static constexpr double kEventWindow = 512;
  static constexpr double kBuildWindow = 16;

  double get_selection_deviation() const;

  MovingAverage selection_seconds_{kEventWindow, to_seconds(kLatencyLimit) / 2};
  MovingAverage capped_seconds_{kEventWindow};
  MovingAverage capped_square_seconds_{kEventWindow};
  MovingAverage build_seconds_{kBuildWindow};
  MovingAverage event_transfer_seconds_{kBuildWindow};
  Time build_time_;          // Of the last sample of `byte_seconds_`.
  double byte_seconds_ = 0;  // Of the fastest recent transfer: contention does not shrink blocks.
};

/// The smallest block with which neither a readout nor a filter spends most of a core on the fixed
/// cost of requests, at `event_rate` events a second.
double get_min_block_size(double event_rate, size_t source_count, size_t filter_count);

}  // namespace talvik
