#pragma once

#include <set>

#include "offline/audit/data_source.h"

namespace talvik {

/// The result of an audit. Errors fail it; warnings do not.
struct Findings {
  ErrorList errors;
  ErrorList warnings;
  uint64_t verified_bytes = 0;         ///< Of both copies.
  uint64_t verified_event_count = 0;   ///< Kept events with two good copies.
  uint64_t recomputed_kept_count = 0;  ///< Verdicts of kept events.
  uint64_t recomputed_rejected_count = 0;
};

/// The ledger archives of all storage nodes.
class ArchiveAudit {
 public:
  /// Scans the archives in parallel. Throws std::runtime_error if no node is reachable.
  explicit ArchiveAudit(const DataSource& source);

  /// Of the longest archive.
  const LedgerIndex& get_index() const { return manifests_.at(reference_node_).index; }
  uint16_t get_reference_node() const { return reference_node_; }
  bool is_reachable(uint16_t node) const { return !unreachable_nodes_.contains(node); }

  /// Checks that every archive is intact and a prefix of the longest, that two of them reach
  /// `required_sequence`, and that no node holds a run that the ledger lacks.
  void check_archives(uint64_t required_sequence, Findings& findings) const;

 private:
  /// Tells a torn last file, which is a prefix of the longest archive's, from a damaged one.
  bool has_intact_tail(uint16_t node) const;
  void check_runs(NodeId node, const NodeFiles& files, ErrorList& errors) const;

  const DataSource& source_;
  std::map<uint16_t, ArchiveManifest> manifests_;
  std::set<uint16_t> unreachable_nodes_;
  uint16_t reference_node_ = 0;
};

}  // namespace talvik
