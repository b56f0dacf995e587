#pragma once

#include <deque>

#include "roles/common/run_pauses.h"

namespace talvik {

/// A command that reaches the trigger device within this time takes effect when it arrives.
inline constexpr Duration kCommandTimeout = 250ms;

/// What the device has measured between two readings.
struct ReadingSummary {
  TimeInterval interval;
  Duration obeyed_pause_time{};  ///< See find_obeyed_pauses.
  Duration live_time{};
};

/// A chunk as the device measured it: its time is paused only where the device was paused.
struct MeasuredChunk {
  TriggerChunk chunk;
  /// The device's veto counter at the readings that enclose the chunk.
  EventInterval veto_counts;
  ReadingSummary reading;  ///< The one in which the chunk ends.
  /// The inactive time after the last instant that is known to precede all vetoes of the chunk.
  Duration veto_time = Duration::max();
};

/// Divides the inactive time of chunks into paused and dead time by the ledger's commands, however
/// late the device has got them. A chunk with inactive time waits until a manager has confirmed
/// that time, unless an event or a correction waits behind it. Inactive time that may lie inside or
/// outside a pause becomes unmeasured dead time.
class PauseClassifier {
 public:
  PauseClassifier() = default;
  /// `corrections` are those at the end of the record. A software trigger is paused only in times
  /// that a manager has confirmed, so with `is_software` no paused time becomes dead.
  PauseClassifier(const CounterCorrections& corrections, bool is_software)
      : is_software_(is_software),
        paused_vetoed_count_(corrections.paused_vetoed_count),
        uncounted_time_(corrections.uncounted_time) {}

  void add_chunk(MeasuredChunk measured);
  /// Makes the dead time of the chunks that start before `time` unmeasured.
  void set_unmeasured_end(Duration time) { unmeasured_end_ = time; }
  /// Makes the cause of the dead time in the disjoint `intervals` unknown, except from the next
  /// event until `recovery_end`: a working predecessor would have recorded that event.
  void set_unobserved_intervals(std::vector<TimeInterval> intervals, Duration recovery_end) {
    unobserved_intervals_ = std::move(intervals);
    recovery_end_ = recovery_end;
  }
  /// Returns the next chunks that can be recorded. A late resume is charged to `cause`.
  std::vector<TriggerChunk> take_chunks(const RunPauses& pauses, BusyCause cause = {});
  const std::deque<MeasuredChunk>& get_waiting_chunks() const { return waiting_; }

 private:
  bool has_missed_command(Duration command_time) const;
  void update_ambiguous_time(const RunPauses& pauses);
  void classify_first_chunk(const RunPauses& pauses, BusyCause cause);
  void add_uncounted_time(const MeasuredChunk& measured);
  void exclude_vetoes(MeasuredChunk& measured, double share);

  bool is_software_ = false;
  std::deque<MeasuredChunk> waiting_;
  size_t urgent_count_ = 0;  // The first ones of `waiting_`, which must not wait.
  std::optional<CounterCorrections> corrections_;  // Of the last added chunk.
  std::vector<TimeInterval> unobserved_intervals_;
  Duration recovery_end_{};
  Duration unmeasured_end_{};
  Duration ambiguous_time_{};  // So much dead time before `unmeasured_end_` must not become paused.
  uint64_t paused_vetoed_count_ = 0;
  Duration uncounted_time_{};
  // The dead time since the start or a pause, until a trigger or veto shows that the device counts.
  std::optional<Duration> enabling_time_ = 0ns;
  uint64_t uncertain_veto_end_ = 0;  // The open block's uncertainty has the device's lower vetoes.
};

}  // namespace talvik
