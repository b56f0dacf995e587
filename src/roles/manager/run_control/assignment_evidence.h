#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "wire/filter_messages.h"

namespace talvik {

/// Tells which events of the run any manager has assigned. Hardware triggers are assigned before
/// the ledger counts them, so a filter can be the only node that knows of one.
class AssignmentEvidence {
 public:
  /// This manager has committed the run's start, so no earlier one has assigned its events.
  void start_run() {
    assigned_end_ = 0;
    has_started_run_ = true;
  }
  void add_events(EventNumber end_event) { assigned_end_ = std::max(assigned_end_, end_event); }
  void add_message(const HeldBlock& block) { add_events(block.events.get_end()); }
  void add_message(const BlockReturn& block) { add_events(block.events.get_end()); }
  void add_message(const OutcomeReport& report) { add_events(report.outcome.get_events().end); }
  void add_message(const ProgressReport& report) {
    for (const AttemptProgress& progress : report.attempts) add_events(progress.events.get_end());
  }
  /// `filter` has listed all its blocks and unconfirmed outcomes.
  void add_filter(uint16_t filter) {
    if (!has_started_run_) reported_filters_.insert(filter);
  }

  /// Returns ManagerStatus::assigned_end for the trigger. Unset if no event from `issued_end` on is
  /// known to be assigned, but one of the `filter_count` filters may still report one.
  std::optional<EventNumber> get_assigned_end(EventNumber issued_end, size_t filter_count) const {
    const bool is_complete = has_started_run_ || reported_filters_.size() >= filter_count;
    return is_complete || assigned_end_ > issued_end ? std::optional(assigned_end_) : std::nullopt;
  }

 private:
  EventNumber assigned_end_ = 0;
  bool has_started_run_ = false;
  std::set<uint16_t> reported_filters_;
};

}  // namespace talvik
