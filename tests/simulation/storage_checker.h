// Checks the promises about stored events against the disks themselves.
#pragma once

#include "format/raw_fragments.h"
#include "simulation/event_checker.h"

namespace talvik::simulation {

class StorageChecker {
 public:
  StorageChecker(Simulator& simulator, EventChecker& events, const Workload& workload)
      : simulator_(simulator), events_(events), workload_(workload) {}

  /// Adds the next storage node. `disk` must outlive the checker.
  void add_node(const MemoryFileSystem& disk) { nodes_.push_back({&disk}); }
  /// The disk of `node` was replaced or corrupted, so it may lack what it has acknowledged.
  void observe_damage(uint16_t node, bool is_corruption);

  /// `node` says that it has synced the batch.
  void check_acknowledgement(uint16_t node, const BatchKey& key, uint64_t incarnation);
  void check_record(const LedgerRecord& record);
  /// Checks that `node` has published only committed batches, once, and has dropped none.
  void check_disk(uint16_t node);
  /// Returns the first difference between the disks and the ledger at `position`, if any.
  std::optional<std::string> find_defect(LedgerPosition position);

  /// Returns the records that a transfer may commit: one for each closed luminosity block.
  const std::vector<LuminosityBlockPrune>& get_possible_prunes() const { return possible_prunes_; }
  bool has_corruption() const { return std::ranges::any_of(nodes_, &StorageNode::is_corrupted); }
  /// Returns the number of batches that the ledger places on `node`, and on `other_node` if set.
  size_t count_batches(uint16_t node, std::optional<uint16_t> other_node = {}) const;
  uint64_t get_relocation_count() const { return relocation_count_; }

 private:
  struct Batch {
    BlockOutcome outcome;  // `storage_nodes` follows relocations.
    uint32_t past_holders = 0;
  };
  struct StorageNode {
    const MemoryFileSystem* disk;
    bool is_corrupted = false;
    std::optional<uint64_t> incarnation;  // The committed one, while the node is up.
    std::map<BatchKey, std::set<uint64_t>> acknowledged;  // With the incarnations that did.
    std::set<BatchKey> durable;  // Acknowledged or published since the last damage.
  };

  void check_receipt(const DeletionReceipt& receipt);
  void add_possible_prune(const LuminosityBlock& block);
  bool is_pruned(RunNumber run, EventNumber first_event) const {
    return pruned_ends_.contains(run) &&
           (first_event < pruned_ends_.at(run) ||
            get_raw_batch_block(first_event) < pruned_block_counts_.at(run));
  }
  bool is_placed(const BatchKey& key, uint16_t node) const;
  void check_copy(const BatchKey& key, uint16_t node);
  std::optional<std::string> compare_batch(const BatchView& batch);
  std::optional<std::string> find_segment_defect(uint16_t node);

  Simulator& simulator_;
  EventChecker& events_;
  const Workload& workload_;
  std::vector<StorageNode> nodes_;
  std::map<BatchKey, Batch> batches_;
  std::map<RunNumber, EventNumber> pruned_ends_;
  std::map<RunNumber, uint32_t> pruned_block_counts_;
  uint32_t earlier_block_count_ =
      0;  // Those of its run that were pruned before the last LuminosityBlockPrune.
  std::set<DestinationId> destinations_;
  std::vector<LuminosityBlockPrune> possible_prunes_;
  uint64_t relocation_count_ = 0;
};

}  // namespace talvik::simulation
