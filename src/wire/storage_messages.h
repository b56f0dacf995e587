// The messages of a storage node, except those in roles/storage/peer_messages.h.
#pragma once

#include "ledger/records.h"
#include "wire/message_types.h"

namespace talvik {

/// Filter to storage. The payload is an event batch. A repeated write is stored once.
struct BatchWrite {
  static constexpr MessageType kType = MessageType::kBatchWrite;
  BatchKey key;
  TALVIK_FIELDS(key)
};

/// Storage to filter, one for each BatchWrite. With `synced`, the node keeps the batch until the
/// ledger decides any event of its block, and for good if the outcome names this batch and node.
struct BatchWriteResult {
  static constexpr MessageType kType = MessageType::kBatchWriteResult;
  BatchKey key;
  bool synced = false;
  uint64_t incarnation = 0;
  TALVIK_FIELDS(key, synced, incarnation)
};

/// Storage to the active manager, in answer to each ManagerStatus (about every 50 ms).
struct StorageStatus {
  static constexpr MessageType kType = MessageType::kStorageStatus;
  uint64_t incarnation = 0;  ///< Random at each start.
  /// The manager streams the entries after this one, once per connection and epoch, from its
  /// oldest retained entry at the earliest. The node fills any gap from other storage nodes.
  uint64_t received_sequence = 0;
  LedgerPosition archived;  ///< Synced without gaps. The log is trimmed behind two nodes.
  bool writable = false;    ///< False while its disk is full or failing.
  /// Every batch that the entries up to this one place on the node is published, and no other.
  uint64_t published_sequence = 0;
  uint64_t missing_batch_count = 0;      ///< Placed on the node, and not yet restored.
  uint64_t single_copy_batch_count = 0;  ///< Held here while the other holder is down.
  uint64_t free_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t unsynced_bytes = 0;
  NodeCounters counters;
  TALVIK_FIELDS(incarnation, received_sequence, archived, writable, published_sequence,
                missing_batch_count, single_copy_batch_count, free_bytes, stored_bytes,
                unsynced_bytes, counters)
};

/// Manager to storage: consecutive committed entries, encoded.
struct LedgerEntries {
  static constexpr MessageType kType = MessageType::kLedgerEntries;
  uint64_t first_sequence = 0;
  std::vector<Bytes> entries;
  TALVIK_FIELDS(first_sequence, entries)
};

/// Storage (`relocation.kept_node`) to manager, after `new_node` has synced the batches. The
/// manager commits it only if `old_node` is down, the other two nodes are up, `new_incarnation` is
/// current, and no StorageChange and no Relocation by this sender follows `basis_sequence`.
/// There is no answer: the sender watches the ledger, and may repeat the request.
struct RelocationRequest {
  static constexpr MessageType kType = MessageType::kRelocationRequest;
  uint64_t basis_sequence = 0;
  uint64_t new_incarnation = 0;
  Relocation relocation;
  TALVIK_FIELDS(basis_sequence, new_incarnation, relocation)
};

}  // namespace talvik
