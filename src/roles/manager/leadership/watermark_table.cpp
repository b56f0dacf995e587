#include "roles/manager/leadership/watermark_table.h"

#include "base/log.h"
#include "roles/common/failure_domains.h"

namespace talvik {

// An archive that is older than the LedgerIdentity has ledger_id=0. If it ends below the tail, only
// its node can compare it with the ledger, and reports a difference as `is_diverged`.
bool WatermarkTable::is_consistent(const Witness& witness) const {
  return !witness.is_diverged && tail_.may_contain(witness.position) &&
         (witness.ledger_id == 0 || witness.ledger_id == tail_.get_state().ledger_id);
}

void WatermarkTable::set_witness(NodeId node, const Witness& witness) {
  current_nodes_.insert(node);
  if (std::exchange(witnesses_[node], witness) != witness) foreign_nodes_.erase(node);
}

void WatermarkTable::mark_foreign(NodeId node, const Witness& witness) {
  if (witnesses_.at(node) != witness || !foreign_nodes_.insert(node).second) return;
  spdlog::error("{} holds another ledger: ledger_id={:016x}, but the log has ledger_id={:016x}",
                format_node_id(node), witness.ledger_id, tail_.get_state().ledger_id);
}

// An unconfirmed log stays refused: the node that has left may hold the only true ledger.
void WatermarkTable::handle_disconnect(NodeId node) {
  if (!foreign_nodes_.contains(node) || !is_log_confirmed()) return;
  foreign_nodes_.erase(node);
  witnesses_[node] = {};
}

bool WatermarkTable::is_log_confirmed() const {
  std::vector<uint16_t> nodes;
  for (NodeId node{Role::kStorage}; node.index < members_.storage_domains.size(); ++node.index) {
    const auto witness = witnesses_.find(node);
    if (witness != witnesses_.end() && witness->second.ledger_id != 0 &&
        is_consistent(witness->second)) {
      nodes.push_back(node.index);
    }
  }
  return FailureDomains(members_).spans_domains(nodes);
}

std::string WatermarkTable::find_identity_conflict() const {
  if (foreign_nodes_.empty() || is_log_confirmed()) return {};
  const NodeId node = *foreign_nodes_.begin();
  const Witness& witness = witnesses_.at(node);
  const LedgerState& state = tail_.get_state();
  return fmt::format(
      "it has ledger_id={:016x} and ends at entry {}, but {} has ledger_id={:016x} and has seen "
      "entry {}; storage nodes of two failure domains do not confirm the log",
      state.ledger_id, state.position.sequence, format_node_id(node), witness.ledger_id,
      witness.position.sequence);
}

std::vector<uint16_t> WatermarkTable::list_awaited_nodes(bool is_overdue) const {
  std::vector<uint16_t> absent_nodes;
  std::vector<uint16_t> empty_nodes;
  size_t holder_count = 0;
  // A retired node is never awaited. But while the ledger has it as up, it gets the latest entries.
  size_t absent_retiring_count = 0;
  for (NodeId node{Role::kStorage}; node.index < members_.storage_domains.size(); ++node.index) {
    if (foreign_nodes_.contains(node)) continue;
    if (members_.is_retired(node)) {
      const bool is_retiring = tail_.get_state().get_storage(node.index).up;
      absent_retiring_count += is_retiring && !current_nodes_.contains(node) ? 1 : 0;
    } else if (!current_nodes_.contains(node)) {
      absent_nodes.push_back(node.index);
    } else if (witnesses_.at(node).position.sequence == 0) {
      empty_nodes.push_back(node.index);
    } else {
      ++holder_count;
    }
  }
  // An empty disk shows nothing about the log, except that the cluster may be new.
  const bool is_new_cluster = holder_count == 0 && tail_.get_first_sequence() == 1 &&
                              FailureDomains(members_).spans_domains(empty_nodes);
  const size_t witness_count = is_new_cluster ? empty_nodes.size() : holder_count;
  if (is_overdue && witness_count >= absent_nodes.size() + absent_retiring_count) return {};
  return absent_nodes;
}

}  // namespace talvik
