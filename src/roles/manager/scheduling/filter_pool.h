#pragma once

#include <bitset>
#include <set>

#include "roles/manager/peer_state.h"
#include "roles/manager/scheduling/farm_model.h"

namespace talvik {

/// Why a filter gets no work. It finishes what it holds.
enum class Exclusion : uint8_t { kDraining, kMenuMismatch, kFailing, kRetired };

/// The share of a filter's memory that one block may take.
inline constexpr double kMaxBlockMemoryShare = 0.3;

/// The credits, health and costs of the filters, as the active manager knows them. No method takes
/// time in proportion to their number.
class FilterPool {
 public:
  /// What a filter's attempts use of its credits.
  struct Load {
    int64_t block_count = 0;
    int64_t unbuilt_block_count = 0;
    int64_t unbuilt_event_count = 0;
    int64_t unbuilt_byte_count = 0;
    int64_t unselected_event_count = 0;
    int64_t storing_event_count = 0;
    int64_t byte_count = 0;

    int64_t count_events() const { return unselected_event_count + storing_event_count; }
  };

  struct Filter : PeerState<FilterStatus> {
    Load load;
    std::optional<CostModel> costs;  ///< From its first report on.
    Time contact_time;               ///< Of its last report, or of the end of its idle time.
    Duration report_interval{};      ///< The longest that it may be using.
    Time report_send_time;
    /// By how much its last few builds outlasted those that other filters made at the time.
    MovingAverage build_excess_seconds{4};
    Duration sent_report_interval{};
    Time assignment_time;    ///< Of its latest block.
    Time load_time;          ///< It has been working on `load` since about then.
    bool is_silent = false;  ///< Until its next status or report.
    std::bitset<8> exclusions;
    uint64_t decided_events = 0;

    bool is_excluded(Exclusion reason) const { return exclusions[static_cast<size_t>(reason)]; }
  };

  explicit FilterPool(size_t filter_count, Duration latency_limit = kDefaultLatencyLimit);

  /// `filter_count` must not decrease.
  void set_size(size_t filter_count);
  /// `racks` has the rack of each filter. Any further filters are in rack 0.
  void set_racks(std::span<const uint16_t> racks);
  size_t get_size() const { return filters_.size(); }
  const Filter& get_filter(uint16_t index) const { return filters_[index]; }
  /// The filter's own costs, or the farm's until it has reported.
  const CostModel& get_costs(uint16_t index) const;
  const CostModel& get_farm_costs() const { return model_.get_mean_costs(); }
  FarmModel& get_model() { return model_; }
  const FarmModel& get_model() const { return model_; }
  const Load& get_total_load() const { return total_load_; }
  /// The increases of the filters' counters, which outlast a filter's restart.
  const PullCounters& get_pull_totals() const { return pull_totals_; }
  int64_t get_busy_filter_count() const { return busy_filter_count_; }
  /// The filters that are connected and not silent.
  size_t get_responsive_filter_count() const { return responsive_filter_count_; }
  /// Of the filters that are connected and not excluded.
  int64_t get_usable_slot_count() const { return usable_slot_count_; }
  /// Brings those two counts up to date.
  void update_rankings();

  void handle_status(uint16_t index, FilterStatus status, Time now);
  /// The report arrived `report_age` after its assignment, if the manager knows the attempt.
  void handle_progress(uint16_t index, const ProgressReport& report,
                       std::optional<Duration> report_age, Time now);
  /// The filter's load is now known as of `send_time`.
  void handle_report_end(uint16_t index, Time send_time, Time now);
  /// Call it before the load of a new attempt is added.
  void handle_assignment(uint16_t index, Duration report_interval, Time now);
  void handle_disconnect(uint16_t index);
  void mark_silent(uint16_t index);
  void set_excluded(uint16_t index, Exclusion reason, bool is_excluded);
  void add_decided_events(uint16_t index, uint32_t count);
  /// Adds `change`, whose fields may be negative, to the filter's load.
  void add_load(uint16_t index, const Load& change);

  /// Returns the filter with credit, other than `avoided`, that would finish a new block first.
  std::optional<uint16_t> choose_filter(std::optional<uint16_t> avoided, Time now);
  /// Counts the events that it has probably selected since its last report.
  double estimate_free_slots(uint16_t index, Time now) const;
  bool has_build_credit(uint16_t index) const;

 private:
  // When it would finish a new block: for an idle filter a time span, and for a busy one a time on
  // the manager's clock. Then its position in an order that spreads over machines and racks; then
  // the index.
  using Rank = std::tuple<double, uint32_t, uint16_t>;
  enum Group : uint8_t { kUnused, kIdle, kBusy, kGroupCount };
  struct Ranking {
    std::optional<Rank> rank;
    Group group = kUnused;
    bool is_responsive = false;
    bool is_modified = false;  // The other members are out of date.
    uint32_t usable_slot_count = 0;
    uint16_t rack = 0;
  };
  struct Rack {
    std::array<std::set<Rank>, kGroupCount> ranks;
    int64_t unbuilt_event_count = 0;
  };

  Filter& modify_filter(uint16_t index);
  bool has_credit(uint16_t index) const;
  double get_busy_share(uint16_t index) const;
  double get_work_seconds(uint16_t index) const;
  double get_service_seconds(uint16_t index) const;
  double get_uplink_seconds(const Rack& rack) const;
  std::optional<Rank> find_best(const std::set<Rank>& ranks, std::optional<uint16_t> avoided,
                                Time now);

  std::vector<Filter> filters_;
  FarmModel model_;
  Load total_load_;
  PullCounters pull_totals_;
  int64_t busy_filter_count_ = 0;
  int64_t usable_slot_count_ = 0;
  size_t responsive_filter_count_ = 0;
  std::vector<Rack> racks_{1};
  std::vector<Ranking> rankings_;  // By filter.
  std::vector<uint16_t> modified_filters_;
};

}  // namespace talvik
