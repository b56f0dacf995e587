#pragma once

#include "roles/manager/scheduling/slot_pools.h"

namespace talvik {

/// The health, load and costs of the filters, as the active manager knows them. Only set_size,
/// set_racks and update_pooling take time in proportion to their number.
class FilterTable {
 public:
  explicit FilterTable(size_t filter_count, Duration latency_limit = kDefaultLatencyLimit);
  FilterTable(const FilterTable&) = delete;
  FilterTable& operator=(const FilterTable&) = delete;

  /// `filter_count` must not decrease.
  void set_size(size_t filter_count);
  /// `racks` has the rack of each filter. Any further filters are in rack 0.
  void set_racks(std::span<const uint16_t> racks) { pools_.set_racks(racks); }
  size_t get_size() const { return filters_.size(); }
  const FilterState& get_filter(uint16_t index) const { return filters_[index]; }
  FarmModel& get_model() { return model_; }
  const FarmModel& get_model() const { return model_; }
  const SlotPools& get_pools() const { return pools_; }
  const FilterLoad& get_total_load() const { return total_load_; }
  /// The increases of the filters' counters, which outlast a filter's restart.
  const PullCounters& get_pull_totals() const { return pull_totals_; }
  int64_t get_busy_filter_count() const { return busy_filter_count_; }
  /// The filters that are connected and not silent.
  size_t get_responsive_filter_count() const { return responsive_filter_count_; }
  /// Of the filters that are connected and not excluded.
  int64_t get_usable_slot_count() const { return usable_slot_count_; }

  void handle_status(uint16_t index, FilterStatus status, Time now);
  /// The report of the build arrived `report_age` after its assignment, if the manager knows the
  /// attempt.
  void handle_build(uint16_t index, const BuildTimes& times, uint32_t event_count,
                    std::optional<Duration> report_age, Time now);
  void handle_selections(uint16_t index, const SelectionTimes& times);
  /// The filter's load is now known as of `send_time`.
  void handle_report_end(uint16_t index, Time send_time, Time now);
  /// Call it before the load of a new attempt is added.
  void handle_assignment(uint16_t index, const HeldBlock& block, Duration report_interval,
                         Time now);
  /// A ManagerStatus has been sent, which the filter must answer.
  void handle_poll(uint16_t index, Time now);
  void handle_disconnect(uint16_t index);
  void mark_silent(uint16_t index);
  void set_excluded(uint16_t index, Exclusion reason, bool is_excluded);
  void add_decided_events(uint16_t index, uint64_t count) {
    if (index < decided_counts_.size()) decided_counts_[index] += count;
  }
  uint64_t get_decided_count(uint16_t index) const { return decided_counts_[index]; }
  /// Adds `change`, whose fields may be negative, to the filter's load.
  void add_load(uint16_t index, const FilterLoad& change);
  /// Call it periodically. Turns pooling on or off.
  void update_pooling();

  /// Returns the builder of a new block, other than `avoided`, if any filter has credit.
  std::optional<uint16_t> choose_builder(std::optional<uint16_t> avoided, Time now);

 private:
  // Calls `change` with the filter, and updates the totals and the filter's pool.
  void change_health(uint16_t index, const std::invocable<FilterState&> auto& change);
  void count_filter(const FilterState& filter, int64_t sign);

  std::vector<FilterState> filters_;
  // By filter. A commit changes most of them, and `filters_` exceeds the cache.
  std::vector<uint64_t> decided_counts_;
  FarmModel model_;
  SlotPools pools_{filters_, model_};
  FilterLoad total_load_;
  PullCounters pull_totals_;
  int64_t busy_filter_count_ = 0;
  int64_t usable_filter_count_ = 0;
  int64_t usable_slot_count_ = 0;
  uint64_t usable_bytes_ = 0;
  size_t responsive_filter_count_ = 0;
};

}  // namespace talvik
