#pragma once

#include "ledger/ledger_file.h"
#include "ledger/ledger_index.h"
#include "offline/reader/error_list.h"
#include "offline/reader/node_files.h"

namespace talvik {

constexpr uint64_t get_first_sequence(uint64_t file_index) {
  return file_index * kLedgerFileEntries + 1;
}

/// A snapshot of the ledger. It reads each file from the most advanced archive in which that file
/// is intact. The readers throw std::runtime_error if there is none. Thread-safe.
class Ledger {
 public:
  enum class OnConflict : uint8_t { kThrow, kSkipShorter };

  /// Skips the archives that are empty or unreachable. Throws std::runtime_error, naming the nodes,
  /// unless the longest one continues all others. `earlier_summary`, of an earlier snapshot without
  /// pending losses, saves decoding the entries that it covers, if the last file still has them.
  explicit Ledger(const Dataset& dataset, OnConflict on_conflict = OnConflict::kThrow,
                  const LedgerSummary* earlier_summary = nullptr);
  /// Likewise, for the archives of the storage nodes from 0 on.
  explicit Ledger(const std::vector<NodeFilesPointer>& archives,
                  const LedgerSummary* earlier_summary = nullptr);

  /// The state after the last entry.
  const LedgerSummary& get_summary() const { return summary_; }
  /// The error that OnConflict::kSkipShorter has suppressed, if any.
  const std::string& get_conflict() const { return conflict_; }
  /// The error of each storage node whose archive was skipped, because its end could not be read.
  const std::map<uint16_t, std::string>& get_node_errors() const { return node_errors_; }
  /// True if this ledger and the one that `other` summarizes may be snapshots of one history.
  bool is_consistent_with(const LedgerSummary& other) const;
  /// Returns the entries from `first_sequence` to the end of its file; at least one.
  std::vector<Bytes> read_entries(uint64_t first_sequence) const;
  /// Returns the bytes of a file, with all its entries in this snapshot.
  Bytes read_whole_file(uint64_t file_index) const;
  /// Returns a sequence number before which no entry decides any of `events` of `run`.
  uint64_t find_first_entry(const RunIndex& run, EventInterval events) const;
  /// Returns the number of archives that hold entry `sequence`, or a later one.
  size_t count_archives(uint64_t sequence) const;
  /// False if `node` was skipped.
  bool has_archive(const NodeFilesPointer& node) const {
    return std::ranges::count(archives_, node) > 0;
  }
  /// True if any archive still answers.
  bool is_reachable() const;
  /// Throws std::runtime_error if the snapshot ends at damage, behind which an archive has further
  /// entries. With OnConflict::kSkipShorter, the caller examines the archives itself.
  void check_end_is_intact() const;
  /// Throws InputError if the ledger has no such run, and like check_end_is_intact unless `run` has
  /// stopped in this snapshot.
  void check_run_exists(RunNumber run) const;
  bool is_retired(RunNumber run) const { return run <= summary_.retention.last_retired_run; }

  /// Returns all that the ledger says about `run`, also about a retired one, except that `moves`
  /// may be incomplete. Throws InputError if there is no such run. See RunIndexReader.
  RunIndex read_run_index(RunNumber run) const;
  /// Returns an intact summary file of `run`, if any; one of version 1 only as a last resort.
  std::optional<RunIndex> read_stored_summary(RunNumber run) const;
  /// Sets `pruned`, `pruned_blocks`, `retired` and `lost_blocks`.
  void set_retention(RunIndex& run) const;
  /// Returns the `start`, `start_sequence`, `state`, first menu, retention and `moves` of `run`,
  /// without reading its outcomes. With `event`, `moves` may lack those of other batches. Throws
  /// InputError if the ledger has no such run, or if it is retired.
  RunIndex read_run_header(RunNumber run, std::optional<EventNumber> event = {}) const;
  /// Returns the trigger process of the last TriggerReservation of `run` that a release without
  /// trigger checksums has written, or 0 if there is none.
  uint64_t find_released_incarnation(RunNumber run) const;
  LedgerSummary read_file_summary(uint64_t file_index) const;

 private:
  struct FileContent {
    LedgerSummary summary;
    std::vector<Bytes> entries;

    LedgerPosition get_end() const;
    bool has_entry(LedgerPosition position) const;
    /// Returns the hash before the first entry, and that after each.
    std::vector<uint64_t> list_chain_hashes() const;
    /// Returns the identity that its summary or its first entry gives, or 0.
    LedgerId find_ledger_id() const;
  };

  /// Raises `*last_sequence`, unless that is null, to each intact entry behind damage.
  static std::optional<FileContent> read_file(const NodeFiles& archive, uint64_t file_index,
                                              uint64_t* last_sequence = nullptr);
  /// Returns the longest valid prefix of the file, which has at least `min_entry_count` entries.
  FileContent read_best_file(uint64_t file_index, size_t min_entry_count) const;
  /// True if `archive` has all entries of this snapshot.
  bool is_continued_by(const NodeFilesPointer& archive) const;
  bool is_in_last_file(LedgerPosition position) const;
  uint64_t count_entries(uint64_t file_index) const;
  uint64_t get_last_file(RunNumber run) const;
  /// Returns the index of the last file of `run` whose summary fails `is_reached`, a predicate that
  /// never changes from true to false along the ledger. It reads no file of another run. If a
  /// lost file may be that one, it returns an earlier one.
  uint64_t find_file(RunNumber run,
                     const std::function<bool(const LedgerSummary&)>& is_reached) const;
  void read_moves(const RelocationSpan& span, bool needs_whole_file, RunIndex& run) const;

  std::vector<NodeFilesPointer> archives_;  ///< The most advanced first.
  std::vector<uint64_t> archive_lengths_;
  std::vector<NodeFilesPointer> absent_archives_;  ///< They did not answer at first.
  LedgerSummary summary_;
  uint64_t sequence_behind_damage_ = 0;  ///< The highest in the last file of any archive.
  std::string conflict_;
  std::map<uint16_t, std::string> node_errors_;
  std::vector<uint64_t> last_file_hashes_;  ///< Up to that of `summary_.position`.
};

/// Reads the entries of a Ledger, which must outlive it, one by one.
class LedgerCursor {
 public:
  LedgerCursor(const Ledger& ledger, uint64_t first_sequence)
      : ledger_(ledger), next_sequence_(first_sequence) {}

  uint64_t get_next_sequence() const { return next_sequence_; }
  /// The view is valid until the next call.
  ByteView read_entry();
  /// If the entry is unreadable, adds that to `errors`, and moves on to the next file, or to the
  /// end of the ledger if no archive answers.
  std::optional<LedgerEntry> read_entry_or_skip(ErrorList& errors);

 private:
  const Ledger& ledger_;
  uint64_t next_sequence_;
  std::vector<Bytes> entries_;
  size_t entry_index_ = 0;
  uint64_t skipped_file_count_ = 0;  ///< Since the last entry.
};

}  // namespace talvik
