#pragma once

#include "roles/manager/run_control/run_clock.h"
#include "roles/manager/run_control/trigger_reservations.h"

namespace talvik {

/// A PrescaleChange names its luminosity block before it is written, and a write can take any time.
/// This moves the change to a later block until one write has ended before its block begins.
class PrescaleDeadline {
 public:
  /// The references must outlive it.
  PrescaleDeadline(const LedgerState& ledger, const TriggerStatus& trigger, const RunClock& clock)
      : ledger_(ledger), trigger_(trigger), clock_(clock) {}

  /// Call it periodically, and before `handle_commit`. Returns the luminosity block for a new
  /// PrescaleChange, which is unset while the trigger's status is too old to tell.
  std::optional<uint32_t> update_schedule(Time now);
  /// Call it for each entry of this manager, whose write began at `write_time`.
  void handle_commit(const LedgerEntry& entry, Time write_time, Time now);
  /// True if the last entry's change must move. Its command must not be confirmed meanwhile.
  bool is_missed() const { return next_block_.has_value(); }
  /// Returns the record for the next entry, which must decide no event. Requires is_missed().
  PrescaleDelay create_delay(Time now) const;

 private:
  struct LuminosityBlockSchedule {
    uint32_t next_block = 0;
    Duration next_start{};  // On the run clock.
    Duration block_length{};
  };

  // Returns the first luminosity block that will not have begun `margin` after `now`.
  uint32_t find_block(Duration margin, Time now) const;

  const LedgerState& ledger_;
  const TriggerStatus& trigger_;
  const RunClock& clock_;
  // From the trigger's last usable status. Blocks go on while its node is silent or restarts.
  LuminosityBlockSchedule schedule_;
  Duration margin_{};  // The time that the next write may take.
  std::optional<uint32_t> next_block_;
};

}  // namespace talvik
