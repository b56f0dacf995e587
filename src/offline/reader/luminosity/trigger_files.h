// The files of a run's trigger record: the trigger's own, and the storage nodes' copies.
#pragma once

#include "offline/reader/luminosity/trigger_index.h"

namespace talvik {

/// The methods throw std::runtime_error if the trigger's files cannot be read, and no copy replaces
/// them. They skip a storage node whose copies cannot be read.
class TriggerFiles {
 public:
  /// It asks the storage nodes, then the trigger, and last the storage nodes in `silent_nodes`; see
  /// Ledger::get_node_errors. So a hung node delays only the files that no earlier node has.
  TriggerFiles(const Dataset& dataset, TriggerIndex index,
               const std::map<uint16_t, std::string>& silent_nodes = {});

  const TriggerIndex& get_index() const { return index_; }
  /// Returns the highest luminosity block that may have a valid file, plus 1. It asks the nodes
  /// only for a run without checksums.
  uint32_t count_blocks() const;
  /// Returns the first original file, or else the best one.
  TriggerFile read_file(uint32_t block) const;

 private:
  std::vector<std::pair<NodeId, NodeFilesPointer>> nodes_;
  TriggerIndex index_;
};

}  // namespace talvik
