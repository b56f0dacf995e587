#pragma once

#include "roles/storage/context.h"

namespace talvik::storage {

/// Keeps a summary file of each run before the last, and then deletes the ledger files of retired
/// runs. It fetches a summary from its peers if its own ledger files of that run are incomplete.
class RunArchiver {
 public:
  RunArchiver(Context& context, DiskQueue& maintenance_queue);

  void serve_summary(NodeId peer, RunNumber run);
  /// `contents` is the payload of a RunSummaryResponse.
  void handle_summary(RunNumber run, ByteView contents);
  Time advance(Time now);

 private:
  class Summarizer;

  void summarize_next_file();
  void remove_retired_files();
  Time request_summary(Time now);

  Context& context_;
  DiskQueue& queue_;
  std::shared_ptr<Summarizer> summarizer_;  // A running disk job has sole use of it.
  bool job_running_ = false;
  Time next_job_time_;
  RunNumber next_run_ = 1;  // Each lower run has a summary, or is in `missing_runs_`.
  uint64_t removed_file_end_ = 0;

  std::set<RunNumber> missing_runs_;
  RunNumber requested_run_ = 0;
  Time next_request_time_;
};

}  // namespace talvik::storage
