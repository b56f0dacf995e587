#pragma once

#include <mutex>
#include <set>

#include "base/disk.h"
#include "config/config.h"
#include "offline/reader/ledger.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/scan/data_source.h"
#include "wire/storage_messages.h"

namespace talvik {

/// Keeps a storage node's copy of the trigger record's final files, for the runs that are not
/// retired. It takes them from the trigger, or from other copies if the trigger has lost them.
class TriggerRecordCopier {
 public:
  /// Returns the number of the run's LuminosityBlock records, or `std::nullopt` if it is busy.
  using LuminosityBlockCounter = std::function<std::optional<size_t>(const Ledger&, RunNumber)>;

  TriggerRecordCopier(Config config, NodeId node, LuminosityBlockCounter count_summarized_blocks);

  /// Copies the files that have become final, and replaces damaged ones at the start, once a day,
  /// and after a storage change that leaves a node down.
  /// Call it periodically, from one thread. It logs its failures.
  /// It changes nothing unless the node's directory still has `directory_id`.
  void update_copies(uint64_t directory_id);
  uint64_t get_directory_id() { return disk_->get_directory_id(); }
  /// Makes the next `update_copies`, on the same thread, check every copy again.
  void restart_scrub() { scrub_time_ = {}; }
  /// Returns the result of the latest `update_copies`. Thread-safe.
  TriggerCopyProgress get_copy_progress() const;
  /// Makes the next `update_copies` ask the storage nodes of `config`. Thread-safe.
  void set_members(const Config& config);
  /// Makes the current and all later requests to other nodes fail. Thread-safe.
  void cancel_requests() { stop_source_.request_stop(); }

 private:
  struct RunProgress {
    uint32_t next_block = 0;
    std::set<uint32_t> pending_blocks;  ///< Below `next_block`. Each pass tries them again.
  };

  /// What the trigger had of a run when no node had the original of one of its files.
  struct IncompleteRun {
    TriggerOrigin origin;
    uint32_t trigger_block_count = 0;
  };

  struct FilePosition {
    RunNumber run = 1;
    uint32_t block = 0;
    bool operator<(const FilePosition& other) const {
      return std::pair(run, block) < std::pair(other.run, other.block);
    }
  };

  struct LostFile {
    bool is_last = false;  ///< No node had a later file of the run.
  };

  struct OpenRun {
    RunNumber run = 0;
    std::optional<size_t> summarized_block_count;
    uint32_t copied_block_count = 0;  ///< As of the end of the latest pass.
  };

  /// Reads the number of blocks that the copy of the open run must have, and sets its deadline.
  void update_open_run(const Ledger& ledger);
  /// See TriggerCopyProgress::copied_open_run.
  RunNumber get_copied_open_run() const;
  std::vector<uint16_t> list_awaited_nodes() const;
  bool has_awaited_node_returned() const;
  void reopen_awaiting_runs();
  /// Reopens the incomplete runs of which the trigger now has other files, as after a late mount.
  void reopen_incomplete_runs();
  /// Advances `next_verified_file_` for a limited time, and reopens each run with a damaged copy.
  void verify_copies(const LedgerSummary& summary);
  const DataSource& open_cluster();
  void copy_runs(Time now);
  /// Returns true if nothing of `run` remains to be copied.
  bool copy_blocks(const Ledger& ledger, RunNumber run, RunProgress& progress);
  /// Returns false if `block` is not final: the run is open, the block is not below
  /// `final_block_count`, and the event after it is undecided.
  bool copy_block(const LedgerSummary& summary, const TriggerFiles& sources, uint32_t block,
                  size_t final_block_count);
  /// Replaces `own_copy` if `file` is better. Returns false if `file` may still change.
  bool store_better_file(const LedgerSummary& summary, const TriggerFile& file,
                         const TriggerFile& own_copy, size_t final_block_count);
  /// An unreadable copy reads like a missing one.
  TriggerFile read_own_copy(RunNumber run, uint32_t block) const;
  /// Unless `file` is original, notes the nodes that may supply a better one later.
  /// Throws std::runtime_error if one of them is a storage node that is up.
  void await_original(const LedgerSummary& summary, const TriggerFiles& sources,
                      const TriggerFile& file);
  void write_copy(RunNumber run, uint32_t block, ByteView contents);
  /// Throws std::runtime_error if a file of `next_file_size_` would leave less than half of
  /// `storage.reserved_space`, which the ledger needs.
  void check_free_space();
  void report_failure(RunNumber run, const std::runtime_error& error);
  /// Throws std::runtime_error if the directory is on another mount than at the start of the pass.
  void check_directory();
  void remove_retired_runs(RunNumber last_retired_run);

  Config config_;
  NodeId node_;
  LuminosityBlockCounter count_summarized_blocks_;
  NodeFilesPointer files_;
  std::unique_ptr<FileSystem> disk_;
  uint64_t directory_id_ = 0;  // For the current pass.
  std::stop_source stop_source_;
  std::optional<DataSource> cluster_;
  RunNumber next_run_ = 1;  // The earlier runs are copied, or in `pending_runs_`.
  std::map<RunNumber, RunProgress> pending_runs_;
  /// For each storage node that is down and has not answered, or that only the ledger names, the
  /// runs of which it may have more.
  std::map<uint16_t, std::set<RunNumber>> awaiting_runs_;
  Time next_probe_time_;  // Of those nodes.
  std::map<RunNumber, IncompleteRun> incomplete_runs_;
  /// The files of which no node supplied a whole copy. `verify_copies` does not ask for them again.
  std::map<FilePosition, LostFile> lost_files_;
  uint64_t next_file_size_ = 0;  // Nonzero while a file waits for free space.
  uint64_t storage_change_sequence_ = 0;
  /// Set until each copy has been read since the entry `storage_change_sequence_`.
  std::optional<FilePosition> next_verified_file_;
  Time scrub_time_;
  RunNumber last_removed_run_ = 0;
  RunNumber last_copied_run_ = 0;
  OpenRun open_run_;
  mutable std::mutex mutex_;
  TriggerCopyProgress progress_;       // Guarded by `mutex_`.
  std::optional<Config> next_config_;  // Likewise.
  Time copy_deadline_ = kNever;        // Likewise. It voids `progress_.copied_open_run`.
  bool has_failed_ = false;            // In the current pass.
  Time next_log_time_;
};

}  // namespace talvik
