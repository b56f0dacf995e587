#pragma once

#include <deque>

#include "roles/common/manager_follower.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Sends a filter's reports to the active manager, and keeps their outcomes until they are known to
/// be committed.
class ReportSender {
 public:
  explicit ReportSender(ManagerFollower& manager) : manager_(manager) {}

  void send_report(ProgressReport report, Time now);
  void send_report(OutcomeReport report, Time now);
  void send_return(const BlockReturn& block_return) { manager_.send(block_return); }
  /// Sends the kept outcomes again, for a new manager or connection.
  void repeat_reports();
  void release_reports(const ReleaseState& released);
  /// The same for the oldest reports only, in constant time for each.
  void release_oldest_reports(EventNumber decided_below);

  Time get_report_time() const { return report_time_; }

 private:
  struct Entry {
    EventInterval events;
    std::variant<ProgressReport, OutcomeReport> report;
  };

  ManagerFollower& manager_;
  std::deque<Entry> entries_;
  Time report_time_;
};

}  // namespace talvik
