#pragma once

#include "base/disk.h"

namespace talvik {

/// Deletes the trigger records of retired runs, one file at a time, because it shares `disk` with
/// the record of the current run.
class RecordRemover {
 public:
  /// `disk` must outlive it.
  explicit RecordRemover(DiskQueue& disk) : disk_(disk) {}

  /// Call it periodically, with ManagerStatus::last_retired_run.
  void remove_records(RunNumber last_retired_run, Time now);

 private:
  DiskQueue& disk_;
  RunNumber last_removed_run_ = 0;
  Time next_job_time_;  // kNever while a job is running.
};

}  // namespace talvik
