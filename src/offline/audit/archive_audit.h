#pragma once

#include <set>

#include "ledger/ledger_file.h"
#include "offline/reader/luminosity/trigger_index.h"
#include "offline/scan/data_source.h"

namespace talvik {

/// The result of an audit. Errors fail it; warnings do not.
struct Findings {
  ErrorList errors;
  ErrorList warnings;
  uint64_t verified_bytes = 0;         ///< Of both copies.
  uint64_t verified_event_count = 0;   ///< Kept events with two good copies.
  uint64_t recomputed_kept_count = 0;  ///< Verdicts of kept events.
  uint64_t recomputed_rejected_count = 0;
  uint64_t transferred_event_count = 0;  ///< Summed over the destinations, like the bytes.
  uint64_t transferred_bytes = 0;
  uint64_t raw_fragment_count = 0;  ///< According to the ledger.
};

/// The same ledger files in the archives of all storage nodes.
class ArchiveAudit {
 public:
  /// Scans the archives in parallel. Throws std::runtime_error if no node is reachable. `source`
  /// must outlive it.
  ArchiveAudit(const DataSource& source, LedgerFileRange files);

  LedgerFileRange get_files() const { return files_; }
  /// Of the longest archive.
  const LedgerIndex& get_index() const { return manifests_.at(reference_node_).index; }
  bool is_reachable(uint16_t node) const { return !unreachable_nodes_.contains(node); }

  /// Checks that every archive is intact and a prefix of the longest. Damage on a node that is down
  /// in `ledger` is only a warning.
  void check_archives(const LedgerSummary& ledger, Findings& findings);
  /// After check_archives, checks that two archives hold all of `run`, which is in get_index, and
  /// that its summary files equal it.
  void check_run(const RunIndex& run, Findings& findings) const;

 private:
  /// Returns true if two intact archives reach `sequence` shortly. Running nodes archive a new
  /// entry, such as a prune, at slightly different times.
  bool wait_for_archives(uint64_t sequence) const;
  Bytes read_file(uint16_t node, uint64_t sequence) const;
  /// True if the longest archive passes through `position`.
  bool is_in_reference(LedgerPosition position) const;
  /// Tells a torn last file, which is a prefix of the longest archive's, from a damaged one.
  bool has_intact_tail(uint16_t node) const;

  const DataSource& source_;
  LedgerFileRange files_;
  std::map<uint16_t, ArchiveManifest> manifests_;
  std::set<uint16_t> unreachable_nodes_;
  std::set<uint16_t> skipped_nodes_;  // Their archives diverge, or they have retired and stopped.
  uint16_t reference_node_ = 0;
};

/// Checks that no node holds a run after the last one of `ledger`.
void check_unknown_runs(const DataSource& source, const LedgerSummary& ledger, Findings& findings);

/// Warns of each damaged file of `index.run` on the trigger's disk that a storage node has intact.
/// If the trigger has no intact file and the storage nodes that are up have only one, it also warns
/// of their damaged copies.
void check_trigger_copies(const DataSource& source, const LedgerSummary& ledger,
                          const TriggerIndex& index, Findings& findings);

}  // namespace talvik
