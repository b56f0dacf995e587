#pragma once

#include "roles/trigger/device/reading_checker.h"

namespace talvik {

/// Finds a trigger counter that stands still while the readouts get fragments of further triggers.
/// The records cannot show that, because they may stand still too. See journal/block-witnesses.md.
class CountFreezeDetector {
 public:
  /// `counters` are the last recorded ones. `evidence` must outlive the detector.
  CountFreezeDetector(EvidenceCollector& evidence, const talvik_trigger_counters& counters);

  /// Takes an accepted reading, before `records` releases its events. Returns true if a fragment
  /// shows a trigger that it has not counted.
  bool add_reading(const Reading& reading, const RecordQueue& records, Time now);
  /// Asks the readouts. Returns true until they have answered about the triggers that had fired at
  /// `reading_time`, for at most `timeout`.
  bool awaits_evidence(Time reading_time, Duration timeout, Time now);

  /// True from the time at which all sources have shown further triggers until the count advances.
  bool is_frozen() const { return is_frozen_; }
  /// Returns how many of the sources show a trigger beyond the count of stopped hardware.
  Agreement find_final_agreement() const;
  /// The stamp of the last counted event, if it has a record.
  std::optional<int64_t> get_last_stamp_ns() const { return last_stamp_ns_; }

 private:
  Agreement find_agreement(EventNumber first_event, int64_t max_stamp_ns) const;

  EvidenceCollector& evidence_;
  EventNumber count_;
  int64_t count_time_ns_;  // The hardware's, at the first reading with `count_`.
  int64_t time_ns_;        // Likewise, at the last one.
  std::optional<int64_t> last_stamp_ns_;
  Time request_time_;
  bool is_frozen_ = false;
};

/// Finds a dead time counter that stands still while the hardware vetoes triggers or has no credit.
class DeadTimeFreezeDetector {
 public:
  /// Takes an accepted reading. Returns the time up to it that counts as live and may be dead.
  Duration add_reading(const Reading& reading);

 private:
  std::optional<talvik_trigger_counters> previous_;
  int64_t change_time_ns_ = 0;  // Of the last reading in which the dead time rose.
  int64_t certain_end_ns_ = 0;  // No earlier time can yet be returned.
  // Of the first reading since then that shows busy hardware without dead time.
  std::optional<int64_t> busy_time_ns_;
};

}  // namespace talvik
