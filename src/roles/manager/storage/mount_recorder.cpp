#include "roles/manager/storage/mount_recorder.h"

namespace talvik {

std::optional<MountResult> MountRecorder::handle_report(NodeId node, const MountReport& report) {
  pending_mounts_.erase(node);
  const std::vector<std::string> committed = get_mount_points(ledger_, node);
  if (committed == report.mount_points) return MountResult{};
  if (const auto missing = report.find_missing_mount_point(committed)) return MountResult{missing};
  pending_mounts_[node] = report.mount_points;
  return std::nullopt;
}

void MountRecorder::collect_records(std::vector<LedgerRecord>& records) {
  for (const auto& [node, mount_points] : pending_mounts_) {
    // A report may have been repeated during the commit of its record.
    if (mount_points != get_mount_points(ledger_, node))
      records.emplace_back(NodeMounts{node, mount_points});
  }
  pending_mounts_.clear();
}

}  // namespace talvik
