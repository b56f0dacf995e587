#pragma once

#include "base/random.h"
#include "roles/storage/archive/ledger_archive.h"
#include "roles/storage/repair/batch_fetcher.h"
#include "roles/storage/repair/relocator.h"

namespace talvik::storage {

/// Makes the node hold exactly what the ledger places on it: it fetches what is missing, removes
/// what was relocated away once both holders confirm it, and relocates what has lost its second
/// copy. It checks one ledger file at a time, newest first, so it needs no table of all batches.
class Reconciler {
 public:
  struct Parts {
    LedgerArchive& archive;
    StagingArea& staging;
    BatchFetcher& fetcher;
    Relocator& relocator;
    DiskQueue& maintenance_queue;
  };
  Reconciler(const Context& context, Parts parts) : context_(context), parts_(parts) {}

  /// Returns the highest sequence number up to which no entry is known or suspected to be unmet.
  uint64_t get_reconciled_sequence() const;
  /// See StorageStatus::checked_sequence.
  uint64_t get_checked_sequence() const;
  /// True if that check has omitted a ledger file that is lost.
  bool has_skipped_files() const { return !skipped_files_.empty(); }
  uint64_t get_missing_count() const;
  uint64_t get_single_copy_count() const;
  uint64_t get_unavailable_count() const;
  std::vector<LostEvents> list_lost_events() const;
  /// Returns true if it has removed or restored batches since the last call.
  bool take_removal_flag() { return std::exchange(removed_batches_, false); }

  /// Call it once Context::get_pruning_ledger includes `entry`, and again once the archive does.
  void handle_entry(const LedgerEntry& entry);
  /// Checks every ledger file again, without the scrub's rate limit.
  void start_sweep() { start_sweep(0); }
  Time advance(Time now);

 private:
  /// What is left to do for one ledger file.
  struct Backlog {
    Time due_time;
    bool unchecked = false;  ///< It has entries that no check has covered.
    uint64_t missing_count = 0;
    uint64_t single_copy_count = 0;
    uint64_t unavailable_count = 0;
    uint64_t surplus_count = 0;  ///< Copies that were relocated away, and are still needed.
    LostEventTable lost_events;
    /// The next check only probes, so that no repair delays the end of a loss.
    bool needs_probe = false;
  };
  struct Check {
    uint64_t file_index = 0;
    bool job_running = true;
    bool limits_sequence = false;  ///< False while it is only part of a scrub.
    bool was_unchecked = false;
    bool is_probe = false;
    Time repair_end = kNever;  ///< From then on, its repair yields to any loss.
    bool has_yielded = false;
    std::set<BatchKey> superseded;  ///< Named by entries that the inventory has not read.
    std::optional<uint64_t> term;   ///< In which it began a relocation.
    Backlog result;
  };

  void keep_unarchived_entry(const LedgerEntry& entry);
  void start_pass();
  void start_sweep(uint64_t reconciled_sequence);
  void schedule_check(uint64_t file_index);
  void start_check(uint64_t file_index, bool limits_sequence);
  void apply_inventory(Inventory& inventory);
  void remove_batches(std::set<BatchKey> keys);
  /// Returns true once `check_` has nothing left to wait for.
  bool advance_check(Time now);
  void finish_check(Time now);
  Time start_next_check(Time now);

  const Context& context_;
  Parts parts_;
  // Used only on the maintenance queue.
  std::shared_ptr<SegmentFinder> finder_ = std::make_shared<SegmentFinder>();
  std::deque<std::shared_ptr<const LedgerEntry>> unarchived_entries_;  // See KnownLedger.
  uint64_t handled_sequence_ = 0;
  Random random_{context_.incarnation};
  std::map<uint64_t, Backlog> backlogs_;  // By file index.
  Time backlog_time_ = kNever;            // At most the earliest `due_time`.
  std::set<uint64_t> skipped_files_;      // Lost ledger files that have ended a check.
  std::optional<Check> check_;
  Time next_check_time_;
  bool backlog_checked_ = false;  // `check_` is for the backlog, not for the sweep.
  bool started_ = false;
  bool recovery_finished_ = false;
  bool removed_batches_ = false;

  uint64_t sweep_end_ = 0;  // The files below this index remain to be checked.
  /// The limit of get_reconciled_sequence during the sweep. `std::nullopt` for a scrub.
  std::optional<uint64_t> sweep_sequence_ = 0;
  Time next_scrub_time_ = kNever;
};

}  // namespace talvik::storage
