#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/disk.h"
#include "config/config.h"
#include "offline/reader/luminosity/trigger_index.h"
#include "service/data/histogram_copier.h"
#include "wire/storage_messages.h"

namespace talvik {

/// Keeps a storage node's copy of the trigger record's final files, for the runs that are not
/// retired. It takes them from the trigger, the latest first. Another thread asks all nodes for the
/// files that the trigger has not supplied, so a hung storage node delays only those. A third
/// one copies each block as soon as it has ended, whatever the other two wait for.
class TriggerRecordCopier {
 public:
  /// Passes the index of the run to the function, unless that index is in use.
  using IndexVisitor =
      std::function<void(const Ledger&, RunNumber, const std::function<void(const RunIndex&)>&)>;

  TriggerRecordCopier(Config config, NodeId node, IndexVisitor visit_index);

  /// Copies the files that have become final, and replaces damaged ones at the start, once a day,
  /// and after a storage change that leaves a node down.
  /// Call it periodically, from one thread. It logs its failures.
  void update_copies();
  /// Starts the copy of a block's file. If that fails, `update_copies` makes it once the file is
  /// final. Thread-safe, and does not block.
  void request_copy(const TriggerProgress& closed_block);
  /// Ignores requests until the next `update_copies`, on the same thread, which checks every copy.
  void suspend_copies();
  /// Returns the result of the latest `update_copies`. Thread-safe.
  TriggerCopyProgress get_copy_progress() const;
  /// Makes the next `update_copies` ask the storage nodes of `config`. Thread-safe.
  void set_members(const Config& config);
  /// Makes the current and all later requests to other nodes fail. Thread-safe.
  void cancel_requests() { stop_source_.request_stop(); }

 private:
  struct Run {
    std::shared_ptr<const TriggerIndex> index;
    uint32_t final_block_count = 0;
    bool is_stopped = false;  ///< The other members no longer change.
    bool is_partial = false;  ///< `index` lacks the entries of a lost ledger file.
    bool has_histograms = false;
  };

  /// A final file of which this node is not known to have the original.
  struct Task {
    enum State : uint8_t {
      kNew,      ///< Neither the own copy nor the trigger's file has been read.
      kScrub,    ///< Likewise, but it has been copied before.
      kMissing,  ///< It needs a search.
      kLost,     ///< No node that is up had it in the last search.
    };
    State state = kNew;
    std::vector<uint16_t> awaited_nodes;  ///< For kLost; see TriggerCopyCheck.
  };

  using FilePosition = std::pair<RunNumber, uint32_t>;
  /// For each file that was searched without an error: `std::nullopt` if the original is copied,
  /// or else the storage nodes that did not answer.
  using SearchResult = std::map<FilePosition, std::optional<std::vector<uint16_t>>>;

  void restart_scrub() { scrub_time_ = {}; }
  void copy_requested_files(const Config& config, const std::stop_token& stop_token);
  void update_runs(const Ledger& ledger);
  void update_run(const Ledger& ledger, const RunIndex& index);
  /// Creates the tasks of a stopped run from those of its ledger entries that can be read.
  void add_partial_run(const Ledger& ledger, RunNumber number);
  void reopen_tasks(const LedgerSummary& summary);
  /// Works on the tasks that are kNew or kScrub, for a limited time.
  void copy_from_trigger();
  void start_search();
  void finish_search(const LedgerSummary& summary);
  void publish_progress(const LedgerSummary& summary);
  /// Replaces the own copy if the ledger confirms `file`, and it is better. Thread-safe.
  void store_file(const TriggerIndex& index, uint32_t block, const TriggerFile& file);
  /// Throws std::runtime_error if a file of `next_file_size_` would leave less than half of
  /// `storage.reserved_space`, which the ledger needs. Thread-safe.
  void check_free_space();
  /// Thread-safe.
  void log_failure(RunNumber run, const std::runtime_error& error);
  void remove_retired_runs(RunNumber last_retired_run);

  Config config_;
  const NodeId node_;
  const uint64_t reserved_space_;
  IndexVisitor visit_index_;
  const NodeFilesPointer files_;
  std::unique_ptr<FileSystem> disk_;
  std::stop_source stop_source_;
  HistogramCopier histogram_copier_{node_, stop_source_.get_token()};
  NodeFilesPointer trigger_;
  LedgerSummary summary_;  // Of the last pass.
  std::map<RunNumber, Run> runs_;
  std::map<FilePosition, Task> tasks_;
  RunNumber first_unread_run_ = 1;  // In the current pass, no earlier run lacks its index.
  uint64_t storage_change_sequence_ = 0;
  Time scrub_time_;
  RunNumber last_removed_run_ = 0;
  Time search_start_time_;
  bool is_search_outdated_ = false;           // A node may have returned since the search began.
  Time next_search_time_;                     // For the tasks that are kLost.
  std::atomic<uint64_t> next_file_size_ = 0;  // Nonzero while a file waits for free space.
  std::atomic<bool> is_suspended_ = true;
  std::atomic<Time> next_log_time_;
  std::mutex store_mutex_;  // Held from the comparison with the own copy to its replacement.
  std::mutex disk_mutex_;   // Guards the changes of `disk_`.
  mutable std::mutex mutex_;
  TriggerCopyProgress progress_;          // Guarded by `mutex_`.
  std::optional<Config> next_config_;     // Likewise.
  Time copy_deadline_ = kNever;           // Likewise. It voids `progress_.copied_open_run`.
  std::deque<TriggerProgress> requests_;  // Likewise.
  std::condition_variable_any request_condition_;
  // Last, because their destructors wait for the threads.
  std::future<SearchResult> search_;
  std::jthread request_thread_;
};

}  // namespace talvik
