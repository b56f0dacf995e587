#pragma once

#include <map>
#include <set>

#include "ledger/menu.h"

namespace talvik {

/// Decides whether the [selection] table was edited since the ledger recorded its baselines.
///
/// Hosts may differ for good, as by the directory of a relative `plugin`. So a difference between
/// two nodes is never an edit; only a difference between a node and its own baseline is.
/// The list of baselines also keeps the hashes of earlier lists, which identify a stale manager.
class EditDetector {
 public:
  /// `filters` has the connected ones of `filter_count`.
  EditDetector(std::span<const NodeSettings> baselines, NodeSettings manager,
               std::vector<NodeSettings> filters, size_t filter_count);

  /// True if most filters have changed, and the manager has that edit too. `is_manager_newer` says
  /// that the caller knows the latter.
  bool is_edited(bool is_manager_newer) const;
  /// True if most connected filters differ from baselines of their own. A stale one has none.
  bool has_changed_baselines() const;
  /// Returns the baselines for a `configure` command. Absent nodes keep theirs.
  std::vector<NodeSettings> update_baselines() const;
  /// Returns the baselines for an adopted edit. A node that lacks the edit, or may, has none, so
  /// that its restart is not a second edit.
  std::vector<NodeSettings> replace_baselines() const;
  /// Adds each node without a baseline whose hash another node's baseline has.
  std::vector<NodeSettings> extend_baselines() const;
  bool can_extend_baselines() const;

 private:
  // Pairs of age and hash. The previous baselines have the age 1.
  using ReplacedHashes = std::set<std::pair<uint16_t, uint64_t>>;

  bool is_known_hash(uint64_t hash) const;
  // A node without a baseline is compared with all of them.
  bool has_changed(const NodeSettings& settings) const;
  std::vector<NodeSettings> list_connected_nodes() const;
  bool is_manager_stale(std::span<const NodeSettings> changed_filters) const;
  // Returns the ledger's form of the new baselines `hashes`; see MenuGeneration.
  std::vector<NodeSettings> list_settings(const std::map<NodeId, uint64_t>& hashes) const;

  std::map<NodeId, uint64_t> baselines_;
  ReplacedHashes replaced_hashes_;
  NodeSettings manager_;
  std::vector<NodeSettings> filters_;
};

}  // namespace talvik
