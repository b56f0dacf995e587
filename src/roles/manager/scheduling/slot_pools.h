#pragma once

#include <set>

#include "roles/manager/scheduling/farm_model.h"
#include "roles/manager/scheduling/filter_state.h"

namespace talvik {

/// Chooses the builder of each block. Blocks go to *slot pools*: the filters that name the same
/// pool while pooling is on, and otherwise single filters. One member builds the block, and all
/// members' slots select it. Each `index` is that of a filter.
class SlotPools {
 public:
  /// The references must outlive this object.
  SlotPools(const std::vector<FilterState>& filters, const FarmModel& model)
      : filters_(filters), model_(model) {}

  /// Call it after `filters` has grown.
  void add_new_filters();
  void set_racks(std::span<const uint16_t> racks);
  void set_pooling(bool is_pooling);
  /// Call it after a change of the filter's status, connection, silence or exclusions.
  void update_member(uint16_t index);
  /// Call it after `change` was added to the filter's load.
  void add_load(uint16_t index, const FilterLoad& change);
  /// The filter has been assigned a block to build.
  void add_build(uint16_t index, uint64_t byte_count, Time now);
  void add_selections(uint16_t index, const SelectionTimes& times);

  bool is_pooling() const { return is_pooling_; }
  /// True if the filter shares its slots with others.
  bool is_pooled(uint16_t index) const { return get_members(index).size() > 1; }
  /// Of the filter's pool, including that filter.
  std::span<const uint16_t> get_members(uint16_t index) const { return get_pool(index).members; }
  /// The slots that the filter's blocks can use.
  uint32_t count_slots(uint16_t index) const;
  /// The filter's own costs, or the farm's until it has built a block.
  const BuildCosts& get_build_costs(uint16_t index) const;
  BlockTarget get_target(uint16_t index) const;
  bool has_build_credit(uint16_t index) const;

  /// Returns a filter with credit, other than `avoided`, in the pool that has the least work.
  std::optional<uint16_t> choose_builder(std::optional<uint16_t> avoided, Time now);

 private:
  // The seconds that a new event would take there, a position in an order that spreads over
  // machines and racks, and an index of `pools_`.
  using Rank = std::tuple<double, uint32_t, uint16_t>;
  struct Member {
    uint16_t pool = 0;  // An index of `pools_`.
    uint16_t rack = 0;
    Time build_end_time;  // About when it will have built and passed on its blocks.
  };
  struct Pool {
    std::vector<uint16_t> members;        // In the order of get_spread_position.
    uint32_t slot_count = 0;              // Of the usable, responsive members.
    int64_t active_event_count = 0;       // Unselected, and not stalled.
    std::optional<SelectionCosts> costs;  // From its first verdict on.
    bool is_modified = false;             // The following members are out of date.
    std::optional<Rank> rank;             // Unset while no member has credit.
    // A cold pool has never been used, or is an idle, unpooled filter that is not preferred. The
    // seconds of its rank are relative to those of an average cold pool.
    bool is_warm = false;
    double contention_seconds = 0;  // The part of its rank that uncontended transfers would save.
    uint16_t rack = 0;
  };
  struct Rack {
    std::array<std::set<Rank>, 2> ranks;  // By Pool::is_warm.
    int64_t unbuilt_event_count = 0;
  };

  const Pool& get_pool(uint16_t index) const { return pools_[members_[index].pool]; }
  Pool& modify_pool(uint16_t index);
  void recount_pool(Pool& pool);
  int64_t count_events(uint16_t index) const;
  const SelectionCosts& get_selection_costs(uint16_t index) const;
  bool can_build(uint16_t index) const;
  double get_service_seconds(uint16_t index) const;
  double get_uplink_seconds(const Rack& rack) const;
  double get_cold_seconds() const;
  void update_rank(uint16_t pool_index);
  std::optional<uint16_t> choose_member(const Pool& pool, std::optional<uint16_t> avoided,
                                        Time now) const;

  const std::vector<FilterState>& filters_;
  const FarmModel& model_;
  std::vector<Member> members_;  // By filter.
  // Element 2n is filter n by itself, and 2n + 1 the pool that filter n names.
  std::vector<Pool> pools_;
  std::vector<uint16_t> modified_pools_;
  std::vector<Rack> racks_{1};
  int64_t unbuilt_event_count_ = 0;
  bool is_pooling_ = true;
  bool has_large_blocks_ = false;  // The hand-over of the latest block queues.
};

}  // namespace talvik
