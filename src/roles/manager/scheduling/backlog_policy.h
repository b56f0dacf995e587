#pragma once

#include "roles/manager/scheduling/farm_model.h"

namespace talvik {

/// True if a buffer, or a similar limit, has too little room left for a backlog to wait in it.
constexpr bool is_nearly_exhausted(uint64_t used_count, uint64_t free_count) {
  return used_count / 32 > free_count;
}

/// Decides how the farm is shared between *fresh* events, which can still meet the latency limit,
/// and the *backlog* of those that cannot (docs/internals/scheduling.md, journal/backlog-drain.md).
class BacklogPolicy {
 public:
  /// What the next block of the backlog may take.
  enum Share : uint8_t {
    kNothing,
    kFreeSlots,  ///< Slots that no fresh event needs.
    kMinimum,    ///< This and the following ones go before fresh events.
    kAllSlots,   ///< Oldest first, but without a long queue in any filter.
    kAllCredit,  ///< Oldest first, in blocks that grow with their wait.
  };
  struct Pressure {
    bool is_busy = false;
    bool is_nearly_full = false;  ///< A readout buffer, or the space on the storage nodes.
    uint64_t undecided_count = 0;
  };
  /// The events that filters hold, and their slots.
  struct Load {
    int64_t backlog_count = 0;
    int64_t total_count = 0;
    int64_t slot_count = 0;
  };
  /// Once an unassigned event is older than `max_age`, all that are older than `fresh_age` join the
  /// backlog.
  struct AgeLimits {
    Duration max_age{};
    Duration fresh_age{};
  };

  explicit BacklogPolicy(Duration latency_limit);

  void reset_run();

  /// Returns `std::nullopt` if the selection is so slow that no order would meet the limit.
  std::optional<AgeLimits> get_age_limits(const SelectionCosts& costs) const;
  bool is_oldest_first() const {
    return shortage_.is_overload || is_every_block_late_ || pressure_.is_busy ||
           pressure_.is_nearly_full;
  }
  Share get_share(const Load& load) const;
  /// True if `share` allows a block of `block_size` events for a filter with `costs`. A negative
  /// `free_slot_count` is its queue.
  bool has_room(Share share, uint32_t block_size, const BlockTarget& target) const;

  /// Call it periodically.
  void update_pressure(const Pressure& pressure, Time now);
  /// Events up to `oldest_age` have joined the backlog. Without `has_fresh_events`, even the last
  /// trigger is late. With `had_backlog`, older events were in it already.
  void handle_deferral(Duration oldest_age, bool has_fresh_events, bool had_backlog, Time now);
  /// A block has been assigned that is no retry.
  void handle_assignment(uint32_t event_count, bool is_backlog, Time now);
  /// `is_incomplete` means that most events of this block of the backlog lack a fragment.
  void handle_backlog_build(bool is_incomplete) { is_incomplete_ = is_incomplete; }
  /// `event_count` outcomes were reported `latency` after their triggers, or with `is_backlog`
  /// after their assignment.
  void add_outcomes(size_t event_count, Duration latency, bool is_backlog, const Load& load,
                    Time now);

 private:
  // A time in which events keep joining the backlog, or pressure lasts.
  struct Shortage {
    Time end_time;
    Duration working_time{};     // In which blocks were assigned. A stall adds nothing.
    uint64_t initial_count = 0;  // The undecided events when the work began.
    uint64_t peak_count = 0;
    Time severe_time;  // When the farm last had pressure, or no fresh event.
    bool has_backlog = false;
    bool is_overload = false;
  };

  bool is_stalled(Time now) const;
  void record_shortage(bool is_severe, Time now);
  void record_latency(Duration latency, Time now);

  Duration latency_limit_;
  Pressure pressure_;
  Time assignment_time_;
  Time outcome_time_;
  Time stall_end_time_;
  Shortage shortage_;
  bool is_incomplete_ = false;
  // The fresh events that were assigned since the last block of the backlog, beyond their share.
  int64_t fresh_lead_ = 0;
  double window_ = 0;  // The events of the backlog that filters may hold.
  // The first late outcome since the last one that met the limit.
  std::optional<Time> late_time_;
  bool is_every_block_late_ = false;
  MovingAverage usual_slow_share_;
};

}  // namespace talvik
