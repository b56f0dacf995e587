#pragma once

#include <bitset>
#include <set>

#include "roles/manager/cost_model.h"
#include "roles/manager/peer_state.h"

namespace talvik {

/// Why a filter gets no work. It finishes what it holds.
enum class Exclusion : uint8_t { kDraining, kMenuMismatch, kFailing };

/// The share of a filter's memory that one block may take.
inline constexpr double kMaxBlockMemoryShare = 0.3;

/// The credits, health and costs of the filters, as the active manager knows them.
class FilterPool {
 public:
  /// What a filter's attempts use of its credits.
  struct Load {
    int64_t block_count = 0;
    int64_t unbuilt_block_count = 0;
    int64_t unselected_event_count = 0;
    int64_t storing_event_count = 0;
    int64_t byte_count = 0;

    int64_t count_events() const { return unselected_event_count + storing_event_count; }
  };

  struct Filter : PeerState<FilterStatus> {
    Load load;
    std::optional<CostModel> costs;  ///< From its first report on.
    Time contact_time;               ///< Of its last message, or of the end of its idle time.
    bool is_silent = false;          ///< Until its next status or report.
    std::bitset<8> exclusions;
    uint64_t decided_events = 0;

    bool is_excluded(Exclusion reason) const { return exclusions[static_cast<size_t>(reason)]; }
  };

  explicit FilterPool(size_t filter_count) { set_size(filter_count); }

  /// `filter_count` must not decrease.
  void set_size(size_t filter_count);
  size_t get_size() const { return filters_.size(); }
  const Filter& get_filter(uint16_t index) const { return filters_[index]; }
  /// The filter's own costs, or the farm's until it has reported.
  const CostModel& get_costs(uint16_t index) const;
  const CostModel& get_farm_costs() const { return farm_costs_; }

  void handle_status(uint16_t index, FilterStatus status, Time now);
  void handle_progress(uint16_t index, const ProgressReport& report, size_t source_count, Time now);
  void handle_disconnect(uint16_t index);
  void record_contact(uint16_t index, Time now) { filters_[index].contact_time = now; }
  void mark_silent(uint16_t index);
  void set_excluded(uint16_t index, Exclusion reason, bool is_excluded);
  void add_decided_events(uint16_t index, uint32_t count);
  /// Adds `change`, whose fields may be negative, to the filter's load.
  void add_load(uint16_t index, const Load& change);

  /// Returns the filter with credit, other than `avoided`, that will end its present work first.
  std::optional<uint16_t> choose_filter(std::optional<uint16_t> avoided, Time now);

 private:
  // The time of its present work; then that of one event; then a hash, which spreads the first
  // blocks over the racks; then the index.
  using Rank = std::tuple<double, double, uint32_t, uint16_t>;

  Filter& modify_filter(uint16_t index);
  std::optional<Rank> compute_rank(uint16_t index) const;

  std::vector<Filter> filters_;
  CostModel farm_costs_;
  std::set<Rank> candidates_;
  std::vector<std::optional<Rank>> ranks_;  // By filter: its element of `candidates_`.
  std::vector<uint16_t> modified_filters_;  // Their ranks are out of date.
  std::vector<bool> is_modified_;
};

}  // namespace talvik
