#pragma once

#include "base/disk.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Writes kLedgerIdFile on a trigger's disk that has none.
class LedgerBinding {
 public:
  /// `disk` is the recorder's queue, and must outlive this object.
  LedgerBinding(DiskQueue& disk, bool is_bound) : disk_(disk), needs_job_(!is_bound) {}

  /// Call it with each accepted status, before its run is opened.
  void handle_status(const ManagerStatus& status, Time now);

 private:
  DiskQueue& disk_;
  bool needs_job_;
  Time retry_time_;
};

}  // namespace talvik
