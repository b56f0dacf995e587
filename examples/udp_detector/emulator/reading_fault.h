#pragma once

#include "protocol.h"

namespace udp_detector {

/// Flips one bit of one counter in the statuses that the trigger unit sends, once in each run. The
/// counter itself stays right.
class ReadingFault {
 public:
  enum class Counter : uint8_t { kTriggers, kVetoes, kTime, kDeadTime };

  ReadingFault(Counter counter, unsigned bit, int64_t time_ns)
      : counter_(counter), mask_(uint64_t{1} << bit), time_ns_(time_ns) {}

  /// Corrupts `status` if the fault is due. A plug-in passes on only the latest status, so the
  /// fault lasts until a whole poll of the controller lies within it.
  void corrupt_status(Status& status) {
    if (status.time_ns < time_ns_) return;
    if (status.run_id != run_id_) {
      run_id_ = status.run_id;
      first_serial_ = status.serial;
      fencing_token_ = status.fencing_token;
    }
    if (status.fencing_token != fencing_token_ || status.serial > first_serial_ + 2) return;
    switch (counter_) {
      case Counter::kTriggers:
        // The unit seems to have lost the records of the surplus triggers.
        status.first_record = status.next_event ^= mask_;
        status.record_count = 0;
        break;
      case Counter::kVetoes:
        status.vetoed_count ^= mask_;
        break;
      case Counter::kTime:
        status.time_ns ^= static_cast<int64_t>(mask_);
        break;
      case Counter::kDeadTime:
        status.dead_time_ns ^= static_cast<int64_t>(mask_);
    }
  }

 private:
  Counter counter_;
  uint64_t mask_;
  int64_t time_ns_;
  // Of the first corrupt status in the latest run.
  uint64_t run_id_ = 0;
  uint64_t fencing_token_ = 0;
  uint64_t first_serial_ = 0;
};

}  // namespace udp_detector
