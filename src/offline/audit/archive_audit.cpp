#include "offline/audit/archive_audit.h"

#include <algorithm>
#include <future>

#include "offline/reader/ledger.h"

namespace talvik {

ArchiveAudit::ArchiveAudit(const DataSource& source)
    : source_(source), reference_node_(source.scanners.begin()->first) {
  std::map<uint16_t, std::future<ArchiveManifest>> scans;
  for (const auto& [node, scanner] : source.scanners) {
    scans[node] = std::async(std::launch::async, &NodeScanner::scan_archive, scanner);
  }
  for (auto& [node, scan] : scans) {
    ArchiveManifest& manifest = manifests_[node];
    try {
      manifest = scan.get();
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      manifest.errors.add_error("{}", error.what());
      unreachable_nodes_.insert(node);
      if (unreachable_nodes_.size() == scans.size()) throw;
    }
    if (manifest.index.position.sequence > get_index().position.sequence) reference_node_ = node;
  }
}

void ArchiveAudit::check_archives(uint64_t required_sequence, Findings& findings) const {
  const LedgerIndex& index = get_index();
  const Ledger ledger(std::vector{source_.storage_nodes.at(reference_node_)});
  size_t complete_count = 0;
  for (const auto& [node, manifest] : manifests_) {
    const NodeId node_id{Role::kStorage, node};
    const std::string name = format_node_id(node_id);
    ErrorList& errors = index.is_storage_down(node) ? findings.warnings : findings.errors;
    errors.add_errors(name, manifest.errors);
    if (is_reachable(node)) check_runs(node_id, *source_.storage_nodes.at(node), errors);
    // By the hash chain, archives that agree on their last common entry agree on all before it.
    const LedgerPosition end = manifest.index.position;
    if (end.sequence > 0 &&
        compute_crc64(ledger.read_entries(end.sequence).front()) != end.chain_hash) {
      findings.errors.add_error("the ledger archives of {} and storage:{} differ at sequence={}",
                                name, reference_node_, end.sequence);
      continue;
    }
    if (manifest.errors.count == 0 && !has_intact_tail(node)) {
      errors.add_error("{}: the ledger archive is damaged after sequence={}", name, end.sequence);
    }
    if (end.sequence >= required_sequence) {
      ++complete_count;
    } else if (!source_.only_run) {
      findings.warnings.add_error("{}: the ledger archive ends at sequence={}, before {}", name,
                                  end.sequence, required_sequence);
    }
  }
  if (complete_count < 2) {
    findings.errors.add_error("{} ledger archives reach sequence={}; expected at least 2",
                              complete_count, required_sequence);
  }
  if (index.misplaced_record_count > 0) {
    findings.errors.add_error("{} ledger records lie outside their run or reuse a run number",
                              index.misplaced_record_count);
  }
  check_runs(kTriggerId, *source_.trigger, findings.errors);
}

bool ArchiveAudit::has_intact_tail(uint16_t node) const {
  const uint64_t next_sequence = manifests_.at(node).index.position.sequence + 1;
  if (next_sequence > get_index().position.sequence) return true;
  const auto read_file = [&](uint16_t holder) {
    const NodeFiles& files = *source_.storage_nodes.at(holder);
    return files.read_ledger_file(get_ledger_file_index(next_sequence)).value_or(Bytes{});
  };
  const Bytes file = read_file(node);
  const Bytes reference = read_file(reference_node_);
  const auto [file_end, reference_end] = std::ranges::mismatch(file, reference);
  return file_end == file.end() || reference_end == reference.end();
}

void ArchiveAudit::check_runs(NodeId node, const NodeFiles& files, ErrorList& errors) const {
  const LedgerIndex& index = get_index();
  for (const RunNumber run : files.list_runs()) {
    const bool started_after_scan =
        source_.live && (index.runs.empty() || run > index.runs.back().start.run);
    if (index.find_run(run) == nullptr && !started_after_scan) {
      errors.add_error("{} holds run={}, which is not in the ledger", format_node_id(node), run);
    }
  }
}

}  // namespace talvik
