#pragma once

#include "roles/common/manager_follower.h"
#include "roles/common/run_pauses.h"
#include "roles/trigger/broadcaster.h"

namespace talvik {

/// A working node reconnects, and a readout grants new credit, within this time after a stall, a
/// restart or a resync.
inline constexpr Duration kCreditTimeout = 2s;

/// Decides what the trigger charges its dead time to during one run. A full buffer is usually a
/// symptom, so the manager's diagnosis counts unless the trigger has evidence of its own. It names
/// a node only on evidence that it has gathered while its own process ran.
class BusyCauseFinder {
 public:
  struct Evidence {
    const ManagerFollower& manager;
    Broadcaster::Limit credit;
    std::optional<Broadcaster::Hold> hold;
    Duration tick;  ///< The longest interval between two calls that is not a delay.
    bool is_resyncing = false;
    Duration hardware_silence{};   ///< Since the hardware gave a reading; 0 for the generator.
    Duration sync_time{};          ///< For which the record has waited for the disk.
    bool is_link_suspect = false;  ///< See Broadcaster.
  };

  /// Call it when this process begins to drive the run. `is_late` means that the run has waited for
  /// it. `outage` must be of a status that has arrived at `now`.
  void begin_run(bool is_late, const TriggerOutage& outage, Time now);
  /// Returns the parts of that wait for which no node has evidence of a cause. The run clock shows
  /// `run_time` at `now`.
  std::vector<TimeInterval> find_unobserved_intervals(Duration run_time, Time now) const;
  void handle_credit(Time now) { credit_time_ = now; }
  /// Notes a ManagerWait of the manager that the trigger follows.
  void handle_wait(BusyCause cause, Time now) { manager_wait_ = {now, cause}; }
  /// Call it on each poll of the device.
  BusyCause find_cause(const Evidence& evidence, Time now);

 private:
  void handle_stall(Time now);
  std::optional<BusyCause> find_outage(const Evidence& evidence, Time now) const;
  BusyCause explain_manager_silence(const Evidence& evidence, Time now) const;

  std::optional<Time> late_begin_time_;
  TriggerOutage observed_outage_;  // At `late_begin_time_`.
  Time call_time_;
  Time stall_end_time_ = Time::min();  // Of this process.
  std::optional<std::pair<Time, BusyCause>> manager_wait_;
  Time credit_time_;
  BusyCause outage_cause_;
  Time outage_end_time_;
  bool awaits_readouts_ = false;  // Since the outage, some readout has granted no credit.
};

}  // namespace talvik
