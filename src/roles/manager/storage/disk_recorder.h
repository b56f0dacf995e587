#pragma once

#include <map>

#include "ledger/ledger_state.h"
#include "wire/disk_messages.h"
#include "wire/node.h"

namespace talvik {

/// Commits the disks of the trigger and of the storage nodes, and refuses any other directory.
class DiskRecorder {
 public:
  /// `ledger` must outlive it.
  explicit DiskRecorder(const LedgerState& ledger) : ledger_(ledger) {}

  /// Returns `std::nullopt` while the disk of `report` awaits its commit.
  std::optional<DiskResult> handle_report(NodeId node, const DiskReport& report);
  void handle_disconnect(NodeId node);
  void collect_records(std::vector<LedgerRecord>& records);
  /// Omits the nodes with another ledger, which their Witness reveals.
  std::vector<RefusedPeer> list_refusals() const;

 private:
  /// Returns why the ledger may not record the disk of `report`, or an empty string.
  std::string find_refusal(NodeId node, const DiskReport& report) const;

  const LedgerState& ledger_;
  std::map<NodeId, uint64_t> pending_disk_ids_;
  std::map<NodeId, std::string> refusals_;
};

}  // namespace talvik
