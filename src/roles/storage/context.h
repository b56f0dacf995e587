// What the parts of a storage node share.
#pragma once

#include <set>

#include "base/disk.h"
#include "config/tables/storage_config.h"
#include "ledger/ledger_file.h"
#include "roles/common/failure_domains.h"
#include "roles/common/manager_follower.h"

namespace talvik::storage {

/// The wait before a failed disk job or an unanswerable request is repeated.
inline constexpr Duration kRetryInterval = 200ms;
/// A file counts as unreadable once this many attempts in a row have failed.
inline constexpr uint32_t kMaxReadAttempts = 25;
/// A rate limit lets work catch up by this time, because a timer is coarser than a small batch.
inline constexpr Duration kRateLimitBurst = 2ms;

/// Returns the time that `size_bytes` take at `bytes_per_second`. A rate of 0 means no limit.
inline Duration get_transfer_time(uint64_t size_bytes, double bytes_per_second) {
  return bytes_per_second > 0 ? from_seconds(static_cast<double>(size_bytes) / bytes_per_second)
                              : Duration{};
}

/// Returns the time after which an unfinished transfer of `size_bytes` counts as stalled.
inline Duration get_transfer_timeout(uint64_t size_bytes) {
  constexpr double kMinBytesPerSecond = 5e6;
  return 2s + get_transfer_time(size_bytes, kMinBytesPerSecond);
}

inline NodeId get_storage_id(uint16_t index) { return {Role::kStorage, index}; }

/// Returns the sequence number of the latest entry that invalidated all earlier RelocationRequest
/// messages of `kept_node`.
inline uint64_t get_relocation_term(const LedgerSummary& ledger, uint16_t kept_node) {
  const StorageNodeSummary kept = ledger.get_storage_node(kept_node);
  uint64_t term = std::max(ledger.storage_change_sequence, kept.relocation_sequence);
  // Two retired holders of a batch may each try to replace the other.
  for (const StorageNodeSummary& node : ledger.storage_nodes) {
    if (kept.down && node.down) term = std::max(term, node.relocation_sequence);
  }
  return term;
}

struct Context {
  StorageConfig config;
  uint16_t index = 0;
  uint64_t incarnation = 0;
  Transport& transport;
  ManagerFollower follower;
  FailureDomains domains;
  std::set<uint16_t> peers;  ///< The connected storage nodes.
  LedgerSummary ledger;      ///< Of the synced archive. Only LedgerArchive changes it.
  /// Of the entries received so far, from a failed append until `ledger` has caught up.
  std::optional<LedgerSummary> unarchived_ledger;
  /// The ends of luminosity blocks that LedgerArchive has received, until the node passes them on.
  std::vector<TriggerProgress> closed_blocks;

  /// The summary that says what is pruned, and what to repair. A full disk can archive the record
  /// of a prune only after the deletion, and a read-only one archives nothing.
  const LedgerSummary& get_pruning_ledger() const {
    return unarchived_ledger ? *unarchived_ledger : ledger;
  }

  /// True once the archive holds this process's StorageChange. No later entry can cite an
  /// acknowledgement of an earlier process, so the archive then explains every file on the disk.
  bool is_registered() const { return ledger.get_storage_node(index).incarnation == incarnation; }
  bool is_down(uint16_t node) const { return get_pruning_ledger().get_storage_node(node).down; }
  /// The relocation term of this node.
  uint64_t get_own_term() const { return get_relocation_term(get_pruning_ledger(), index); }
  /// True if this node is to replace the copies that it has in common with `node`.
  bool must_replace(uint16_t node) const {
    return domains.must_replace(index, node, is_down(node));
  }
};

/// Runs `job` on `queue`, then `completion(std::optional<Result>& result, Time now)` on the state
/// machine's thread. `result` is what `job` returned, or `std::nullopt` after a disk error.
template <class Job, class Completion>
void submit_job(DiskQueue& queue, Job job, Completion completion) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Job, FileSystem&>>>();
  queue.submit([job = std::move(job), result](FileSystem& disk) { *result = job(disk); },
               [completion = std::move(completion), result](std::error_code error, Time now) {
                 if (error) result->reset();
                 completion(*result, now);
               });
}

}  // namespace talvik::storage
