// The messages of a storage node, except those in roles/storage/peer_messages.h.
#pragma once

#include "ledger/records.h"
#include "wire/message_types.h"

namespace talvik {

constexpr MessageType get_storage_message_type(uint16_t offset) {
  return static_cast<MessageType>(static_cast<uint16_t>(MessageType::kFirstStoragePeerMessage) +
                                  offset);
}

/// Filter to storage: asks for the credit to send one batch. A filter asks more nodes than it needs
/// copies, and uses those that answer first.
struct WriteCreditRequest {
  static constexpr MessageType kType = get_storage_message_type(6);
  enum Kind : uint8_t {
    kAccepted,
    kHedge,       ///< Replaces a write that is late.
    kIncomplete,  ///< The batch has only events that were stored without selection.
    kKindCount
  };
  uint64_t batch_id = 0;
  uint64_t size_bytes = 0;
  Kind kind = kAccepted;
  /// Makes no new request: the open one goes first, because another node has got the batch.
  bool is_promotion = false;
  TALVIK_FIELDS(batch_id, size_bytes, kind, is_promotion)
};

/// Storage to filter: the node can take the batch now.
struct WriteCredit {
  static constexpr MessageType kType = get_storage_message_type(7);
  uint64_t batch_id = 0;
  TALVIK_FIELDS(batch_id)
};

/// Filter to storage: withdraws a request, or returns its credit unused.
struct WriteCreditReturn {
  static constexpr MessageType kType = get_storage_message_type(8);
  uint64_t batch_id = 0;
  TALVIK_FIELDS(batch_id)
};

/// Returns kIncomplete if the batch of `outcome` has events that were not selected, or kAccepted.
inline WriteCreditRequest::Kind get_batch_kind(const BlockOutcome& outcome) {
  const bool is_selected = std::ranges::all_of(outcome.missing, [](const MissingRange& range) {
    return range.reason == MissingReason::kMasked;
  });
  return is_selected ? WriteCreditRequest::kAccepted : WriteCreditRequest::kIncomplete;
}

/// Storage to each filter whose incomplete events wait for credit. They may wait for minutes at a
/// healthy node, so the interval grows with their wait.
struct WriteQueueHeartbeat {
  static constexpr MessageType kType = MessageType::kWriteQueueHeartbeat;
  static constexpr Duration kMaxInterval = 10s;
  Duration interval{};  ///< Until the next one.
  TALVIK_FIELDS(interval)
};

/// A filter reports a node as blocking if a batch waits for it, and it is silent for this time.
inline constexpr Duration kStorageSilenceTimeout = 1s;

/// Nodes that predict a shorter write count as equally fast, so their disks fill evenly.
inline constexpr Duration kFastWriteTime = 8ms;
inline constexpr Duration kStandingCreditLifetime = 100ms;

/// Lets a filter send accepted events without a WriteCreditRequest, for kStandingCreditLifetime.
struct StandingCredit {
  uint32_t size_bytes = 0;  ///< That may be unacknowledged at the node.
  Duration write_time{};    ///< That the node predicts for a small batch.
  TALVIK_FIELDS(size_bytes, write_time)
};

/// Filter to storage: asks for standing credit, ahead of any batch.
struct CreditPoll {
  static constexpr MessageType kType = get_storage_message_type(20);
  Duration poll_time{};  ///< On the filter's clock.
  TALVIK_FIELDS(poll_time)
};

struct CreditPollResult {
  static constexpr MessageType kType = get_storage_message_type(21);
  Duration poll_time{};
  StandingCredit credit;
  TALVIK_FIELDS(poll_time, credit)
};

/// Filter to storage. The payload is an event batch. A repeated write is stored once.
struct BatchWrite {
  static constexpr MessageType kType = MessageType::kBatchWrite;
  BatchKey key;
  TALVIK_FIELDS(key)
};

/// Storage to filter, one for each BatchWrite. With `synced`, the node keeps the batch until the
/// ledger decides its first event, and for good if the outcome names this batch and node.
struct BatchWriteResult {
  static constexpr MessageType kType = MessageType::kBatchWriteResult;
  BatchKey key;
  bool synced = false;
  uint64_t incarnation = 0;
  StandingCredit credit;
  TALVIK_FIELDS(key, synced, incarnation, credit)
};

/// Stored events of one run that the ledger places on the reporting node and on `other_holder`,
/// and of which no running storage node has a copy.
struct LostEvents {
  RunNumber run = 0;
  uint16_t other_holder = 0;
  uint64_t batch_count = 0;
  uint64_t event_count = 0;
  EventNumber first_event = UINT64_MAX;
  EventNumber last_event = 0;
  uint64_t raw_batch_count = 0;  ///< The part of `batch_count` that has no event.
  TALVIK_FIELDS(run, other_holder, batch_count, event_count, first_event, last_event,
                raw_batch_count)

