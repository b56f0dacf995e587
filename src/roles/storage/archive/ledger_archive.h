#pragma once

#include <deque>
#include <map>

#include "roles/storage/context.h"
#include "roles/storage/peer_messages.h"
#include "wire/storage_messages.h"

namespace talvik::storage {

/// Appends the ledger to the node's disk, and keeps Context::ledger at the synced position. It
/// fetches from peers what the manager no longer streams, and the files that are damaged here.
class LedgerArchive {
 public:
  /// Called for each entry once it is synced and Context::ledger includes it. While appends fail,
  /// it is also called earlier, once Context::unarchived_ledger includes the entry.
  using EntryHandler = std::function<void(const LedgerEntry&)>;
  /// Called when Context::ledger has passed over entries of the files below `file_end`.
  using SkipHandler = std::function<void(uint64_t file_end)>;

  LedgerArchive(Context& context, DiskQueue& queue, EntryHandler handle_entry,
                SkipHandler handle_skip);

  bool is_loaded() const { return loaded_; }
  /// False while appends fail, or if `is_foreign`.
  bool is_healthy() const { return loaded_ && !failing_ && !is_foreign(); }
  /// True if the manager's ledger is known not to be a continuation of this one.
  bool is_foreign() const { return diverged_ || has_other_identity_; }
  /// True if it is known to be one. Until then, Context::ledger proves nothing about a new batch.
  bool is_verified() const { return is_continued_ && !is_foreign(); }
  /// Returns the latest commit that this node has seen of its own ledger.
  Witness create_witness() const;
  uint64_t get_received_sequence() const { return received_.sequence; }

  /// True if the file belongs to an earlier run, and is intact on no node that is up.
  bool is_lost(uint64_t file_index) const {
    return lost_files_.contains(file_index) &&
           file_index < context_.ledger.retention.get_first_file(context_.ledger.run);
  }
  /// Includes the files of the latest run.
  size_t get_lost_file_count() const { return lost_files_.size(); }

  /// Requires is_loaded. Returns false if `status` is of a ledger with another identity.
  [[nodiscard]] bool check_status(const ManagerStatus& status);
  void add_entries(LedgerEntries& message);
  /// Replaces file `file_index`, which is missing or damaged on this node.
  void repair_file(uint64_t file_index);
  /// Records that file `file_index` is intact on this node.
  void confirm_file(uint64_t file_index);
  void serve_file(NodeId peer, uint64_t file_index);
  void handle_file(NodeId peer, const LedgerFileResponse& response, Bytes contents, Time now);
  /// Extends the timeout of the outstanding request: `size_bytes` from `peer` begin to arrive.
  void handle_payload_start(NodeId peer, uint64_t size_bytes, Time now);
  void handle_disconnect(NodeId peer);
  Time advance(Time now);

 private:
  struct ReceivedEntry {
    Bytes encoded;
    LedgerEntry entry;
  };

  LedgerId get_ledger_id() const { return context_.get_pruning_ledger().ledger_id; }
  void mark_diverged(uint64_t sequence);
  void load_last_file();
  bool needs_quarantined_files() const;
  void restore_quarantined_files();
  void accept_buffered_entries();
  void add_unarchived_entry(const LedgerEntry& entry, ByteView encoded);
  void rewind_stream();
  /// Returns the summary after the first restoration among the next `entry_count` unsynced entries.
  std::optional<LedgerSummary> find_restoration(size_t entry_count) const;
  void write_entries(Time now);
  void apply_entries(size_t entry_count);
  /// Continues the archive from `summary`, after entries that no node has any more.
  void skip_entries(const LedgerSummary& summary);
  void record_failed_repair(uint64_t file_index, uint16_t peer);
  void install_file(uint64_t file_index, Bytes contents);
  Time request_file(Time now);

  Context& context_;
  DiskQueue& queue_;
  EntryHandler handle_entry_;
  SkipHandler handle_skip_;

  uint32_t load_count_ = 0;
  bool loaded_ = false;
  bool job_running_ = false;
  bool failing_ = false;
  bool diverged_ = false;
  bool has_other_identity_ = false;
  bool is_continued_ = false;  // `received_` is a position of the manager's ledger.
  Time next_job_time_;
  Time quarantine_time_ = kNever;  // When the unreadable files in quarantine are tried again.

  /// The synced contents of the last file. After a start or a failed sync, the page cache may hold
  /// bytes that are not on the disk, so the file is written anew from this copy.
  Bytes file_;
  uint64_t file_index_ = 0;
  bool rewrite_needed_ = false;

  LedgerPosition received_;
  std::deque<ReceivedEntry> unsynced_;  // Up to `received_`, unless appends fail.
  std::map<uint64_t, Bytes> buffered_;  // By sequence number; not yet verified.
  uint64_t buffered_bytes_ = 0;
  bool stream_truncated_ = false;  // Entries from the manager exceeded the buffer.

  std::map<uint64_t, std::set<uint16_t>> damaged_files_;  // With the peers that lack each too.
  std::set<uint64_t> lost_files_;
  uint64_t resume_file_index_ = 0;
  std::optional<uint16_t> requested_peer_;
  uint16_t preferred_peer_ = 0;
  Time request_time_;  // The timeout of the outstanding request, or the earliest next one.
  uint64_t progress_sequence_ = 0;
  Time progress_time_;
};

}  // namespace talvik::storage
