#pragma once

#include <map>
#include <set>

#include "roles/manager/leadership/ledger_tail.h"
#include "wire/manager_messages.h"
#include "wire/node.h"

namespace talvik {

/// The latest Witness of each node, and what they say about the outcome log.
class WatermarkTable {
 public:
  /// The references must outlive the table.
  WatermarkTable(const Membership& members, const LedgerTail& tail)
      : members_(members), tail_(tail) {}

  /// True if the log may contain all that `witness` has seen.
  bool is_consistent(const Witness& witness) const;
  /// Replaces the earlier witness of `node`, and what `mark_foreign` recorded for that one.
  void set_witness(NodeId node, const Witness& witness);
  /// Records that `node` holds another ledger, unless it has sent a later witness than `witness`.
  void mark_foreign(NodeId node, const Witness& witness);
  /// Makes list_awaited_nodes count each node as absent until its next witness.
  void mark_all_outdated() { current_nodes_.clear(); }
  void handle_disconnect(NodeId node);
  const std::set<NodeId>& get_foreign_nodes() const { return foreign_nodes_; }

  /// True if storage nodes of two failure domains hold a ledger with the identity of the log.
  bool is_log_confirmed() const;
  /// Returns why a foreign node forbids any write to the log, or an empty string.
  std::string find_identity_conflict() const;
  /// Returns the storage nodes whose witness a cold start still lacks, or none if it has enough.
  /// Once `is_overdue`, it does not need all.
  std::vector<uint16_t> list_awaited_nodes(bool is_overdue) const;

 private:
  const Membership& members_;
  const LedgerTail& tail_;
  std::map<NodeId, Witness> witnesses_;
  std::set<NodeId> current_nodes_;  // With a witness since mark_all_outdated.
  std::set<NodeId> foreign_nodes_;
};

}  // namespace talvik
