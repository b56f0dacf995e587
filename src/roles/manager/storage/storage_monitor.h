#pragma once

#include "roles/common/failure_domains.h"
#include "roles/manager/leadership/ledger_tail.h"
#include "roles/manager/manager_settings.h"
#include "roles/manager/peer_state.h"
#include "roles/manager/storage/storage_budget.h"
#include "wire/storage_messages.h"
#include "wire/trigger_control.h"

namespace talvik {

/// Tracks the storage nodes, streams the ledger to them, and commits their membership changes.
class StorageMonitor {
 public:
  StorageMonitor(const ManagerSettings& settings, Transport& transport, const LedgerTail& tail,
                 Time now);

  /// Returns false if `status` is malformed.
  bool handle_status(uint16_t node, const StorageStatus& status, Time now);
  void handle_request(uint16_t node, RelocationRequest request);
  void handle_disconnect(uint16_t node);
  void restart_timeouts(Time now);
  /// Call it after ManagerSettings::members has changed.
  void update_members(Time now);
  /// A drained node is not writable.
  void set_drained(uint16_t node, bool is_drained) {
    if (node < nodes_.size()) nodes_[node].is_drained = is_drained;
  }
  const FailureDomains& get_domains() const { return domains_; }

  void stream_entries();
  void collect_records(std::vector<LedgerRecord>& records, Time now);

  std::vector<uint16_t> get_writable_nodes(Time now) const;
  /// Call it periodically.
  void update_absence(Time now);
  /// True if failures have left no two failure domains for a while. A full node is not absent.
  bool is_absent() const { return is_absent_; }
  /// Limits the assignments to the events that the free space can take. Nothing beyond an undecided
  /// event can be pruned, so later events that filled the disks would block it forever. While
  /// storage is absent, no event takes space.
  EventNumber get_storable_below(uint64_t mean_event_bytes, Time now) const;
  /// get_trigger_limit leaves room for so many bytes of raw fragments.
  void set_unsaved_raw_bytes(uint64_t size_bytes) { unsaved_raw_bytes_ = size_bytes; }
  /// Limits the triggers to those that fit even if all are kept, as they are once a readout fails.
  /// A luminosity block can be pruned only after all its events are stored.
  std::optional<StorageLimit> get_trigger_limit(uint64_t mean_event_bytes,
                                                Duration oldest_event_age, Time now) const;
  /// Returns the free bytes that each node's repairs must leave for the undecided events below
  /// `fired_end`, or nothing if no event needs space.
  std::vector<uint64_t> list_repair_reserves(uint64_t mean_event_bytes, EventNumber fired_end,
                                             Time now) const;
  /// A node that has no space for a further trigger is not writable in it.
  StorageReport create_report(uint16_t node, uint64_t mean_event_bytes, Time now) const;
  /// Returns the connected node with the least free space.
  uint16_t find_fullest_node() const;
  /// True if at least half of the nodes have recently held more than they write between two syncs,
  /// or had a full link.
  bool is_congested(Time now) const;
  /// The entries below this one are archived in two failure domains, and no connected node is about
  /// to ask for them.
  uint64_t get_trim_sequence() const;
  /// See ClusterStatus::settled.
  bool is_settled(Time now) const;
  const PeerState<StorageStatus>& get_peer(uint16_t node) const { return nodes_[node]; }

 private:
  struct StorageNode : PeerState<StorageStatus> {
    Time timeout_start;
    Time congestion_end;
    uint64_t sent_sequence = 0;
    /// The events of `counted_run` that were decided when `status` arrived.
    uint64_t decided_count = 0;
    RunNumber counted_run = 0;
    std::optional<RelocationRequest> request;
    bool is_retired = false;  ///< Listed in `cluster.retired`, and no longer deferred.
    bool is_drained = false;
    Time disk_fault_start = kNever;  ///< Of the reports that count toward `storage_timeout`.
    Time disk_fault_end;             ///< The latest report of a disk that does not work.
    /// For how long its disk must work before it is marked up. Doubles with each disk failure.
    Duration return_delay{};
  };

  bool is_listed_as_retired(uint16_t node) const {
    return settings_.members.is_retired({Role::kStorage, node});
  }
  void update_retirements(Time now);
  /// True if no batch would depend on `node` alone once it is marked down.
  bool may_retire(uint16_t node, Time now) const;
  /// True if `node` needs a StorageRetirement.
  bool may_end_retirement(uint16_t node, Time now) const;
  void update_disk_fault(uint16_t node, Time now);
  bool has_working_disk(uint16_t node, Time now) const;
  /// True if the disk of `node` has failed or hung for `storage_timeout`.
  bool has_failed_disk(uint16_t node) const;
  /// Returns the StorageChange that `node` needs, if any.
  std::optional<StorageChange> create_change(uint16_t node, Time now);
  /// Returns the bytes of which the writable nodes can store a copy in two failure domains.
  uint64_t get_storable_bytes(Time now) const;
  StorageBudget create_budget(uint64_t mean_event_bytes) const;
  bool is_committed_incarnation(uint16_t node) const;
  bool is_valid_request(const RelocationRequest& request) const;

  const ManagerSettings& settings_;
  Transport& transport_;
  const LedgerTail& tail_;
  const LedgerState& ledger_;
  FailureDomains domains_;
  std::vector<StorageNode> nodes_;
  Time absence_start_ = kNever;
  bool is_absent_ = false;
  uint64_t unsaved_raw_bytes_ = 0;
};

}  // namespace talvik
