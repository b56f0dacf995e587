#pragma once

#include "base/recent_median.h"
#include "roles/manager/scheduling/build_window.h"
#include "roles/manager/scheduling/cost_model.h"
#include "roles/manager/scheduling/request_rate_limit.h"

namespace talvik {

/// A builder and its slot pool, as a new block finds them.
struct BlockTarget {
  const BuildCosts& build;
  const SelectionCosts& selection;
  uint32_t slot_count = 0;
  int64_t free_slot_count = 0;  ///< Negative while events wait for a slot.
  size_t filter_count = 1;
};

/// The usable filters, with their mean slots and bytes of memory.
struct FarmShape {
  double filter_count = 0;
  double slot_count = 0;
  double memory_size = 0;
};

/// The measured costs that all filters share, and the limits that follow from them: the size of a
/// block, the credits of a filter, the builds of the whole farm, and the interval between reports
/// (docs/internals/scheduling.md). Times that are not a Duration are seconds.
class FarmModel {
 public:
  explicit FarmModel(Duration latency_limit);

  /// Notes that the events below `available_below` can be assigned.
  void add_available_events(EventNumber available_below, Time now);
  void restart_event_rate() { rate_sample_ = {}; }
  /// `costs` are the filter's. The report arrived `report_age` after the assignment, if known.
  /// `unbuilt` is the load of the whole farm, including this build.
  void add_build(const BuildTimes& times, uint32_t event_count, const BuildCosts& costs,
                 std::optional<Duration> report_age, BuildWindow::Load unbuilt, Time now);
  void add_selections(const SelectionTimes& times) { selection_costs_.add_selections(times); }
  /// A block of several events has been assigned.
  void add_block(uint32_t event_count) { latest_block_size_ = event_count; }
  void add_storage_time(Duration time, Time now);
  /// `seconds` passed between the arrival of reports and their commit.
  void add_commit_time(double seconds, Time now);
  /// Of an assignment and a report, with their queues, and without the filter's work.
  void add_round_trip(Duration time, Time now);
  /// One message costs the manager `message_cost`, and `busy_filter_count` filters hold a block.
  void set_message_cost(Duration message_cost, int64_t busy_filter_count, bool is_pooling);
  /// See AdmissionControl::get_interval_factor.
  void set_interval_factor(double factor);

  /// The busiest of `source_count` readouts had `utilization` of its thread during `interval`.
  void add_readout_load(double utilization, size_t source_count, Duration interval);

  /// Returns the transfer time without the queue that single events are meeting too, so that a
  /// saturated readout makes no filter look slow.
  double subtract_common_queue(const BuildTimes& times) const;

  /// This and the next are of all filters together.
  Duration get_build_time() const { return mean_costs_.get_build_time(); }
  const SelectionCosts& get_selection_costs() const { return selection_costs_; }
  /// Those of a filter that has not built a block yet: the mean costs, without any transfer.
  const BuildCosts& get_initial_build_costs() const { return initial_costs_; }
  /// The mean size of the events in recent builds.
  uint64_t get_built_event_bytes() const { return static_cast<uint64_t>(event_bytes_.get_value()); }
  /// The mean time by which transfers outlast an uncontended one.
  double get_transfer_queue_seconds() const { return transfer_queue_seconds_.get_value(); }
  /// The time in which `event_count` events become available.
  Duration get_event_time(int64_t event_count) const {
    return from_seconds(static_cast<double>(event_count) / std::max(event_rate_.get_value(), 1.0));
  }
  Duration get_round_trip() const { return from_seconds(round_trip_seconds_.get_value()); }
  /// The longest time that a batch took to store, less the time that has passed since.
  Duration get_storage_time(Time now) const;
  /// No longer queue enlarges a block, the build window or the allowance for a report.
  Duration get_max_queue_time() const;
  /// How late a report may be because reports queue, and are lost, on their way to the manager.
  Duration get_report_delay() const;
  /// The least time between two reports of a filter, apart from one for each unpooled block.
  Duration get_report_interval() const { return report_interval_; }
  /// The block that an overloaded manager needs, or `min_size`, as far as the slots can select it
  /// within one report interval.
  double get_overload_block_size(const BlockTarget& target, double min_size) const;

