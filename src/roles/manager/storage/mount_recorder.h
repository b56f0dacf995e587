#pragma once

#include <map>

#include "ledger/ledger_state.h"
#include "wire/mount_messages.h"

namespace talvik {

/// Keeps the nodes' mounts in the ledger, because an absent mount may leave no trace on its host.
class MountRecorder {
 public:
  /// `ledger` must outlive it.
  explicit MountRecorder(const LedgerState& ledger) : ledger_(ledger) {}

  /// Returns `std::nullopt` while the mounts of `report` await their commit.
  std::optional<MountResult> handle_report(NodeId node, const MountReport& report);
  void collect_records(std::vector<LedgerRecord>& records);

 private:
  const LedgerState& ledger_;
  std::map<NodeId, std::vector<std::string>> pending_mounts_;
};

}  // namespace talvik
