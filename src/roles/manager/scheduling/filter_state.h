#pragma once

#include <bitset>

#include "roles/manager/peer_state.h"
#include "roles/manager/scheduling/cost_model.h"

namespace talvik {

/// Why a filter gets no work. It finishes what it holds.
enum class Exclusion : uint8_t { kDraining, kMenuMismatch, kFailing, kRetired, kRestarting };

/// The share of a filter's memory that one block may take.
inline constexpr double kMaxBlockMemoryShare = 0.3;

/// What a filter's attempts use of its credits.
struct FilterLoad {
  int64_t block_count = 0;
  int64_t unbuilt_block_count = 0;
  int64_t unbuilt_event_count = 0;
  int64_t unbuilt_byte_count = 0;
  int64_t unselected_event_count = 0;
  int64_t storing_event_count = 0;
  int64_t byte_count = 0;
  int64_t stalled_event_count = 0;  ///< The unselected events of stalled attempts.

  int64_t count_events() const { return unselected_event_count + storing_event_count; }
};

/// What the active manager knows of one filter.
struct FilterState : PeerState<FilterStatus> {
  FilterLoad load;
  std::optional<BuildCosts> costs;  ///< From its first build on.
  /// By how much its last few builds outlasted those that other filters made at the time.
  MovingAverage build_excess_seconds{4};
  Time contact_time;           ///< Of its last report, or of the end of its idle time.
  Duration report_interval{};  ///< The longest that it may be using.
  Duration sent_report_interval{};
  Time report_send_time;
  Time poll_time = kNever;  ///< Of the first ManagerStatus that was sent since `status_time`.
  bool is_silent = false;   ///< Until its next status or report.
  std::bitset<8> exclusions;

  /// These two hide those of PeerState. A filter reports when it is asked, so a wait for the next
  /// ManagerStatus beyond the usual one does not count.
  bool has_reported_within(Duration interval, Time now) const {
    return PeerState::has_reported_within(interval, exclude_poll_wait(now));
  }
  NodeReport<FilterStatus> get_report(Time now) const {
    return PeerState::get_report(exclude_poll_wait(now));
  }
  Time exclude_poll_wait(Time now) const {
    if (!connected || !status_time) return now;
    return now - std::max(std::min(poll_time, now) - *status_time - kIdleStatusTimeout, 0ns);
  }

  bool is_excluded(Exclusion reason) const { return exclusions[static_cast<size_t>(reason)]; }
  bool is_responsive() const { return connected && !is_silent; }
  uint32_t count_usable_slots() const {
    return connected && exclusions.none() ? status.slot_count : 0;
  }
};

}  // namespace talvik