  /// The longest wait for a block to fill.
  Duration get_fill_timeout(const BlockTarget& target, size_t source_count) const;
  /// The largest block whose transfer and wait for slots fit the latency limit, plus
  /// `extra_budget`; or the smallest that the manager and the readouts can afford, if that is
  /// larger.
  double get_block_size(const BlockTarget& target, Duration extra_budget,
                        uint64_t event_bytes) const;
  /// The smallest block that the slowest readout can afford.
  double get_readout_block_size(const BlockTarget& target) const;
  /// True if sharing slots saves more time than the second transfer of each event costs.
  /// `is_pooling` is the previous answer.
  bool should_pool(const FarmShape& farm, bool is_pooling) const;
  /// Call it once for each new block. True if that block should have a single event, to measure
  /// the cost of requests.
  bool take_probe();

  /// True unless the pool's events keep its slots busy until a further block can arrive.
  bool has_slot_credit(const BlockTarget& target) const;
  /// True if `unbuilt_bytes` keep a filter's link busy until a further block can arrive.
  bool fills_link(const BuildCosts& costs, int64_t unbuilt_bytes) const;
  /// True if the farm may start another build, beside `block_count` blocks of `event_count` events.
  bool has_build_credit(int64_t block_count, int64_t event_count, size_t source_count) const;

  /// For how long a block of `byte_count` occupies its builder, without queues.
  double get_builder_seconds(const BuildCosts& costs, uint64_t byte_count) const;

 private:
  // 99.9% of the selections end within this many standard deviations above the mean. Messages,
  // storage and the commit are allowed this multiple of their mean, and so is a block's budget.
  static constexpr double kTailFactor = 3;
  // Of the latency limit. A selection that leaves no time still gets blocks.
  static constexpr double kMinBudgetShare = 0.04;
  // With fewer transfers, all of a filter's own may have met contention, so the farm's count.
  static constexpr uint64_t kMinOwnTransfers = 3;
  // A queue counts only as it lasts, so a brief stall or the start of a run enlarges no block.
  static constexpr Duration kQueueDoublingTime = 100ms;

  double add_transfer(const BuildTimes& times, uint32_t event_count, const BuildCosts& costs,
                      Time now);
  void update_request_rate_limit(uint32_t event_count, Time now);
  TransferCost get_transfer_cost(const BuildCosts& costs) const;
  double get_proven_size(const BuildCosts& costs, double transfer_budget, uint32_t slot_count,
                         double event_bytes) const;
  double get_block_budget(const SelectionCosts& costs) const;
  double fit_transfer(const BlockTarget& target, double budget, double event_bytes) const;
  double fit_filter_slots(const BlockTarget& target, double budget, double event_bytes) const;
  double get_min_block_size(const BlockTarget& target) const;
  double get_probe_queue() const;
  double get_request_seconds() const;
  double get_queue_allowance() const;
  double get_standing_queue(const RecentMinimum& sustained_seconds) const;

  double limit_seconds_;
  BuildCosts mean_costs_;
  BuildCosts initial_costs_;
  SelectionCosts selection_costs_;
  TransferCost farm_cost_;                    // From `mean_costs_`, as of the last build.
  std::pair<EventNumber, Time> rate_sample_;  // The last one that `event_rate_` includes.
  MovingAverage event_rate_;                  // In Hz; its samples are milliseconds.

  RecentMinimum single_event_seconds_{kCostDoublingTime};
  std::array<double, 2> probe_seconds_{};  // Of the last two single events.
  uint64_t block_count_ = 0;
  uint32_t latest_block_size_ = 0;
  double readout_block_size_ = 0;
  double fragment_bytes_ = 1;
  int64_t build_count_ = 0;  // Without those that later blocks had outgrown.
  MovingAverage event_bytes_{kSampleWindow};
  BuildWindow build_window_;
  RequestRateLimit request_rate_limit_;
  MovingAverage block_events_{kSampleWindow};
  RecentMedian request_queue_seconds_;
  MovingAverage byte_queue_seconds_{kSampleWindow};
  MovingAverage transfer_queue_seconds_{kSampleWindow};  // Of requests and bytes together.
  RecentMinimum sustained_request_queue_seconds_{kQueueDoublingTime};
  MovingAverage first_event_seconds_;      // For each event, in the first transfers of a filter.
  MovingAverage unqueued_report_seconds_;  // From an assignment until its build is known.

  MovingAverage storage_seconds_;
  Time storage_queue_end_time_;
  MovingAverage commit_seconds_;
  MovingAverage round_trip_seconds_;
  RecentMinimum overhead_seconds_{kCostDoublingTime};  // The sum of those three.
  RecentMinimum sustained_round_trip_seconds_{kQueueDoublingTime};
  RecentMinimum min_round_trip_seconds_{kCostDoublingTime};
  double message_seconds_ = 0;
  Duration report_interval_;
  double interval_factor_ = 1;
};

}  // namespace talvik
