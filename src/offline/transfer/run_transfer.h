#pragma once

#include <condition_variable>
#include <deque>
#include <future>

#include "offline/reader/run_index_reader.h"
#include "offline/transfer/luminosity_block_transfer.h"
#include "offline/transfer/remote_destination.h"

namespace talvik {

inline constexpr Duration kTransferRetryInterval = 2s;
/// How long a committed ledger entry may take to reach the archive of any storage node.
inline constexpr Duration kArchiveTimeout = 30s;

/// What the runs of one transfer share. Jobs use only `notify_job_end` and `remotes`, and copy the
/// rest.
struct TransferContext {
  Dataset source;
  TransferOptions options;
  std::shared_ptr<const Ledger> ledger;
  LedgerSummary initial_summary;  ///< What it has pruned is no work of this transfer.
  size_t running_job_count = 0;
  std::vector<Destination> destinations;            ///< Empty until they are checked and recorded.
  std::vector<RemoteDestination> remotes;           ///< Set with `destinations`.
  Duration longest_job_duration{};                  ///< Of the blocks that succeeded.
  std::map<RunNumber, uint32_t> unreported_counts;  ///< The TransferProgress that is to be sent.
  std::deque<Command> pending_reports;              ///< Commands that only inform the cluster.
  RunNumber last_retired_run = 0;                   ///< By this process.
  bool has_failed = false;

  std::mutex mutex;
  std::condition_variable job_end;
  bool has_job_ended = false;  ///< Guarded by `mutex`.

  bool has_free_slot() const { return running_job_count < options.job_count; }
  /// Prints an error that stops no work, but fails the transfer.
  void report_error(const std::string& message);
  void notify_job_end();
  void wait_for_job(Time deadline);
  /// Returns false after printing the error that `step` throws. Passes on an InputError.
  bool try_step(const std::function<void()>& step) const;
};

/// Takes one run through its stages: transfer each luminosity block, prune the blocks in order,
/// transfer the run's records, prune the run, retire it. It prunes only blocks that this process
/// has verified, and holds their locks until then, so that no other process verifies them again.
/// If another process holds a lock for too long, it does that work without the lock.
class RunTransfer {
 public:
  /// kDeferred: only the retirement is left, which a new object does once the run is the oldest.
  enum Status : uint8_t { kUnfinished, kDeferred, kFinished, kFailed };

  /// `context` must outlive it.
  RunTransfer(TransferContext& context, RunNumber run)
      : context_(context), options_(context.options), run_(run), is_pruning_(options_.prune) {}

  /// Does what needs no waiting. `is_oldest` says that no earlier run is in progress.
  Status advance(bool is_oldest);

 private:
  struct Job {
    std::future<JobResult> future;
    std::atomic<bool> has_ended = false;
    std::optional<JobResult> result;
    Time retry_time;  ///< kNever after a failure that is not repeated.
    uint32_t failure_count = 0;
    bool holds_lock = false;
    std::optional<Time> lock_refusal_time;  ///< Since when another process has had its lock.
    Time start_time;
    Time end_time;  ///< Valid once `has_ended` is set.
    ~Job() {
      if (future.valid()) future.wait();
    }
  };

  Status advance_stages(bool is_oldest);
  /// True if another process has retired the run, possibly after `context_.ledger` was read. The
  /// nodes then delete its files, so a failure says nothing; check_skipped_run gives the result.
  bool is_retired_now() const;
  bool has_running_job() const;
  /// Reports each destination that lacks the run, which another process has pruned.
  void check_skipped_run();
  void update_index();
  void open_directories();
  /// Returns true if `directory` has each block that is pruned so far, or may lack it.
  bool check_pruned_blocks(const ClaimedDirectory& directory) const;
  /// Returns true if another process has pruned a further block that a destination lacks.
  bool find_new_gap();
  void report_missing_blocks(const ClaimedDirectory& directory, uint32_t end_block);
  /// Returns true if a block that the cluster still has must be written again.
  bool requeue_missing_blocks();
  /// A job that holds its lock first removes the partial directories with `partial_prefixes`.
  void start_job(Job& job, std::vector<std::string> partial_prefixes,
                 std::function<JobResult()> work);
  /// Returns true if `job` must start now.
  bool claim_job(uint32_t lock_index, Job& job);
  void collect_job(uint32_t lock_index, Job& job);
  bool has_manifests(uint32_t block) const;
  /// Returns true if no block that is closed so far needs a further job.
  bool advance_blocks();
  void start_block_job(uint32_t block, Job& job);
  /// Returns when the result of `job` becomes too old to justify a deletion.
  Time get_expiry_time(const Job& job) const;
  /// Discards the result of `job`, so that it runs again, if it has expired or its files have
  /// changed.
  void discard_stale_result(Job& job) const;
  void prune_blocks();
  void report_progress();
  /// Reports whether `block` lacks kept events, if `result` contradicts the ledger.
  void report_loss_change(uint32_t block, const JobResult& result);
  /// Returns the command that records the loss of raw fragments, or with `is_recovered` revokes it.
  Command create_raw_loss_report(bool is_recovered = false) const;
  void stop_pruning(const std::string& reason);
  /// True if records that are copied now would deny that this process has dropped raw data.
  bool is_ledger_behind() const;
  Status finish_run(bool is_oldest);
  /// Returns true if the records have a fresh result. Otherwise sees to it that their job runs.
  bool verify_records(bool is_retirement);
  DeletionReceipt create_receipt() const;
  /// Returns false if one of `jobs`, whose results justify `command`, must run again first.
  bool submit_deletion(Command command, const std::vector<Job*>& jobs);

  TransferContext& context_;
  const TransferOptions& options_;
  RunNumber run_;
  bool is_pruning_;
  bool accepts_gaps_ = options_.is_new_destination;  ///< Only those that it finds at first.
  bool has_failed_ = false;
  Time retry_time_;

  RunIndexReader index_reader_;
  RunIndex stopped_index_;
  const RunIndex* index_ = nullptr;  ///< `stopped_index_`, or that of `index_reader_`.
  std::vector<ClaimedDirectory> directories_;
  std::optional<WorkLocks> locks_;

  uint32_t pruned_count_ = 0;
  uint32_t checked_count_ = 0;   ///< The pruned blocks among which all gaps are known.
  uint32_t reported_count_ = 0;  ///< Of the last TransferProgress.
  std::optional<Time> raw_data_drop_time_;
  /// The later blocks had no manifest at first, so whoever publishes one has just verified it.
  uint32_t preexisting_end_ = 0;
  bool is_run_pruned_ = false;
  bool has_reported_missing_blocks_ = false;
  bool is_complete_ = false;      ///< The records have been verified at least once.
  uint32_t next_block_ = 0;       ///< Each lower one is finished, or in `jobs_`.
  std::map<uint32_t, Job> jobs_;  ///< By luminosity block.
  Job records_job_;
  bool is_retirement_job_ = false;  ///< `records_job_` has the checks for a retirement.
  uint32_t expiry_count_ = 0;       ///< The consecutive deletions that have expired.
};

}  // namespace talvik
