#pragma once

#include "base/moving_average.h"
#include "base/recent_minimum.h"
#include "config/tables/role_config.h"
#include "wire/filter_messages.h"

namespace talvik {

/// The time over which a cost that is measured as a minimum may double.
inline constexpr Duration kCostDoublingTime = 20s;
/// The number of samples behind a mean.
inline constexpr int kSampleWindow = 32;
/// Credits cover this multiple of the mean time that they must bridge.
inline constexpr double kCreditMargin = 2;

/// The time of a transfer without contention.
struct TransferCost {
  double fixed_seconds = 0;  ///< Of the requests and their round trip.
  double byte_seconds = 0;
  double measured_bytes = 0;  ///< The size of the transfer behind these; 0 if there was none.

  double get_seconds(double byte_count) const { return fixed_seconds + byte_count * byte_seconds; }
  /// The bytes that take at most `seconds`, even if the time grows in proportion to them.
  double scale_bytes(double seconds) const {
    return measured_bytes * seconds / std::max(get_seconds(measured_bytes), 1e-6);
  }
};

/// What building and selecting cost one filter, learnt from its reports. All times are seconds.
class CostModel {
 public:
  /// `own_seconds` is the part of the transfer time that is due to this filter.
  void add_build(const BuildTimes& times, double own_seconds, uint32_t event_count, Time now);
  void add_selections(const SelectionTimes& times);
  /// Forgets the transfers, so that a copy can measure another filter's link.
  void reset_transfers();

  Duration get_build_time() const { return from_seconds(build_seconds_.get_value()); }
  /// It errs upwards while there are few verdicts, because the first ones are the fastest.
  double get_selection_mean() const { return selection_seconds_.get_value() * selection_margin_; }
  /// The standard deviation, of times that are capped at the latency limit.
  double get_selection_deviation() const;
  /// The time by which one more event delays the next: in the slots, or on the link.
  double get_event_cost(uint32_t slot_count) const;
  /// The line through two points: the transfer of a single event, which takes
  /// `single_event_seconds`, and the recent larger transfer that had the highest rate. Contention
  /// therefore does not raise it.
  TransferCost get_transfer_cost(double single_event_seconds) const;
  /// Of more than one event.
  uint64_t get_transfer_count() const { return transfer_count_; }

 private:
  static constexpr double kEventWindow = 512;
  static constexpr double kFirstVerdictMargin = 4;

  MovingAverage selection_seconds_{kEventWindow, to_seconds(kDefaultLatencyLimit) / 2};
  uint64_t selection_count_ = 0;
  double selection_margin_ = 1;
  MovingAverage capped_seconds_{kEventWindow};
  MovingAverage capped_square_seconds_{kEventWindow};
  MovingAverage build_seconds_{kSampleWindow};
  MovingAverage event_transfer_seconds_{kSampleWindow};
  RecentMinimum fastest_byte_seconds_{kCostDoublingTime};
  double fastest_byte_count_ = 0;
  uint32_t fastest_event_count_ = 0;
  uint64_t transfer_count_ = 0;
  bool was_single_event_ = false;
};

}  // namespace talvik
