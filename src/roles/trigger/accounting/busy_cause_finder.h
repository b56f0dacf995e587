#pragma once

#include "roles/common/manager_follower.h"
#include "roles/trigger/broadcaster.h"

namespace talvik {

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
    Duration hardware_silence{};  ///< Since the hardware gave a reading; 0 for the generator.
    Duration sync_time{};         ///< For which the record has waited for the disk.
  };

  /// Call it when this process begins to drive the run. `is_late` means that the run has waited for
  /// it.
  void begin_run(bool is_late, Time now);
  void handle_credit(Time now) { credit_time_ = now; }
  /// Notes a ManagerWait of the manager that the trigger follows.
  void handle_wait(BusyCause cause, Time now) { manager_wait_ = {now, cause}; }
  /// Call it on each poll of the device.
  BusyCause find_cause(const Evidence& evidence, Time now);

 private:
  std::optional<BusyCause> find_outage(const Evidence& evidence, Time now) const;
  BusyCause explain_manager_silence(const ManagerFollower& manager, Time now) const;

  Time call_time_;
  Time stall_end_time_ = Time::min();  // Of this process.
  std::optional<std::pair<Time, BusyCause>> manager_wait_;
  Time credit_time_;
  BusyCause outage_cause_;
  Time outage_end_time_;
  bool awaits_readouts_ = false;  // Since the outage, some readout has granted no credit.
};

}  // namespace talvik
