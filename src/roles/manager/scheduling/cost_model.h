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

/// What building costs one filter, learnt from its reports.
class BuildCosts {
 public:
  /// `own_seconds` is the part of the transfer time that is due to this filter.
  void add_build(const BuildTimes& times, double own_seconds, uint32_t event_count, Time now);
  /// Forgets the transfers, so that a copy can measure another filter's link.
  void reset_transfers();

  Duration get_build_time() const { return from_seconds(build_seconds_.get_value()); }
  /// The mean of `own_seconds`.
  double get_transfer_seconds() const { return transfer_seconds_.get_value(); }
  /// The same for one event.
  double get_event_seconds() const { return event_transfer_seconds_.get_value(); }
  /// The line through two points: the transfer of a single event, which takes
  /// `single_event_seconds`, and the recent larger transfer that had the highest rate. Contention
  /// therefore does not raise it.
  TransferCost get_transfer_cost(double single_event_seconds) const;
  /// Of more than one event.
  uint64_t get_transfer_count() const { return transfer_count_; }

 private:
  MovingAverage build_seconds_{kSampleWindow};
  MovingAverage transfer_seconds_{kSampleWindow};
  MovingAverage event_transfer_seconds_{kSampleWindow};
  RecentMinimum fastest_byte_seconds_{kCostDoublingTime};
  double fastest_byte_count_ = 0;
  uint32_t fastest_event_count_ = 0;
  uint64_t transfer_count_ = 0;
  bool was_single_event_ = false;
};

/// What selecting an event costs one slot pool, learnt from its reports. All times are seconds.
class SelectionCosts {
 public:
  /// `times` must have at least one event.
  void add_selections(const SelectionTimes& times);

  /// For how long an event occupies a slot. It errs upwards while there are few verdicts, because
  /// the first ones are the fastest.
  double get_mean() const { return slot_seconds_.get_value() * margin_; }
  /// Of the verdicts so far, capped at the latency limit. Unlike the mean, it has no hand-over
  /// time.
  double get_verdict_seconds() const { return capped_seconds_.get_value(); }
  /// The standard deviation, of times that are capped at the latency limit.
  double get_deviation() const;

 private:
  static constexpr double kEventWindow = 512;
  static constexpr double kFirstVerdictMargin = 4;
  static constexpr double kInitialSeconds = to_seconds(kDefaultLatencyLimit) / 2;

  MovingAverage slot_seconds_{kEventWindow, kInitialSeconds};
  MovingAverage capped_seconds_{kEventWindow, kInitialSeconds};
  MovingAverage capped_square_seconds_{kEventWindow};
  uint64_t event_count_ = 0;
  double margin_ = 1;
};

}  // namespace talvik
