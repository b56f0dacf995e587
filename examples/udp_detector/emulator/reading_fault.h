#pragma once

#include <optional>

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
      last_serial_.reset();
      fencing_token_ = status.fencing_token;
    }
    serial_ = status.serial;
    if (status.fencing_token != fencing_token_ || (last_serial_ && serial_ > *last_serial_)) return;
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

  /// Call this when no command is queued. The controller may skip all answers to queued commands,
  /// but it reads the counters between two later commands.
  void handle_empty_queue() {
    if (!last_serial_) last_serial_ = serial_ + 2;
  }

 private:
  Counter counter_;
  uint64_t mask_;
  int64_t time_ns_;
  // Of the first corrupt status in the latest run.
  uint64_t run_id_ = 0;
  uint64_t fencing_token_ = 0;

  uint64_t serial_ = 0;                  // Of the latest status.
  std::optional<uint64_t> last_serial_;  // Of the last corrupt status.
};

}  // namespace udp_detector
