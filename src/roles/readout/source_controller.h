#pragma once

#include "plugin/interface/fragment_source.h"

namespace talvik {

/// Takes a source through the run transitions, one at a time, and polls its health.
class SourceController {
 public:
  /// The state of a run, as a source sees it.
  struct State {
    RunNumber run = 0;
    uint32_t resync_count = 0;
    EventNumber counter_origin = 0;  ///< The first event of the run, or after its latest resync.
    EventNumber next_event = 0;      ///< The lower events are known to have fired.
    bool is_paused = false;
    bool is_stopped = true;
  };

  /// `source` must outlive the controller. A transition that is pending for `pending_timeout` is a
  /// fault, and no longer delays the next one.
  SourceController(FragmentSource& source, Duration pending_timeout)
      : source_(source), pending_timeout_(pending_timeout) {}

  /// Sets the target to a new run or resync, in which this readout begins at `first_event`.
  void request_start(RunNumber run, uint32_t resync_count, EventNumber counter_origin,
                     EventNumber first_event);
  /// Adds a JOIN to the transitions of the latest request_start, which are complete.
  void request_join() { is_joining_ = is_join_due_ = true; }
  /// Sets the target to a new state of that run.
  void request_state(bool is_paused, bool is_stopped, EventNumber next_event);
  const State& get_target() const { return target_; }

  /// True once the source has completed the transitions of the latest request_start.
  bool is_started() const {
    return state_.run != 0 && state_.run == target_.run &&
           state_.resync_count == target_.resync_count && (is_joining_ || has_reset_);
  }
  bool has_failed_to_start() const { return failure_ && !is_started(); }
  /// The error of the latest transition, or else what the source reports.
  const SourceHealth& get_health() const { return failure_ ? *failure_ : health_; }

  /// Applies the transitions that are due. Returns the time of the next attempt.
  Time advance(Time now);

 private:
  std::optional<talvik_transition> find_next_transition() const;
  void complete_transition();
  void report_failure(std::string_view reason);

  FragmentSource& source_;
  Duration pending_timeout_;
  State state_;
  State target_;
  bool is_joining_ = false;                      // Triggers fired before the latest request_start.
  bool is_join_due_ = false;                     // See request_join.
  bool has_reset_ = false;                       // The last START or RESYNC follows the last JOIN.
  std::optional<talvik_transition> transition_;  // It has returned TALVIK_PENDING.
  Time transition_start_time_;
  Time retry_time_;
  std::optional<SourceHealth> failure_;
  SourceHealth health_;
  Time health_time_;
};

}  // namespace talvik
