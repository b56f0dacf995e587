#include "offline/audit/archive_audit.h"

#include <algorithm>
#include <future>
#include <thread>

#include "base/system.h"
#include "ledger/run_summary_file.h"
#include "offline/reader/ledger.h"

namespace talvik {

ArchiveAudit::ArchiveAudit(const DataSource& source, LedgerFileRange files)
    : source_(source), files_(files), reference_node_(source.scanners.begin()->first) {
  std::map<uint16_t, std::future<ArchiveManifest>> scans;
  for (const auto& [node, scanner] : source.scanners) {
    scans[node] = std::async(std::launch::async, &NodeScanner::scan_archive, scanner, files);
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

void ArchiveAudit::check_archives(const LedgerSummary& ledger, Findings& findings) {
  for (const auto& [node, manifest] : manifests_) {
    // StorageAudit reports each batch that the ledger still places on such a node.
    if (!is_reachable(node) && ledger.get_storage_node(node).down &&
        source_.retired_nodes.contains({Role::kStorage, node})) {
      skipped_nodes_.insert(node);
      continue;
    }
    const std::string name = format_node_id({Role::kStorage, node});
    ErrorList& errors = ledger.get_storage_node(node).down ? findings.warnings : findings.errors;
    errors.add_errors(name, manifest.errors);
    // By the hash chain, archives that agree on their last common entry agree on all before it.
    const LedgerPosition end = manifest.index.position;
    if (!is_in_reference(end)) {
      findings.errors.add_error("the ledger archives of {} and storage:{} differ at sequence={}",
                                name, reference_node_, end.sequence);
      skipped_nodes_.insert(node);
    } else if (manifest.errors.count == 0 && !has_intact_tail(node)) {
      errors.add_error("{}: the ledger archive is damaged after sequence={}", name, end.sequence);
    }
  }
  if (const uint64_t count = get_index().misplaced_record_count; count > 0) {
    findings.errors.add_error("{} ledger records lie outside their run or reuse a run number",
                              count);
  }
}

void ArchiveAudit::check_run(const RunIndex& run, Findings& findings) const {
  size_t complete_count = 0;
  for (const auto& [node, manifest] : manifests_) {
    if (skipped_nodes_.contains(node)) continue;
    const uint64_t sequence = manifest.index.position.sequence;
    if (sequence >= run.last_sequence) {
      ++complete_count;
    } else if (!source_.only_run) {
      findings.warnings.add_error("storage:{}: the ledger archive ends at sequence={}, before {}",
                                  node, sequence, run.last_sequence);
    }
    if (!is_reachable(node) || &run == &get_index().runs.back()) continue;
    const auto summary = source_.storage_nodes.at(node)->read_run_summary(run.start.run);
    if (summary && !is_summary_of(*summary, run)) {
      findings.errors.add_error("storage:{}: {} differs from the ledger", node,
                                get_run_summary_path(run.start.run));
    }
  }
  if (complete_count < 2 && !(source_.live && wait_for_archives(run.last_sequence))) {
    findings.errors.add_error("{} ledger archives reach sequence={}; expected at least 2",
                              complete_count, run.last_sequence);
  }
}

bool ArchiveAudit::wait_for_archives(uint64_t sequence) const {
  constexpr Duration kArchivingTimeout = 2s;
  constexpr Duration kPollInterval = 50ms;
  Dataset intact;
  for (const auto& [node, manifest] : manifests_) {
    if (manifest.errors.count == 0) intact.storage_nodes[node] = source_.storage_nodes.at(node);
  }
  const Time deadline = get_monotonic_time() + kArchivingTimeout;
  while (Ledger(intact, Ledger::OnConflict::kSkipShorter).count_archives(sequence) < 2) {
    if (get_monotonic_time() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

Bytes ArchiveAudit::read_file(uint16_t node, uint64_t sequence) const {
  const NodeFiles& files = *source_.storage_nodes.at(node);
  return files.read_ledger_file(get_ledger_file_index(sequence)).value_or(Bytes{});
}

bool ArchiveAudit::is_in_reference(LedgerPosition position) const {
  if (position.sequence == 0 || position == get_index().position) return true;
  const Bytes contents = read_file(reference_node_, position.sequence);
  const auto file = parse_ledger_file(contents, get_ledger_file_index(position.sequence));
  const size_t index = (position.sequence - 1) % kLedgerFileEntries;
  return file && index < file->entries.size() &&
         compute_crc64(file->entries[index]) == position.chain_hash;
}

bool ArchiveAudit::has_intact_tail(uint16_t node) const {
  const uint64_t next_sequence =
      std::max(manifests_.at(node).index.position.sequence + 1, get_first_sequence(files_.first));
  if (next_sequence > get_index().position.sequence) return true;
  const Bytes file = read_file(node, next_sequence);
  const Bytes reference = read_file(reference_node_, next_sequence);
  const auto [file_end, reference_end] = std::ranges::mismatch(file, reference);
  return file_end == file.end() || reference_end == reference.end();
}

void check_trigger_copies(const DataSource& source, const LedgerSummary& ledger,
                          const TriggerIndex& index, Findings& findings) {
  for (uint32_t block = 0; block < index.count_blocks(); ++block) {
    const TriggerFile trigger_file = index.try_read_file(*source.trigger, block);
    if (trigger_file.is_whole) continue;
    std::vector<uint16_t> damaged_nodes;
    size_t intact_count = 0;
    for (const auto& [node, node_files] : source.storage_nodes) {
      if (intact_count == 2 || ledger.get_storage_node(node).down) continue;
      const TriggerFile file = index.try_read_file(*node_files, block);
      if (file.is_whole) {
        ++intact_count;
      } else if (file.contents) {
        damaged_nodes.push_back(node);
      }
    }
    if (intact_count == 0) continue;  // The reader of the run reports a lost file.
    if (trigger_file.contents) {
      findings.warnings.add_error(
          "trigger:0: its file of the trigger record {} is damaged; a storage node has an intact "
          "copy",
          get_trigger_record_path(index.run, block));
    }
    if (intact_count > 1) continue;
    for (const uint16_t node : damaged_nodes) {
      findings.warnings.add_error(
          "storage:{}: its copy of the trigger record {} is damaged, and one intact copy is left; "
          "restart that node to replace it",
          node, get_trigger_record_path(index.run, block));
    }
  }
}

void check_unknown_runs(const DataSource& source, const LedgerSummary& ledger, Findings& findings) {
  if (source.live) return;  // A run may have started since `ledger` was read.
  const auto check_node = [&](NodeId node, const NodeFiles& files, ErrorList& errors) {
    for (const RunNumber run : files.list_runs()) {
      if ((run > 0 && run <= ledger.run) ||
          (node != kTriggerId && files.list_segments(run, kAllEvents).empty()))
        continue;
      errors.add_error("{} holds run={}, which is not in the ledger", format_node_id(node), run);
    }
  };
  for (const auto& [node, files] : source.storage_nodes) {
    check_node({Role::kStorage, node}, *files,
               ledger.get_storage_node(node).down ? findings.warnings : findings.errors);
  }
  check_node(kTriggerId, *source.trigger, findings.errors);
}

}  // namespace talvik
