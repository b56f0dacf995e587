#pragma once

#include <map>

#include "roles/storage/context.h"

namespace talvik::storage {

/// Keeps a summary file of each run before the last, and then deletes the ledger files of retired
/// runs. It fetches a summary from its peers if its own ledger files of that run are incomplete.
/// It verifies all summaries again after each `scrub_interval`.
class RunArchiver {
 public:
  RunArchiver(Context& context, DiskQueue& maintenance_queue);

  void serve_summary(NodeId peer, RunNumber run);
  /// `contents` is the payload of a RunSummaryResponse.
  void handle_summary(uint16_t peer, RunNumber run, ByteView contents);
  /// Returns the number of retired runs whose summary is intact on no node that is up.
  size_t count_lost_summaries() const;
  /// True if the summary of each retired run is known to be here, or to be lost.
  bool has_checked_summaries() const;
  Time advance(Time now);

 private:
  class Summarizer;

  bool is_lost(const std::set<uint16_t>& lacking_peers) const;
  void summarize_next_file();
  void remove_retired_files();
  Time request_summary(Time now);

  Context& context_;
  DiskQueue& queue_;
  std::shared_ptr<Summarizer> summarizer_;  // A running disk job has sole use of it.
  bool job_running_ = false;
  Time next_job_time_;
  Time next_pass_time_ = kNever;
  RunNumber next_run_ = 1;         // Of the present pass.
  RunNumber visited_run_end_ = 1;  // Each lower run had a summary, or cannot get one from here.
  uint32_t failure_count_ = 0;     // Of consecutive jobs for `next_run_`.
  uint64_t removed_file_end_ = 0;

  std::map<RunNumber, std::set<uint16_t>> missing_runs_;  // With the peers that lack each too.
  RunNumber requested_run_ = 0;
  Time next_request_time_;
};

}  // namespace talvik::storage