  void add_events(const LostEvents& other) {
    batch_count += other.batch_count;
    raw_batch_count += other.raw_batch_count;
    event_count += other.event_count;
    first_event = std::min(first_event, other.first_event);
    last_event = std::max(last_event, other.last_event);
  }
};

/// A storage node proves this often that its disk syncs and reads.
inline constexpr Duration kDiskProbeInterval = 1s;

/// A full disk is kWorking.
enum class DiskHealth : uint8_t {
  kWorking,
  kStalled,  ///< An operation has not returned for seconds.
  kFailing,  ///< The latest probe failed.
};

/// The result of a storage node's latest attempt to complete its copy of the trigger record.
struct TriggerCopyCheck {
  /// It has every file that was final at this ledger entry, apart from those that only
  /// `awaited_nodes` may have. 0 if the attempt has failed.
  uint64_t sequence = 0;
  std::vector<uint16_t> awaited_nodes;  ///< They are down, and did not answer for a missing file.
  TALVIK_FIELDS(sequence, awaited_nodes)
};

/// What the copier of the trigger record tells its own storage node.
struct TriggerCopyProgress {
  /// Each run up to this one is stopped, and has every file that the nodes that are up had.
  RunNumber last_copied_run = 0;
  TriggerCopyCheck check;
  /// The open run, if the same holds for each of its blocks with a LuminosityBlock record; else 0.
  RunNumber copied_open_run = 0;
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
  uint64_t missing_batch_count = 0;  ///< Placed on the node, and not yet restored.
  /// Held here while the other holder is down, or in the same failure domain.
  uint64_t single_copy_batch_count = 0;
  uint64_t free_bytes = 0;
  uint64_t capacity_bytes = 0;  ///< Of its file system, which may hold other data too.
  uint64_t stored_bytes = 0;    ///< Published and staged. 0 only if the node has found no file.
  uint64_t unsynced_bytes = 0;
  NodeCounters counters;
  std::vector<LostEvents> lost_events;   ///< A part of the missing batches.
  uint64_t lost_ledger_file_count = 0;   ///< Intact on no node that is up. Includes run summaries.
  uint64_t unavailable_batch_count = 0;  ///< Those of any node whose holders are both down.
  uint64_t mean_event_bytes = 0;  ///< Of the events that filters have recently sent, with products.
  DiskHealth disk_health = DiskHealth::kWorking;
  /// The counts of batches above are complete as of this entry. 0 while the node has yet to
  /// compare some ledger file with its disk, or cannot.
  uint64_t checked_sequence = 0;
  bool lacks_trigger_record = false;  ///< It has yet to copy the file of a closed block.
  TriggerCopyCheck trigger_copy;
  bool is_link_full = false;  ///< Batches wait for credit because of its link.
  TALVIK_FIELDS(incarnation, received_sequence, archived, writable, published_sequence,
                missing_batch_count, single_copy_batch_count, free_bytes, capacity_bytes,
                stored_bytes, unsynced_bytes, counters, lost_events, lost_ledger_file_count,
                unavailable_batch_count, mean_event_bytes, disk_health, checked_sequence,
                lacks_trigger_record, trigger_copy, is_link_full)
};

/// Manager to storage: consecutive committed entries, encoded.
struct LedgerEntries {
  static constexpr MessageType kType = MessageType::kLedgerEntries;
  uint64_t first_sequence = 0;
  std::vector<Bytes> entries;
  TALVIK_FIELDS(first_sequence, entries)
};

/// Storage (`relocation.kept_node`) to manager, after `new_node` has synced the batches. The
/// manager commits it only if FailureDomains::must_replace holds for `old_node`, the other two
/// nodes are up and in different failure domains, `new_incarnation` is current, and no
/// StorageChange and no Relocation by this sender follows `basis_sequence`.
/// The sender need not be up if `old_node` is down, and no such node has a later Relocation.
/// There is no answer: the sender watches the ledger, and may repeat the request.
struct RelocationRequest {
  static constexpr MessageType kType = MessageType::kRelocationRequest;
  uint64_t basis_sequence = 0;
  uint64_t new_incarnation = 0;
  Relocation relocation;
  TALVIK_FIELDS(basis_sequence, new_incarnation, relocation)
};

}  // namespace talvik
