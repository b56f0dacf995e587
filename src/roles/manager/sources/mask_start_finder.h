#pragma once

#include "roles/manager/sources/source_monitor.h"

namespace talvik {

/// Finds the first event of one new mask, so that each event that fired before the request keeps
/// the fragment that a working readout holds (journal/mask-start.md). Any outage makes the
/// manager's reports stale, so it uses only those that were sent after the first `find_start`.
class MaskStartFinder {
 public:
  enum class Requester : uint8_t { kOperator, kManager };

  /// The references must outlive the finder.
  MaskStartFinder(const LedgerState& ledger, SourceMonitor& monitor, IndexList sources,
                  Requester requester)
      : ledger_(ledger), monitor_(monitor), sources_(std::move(sources)), requester_(requester) {}

  /// Returns `std::nullopt` while it waits for a report or a commit. The result is within the
  /// ledger's trigger count, unless that has kept an operator waiting for the timeout.
  std::optional<EventNumber> find_start(const TriggerStatus& trigger, Time now);
  /// After a `find_start` without a result, true if the request should be refused.
  bool has_timed_out() const;

 private:
  /// Returns the event below which the readout of `source` has fragments to keep, if that is known.
  std::optional<EventNumber> find_held_end(SourceId source, Time now);
  Duration get_timeout() const;
  void update_trigger_count(const TriggerStatus& trigger);

  const LedgerState& ledger_;
  SourceMonitor& monitor_;
  IndexList sources_;
  Requester requester_;
  RunNumber run_ = 0;  // Of the members below.
  Time request_time_;
  Time poll_time_;
  Duration wait_time_{};  // Without the stalls of this manager and of the log.
  std::map<SourceId, std::optional<EventNumber>> held_ends_;  // The results of find_held_end.
  std::optional<Duration> request_run_time_;                  // Not before `request_time_`.
  std::optional<EventNumber> trigger_count_;  // Includes each trigger up to `request_run_time_`.
};

}  // namespace talvik
