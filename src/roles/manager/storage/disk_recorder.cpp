#include "roles/manager/storage/disk_recorder.h"

#include "base/disk_id.h"

namespace talvik {
namespace {

/// True if the directory of `report` has what `node` last did under an earlier release, which may
/// also have left older files in a mount point.
bool has_latest_files(const LedgerState& ledger, NodeId node, const DiskReport& report) {
  if (node.role == Role::kTrigger)
    return report.last_run >= ledger.run || ledger.run <= ledger.last_retired_run;
  const uint64_t incarnation = ledger.get_storage(node.index).incarnation;
  return incarnation == 0 || incarnation == report.archived_incarnation;
}

}  // namespace

std::optional<DiskResult> DiskRecorder::handle_report(NodeId node, const DiskReport& report) {
  handle_disconnect(node);
  if (report.ledger_id != 0 && report.ledger_id != ledger_.ledger_id)
    return DiskResult{"its disk holds another ledger than the manager's"};
  if (std::string refusal = find_refusal(node, report); !refusal.empty())
    return DiskResult{refusals_[node] = std::move(refusal)};
  if (report.disk_id == ledger_.get_disk_id(node)) return DiskResult{};
  pending_disk_ids_[node] = report.disk_id;
  return std::nullopt;
}

std::string DiskRecorder::find_refusal(NodeId node, const DiskReport& report) const {
  if (report.disk_id == 0) return describe_unformatted_disk(report.format_command);
  const uint64_t recorded_id = ledger_.get_disk_id(node);
  const bool is_accepted = report.is_adopted && !have_same_origin(report.disk_id, recorded_id)
                               ? recorded_id == 0 && has_latest_files(ledger_, node, report)
                               : !ledger_.is_replaced_disk({node, report.disk_id});
  return is_accepted ? "" : describe_replaced_disk(report.format_command);
}

void DiskRecorder::handle_disconnect(NodeId node) {
  pending_disk_ids_.erase(node);
  refusals_.erase(node);
}

void DiskRecorder::collect_records(std::vector<LedgerRecord>& records) {
  for (const auto& [node, disk_id] : pending_disk_ids_) {
    // A report may have been repeated during the commit of its record.
    if (disk_id != ledger_.get_disk_id(node)) records.emplace_back(NodeDisk{node, disk_id});
  }
  pending_disk_ids_.clear();
}

std::vector<RefusedPeer> DiskRecorder::list_refusals() const {
  std::vector<RefusedPeer> refusals;
  refusals.reserve(refusals_.size());
  for (const auto& [node, reason] : refusals_) refusals.push_back({node, reason});
  return refusals;
}

}  // namespace talvik
