#pragma once

#include <deque>

#include "roles/common/manager_follower.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Collects what a filter has to tell the active manager, decides when to send all of it in one
/// write, and keeps the outcomes until they are known to be committed.
///
/// A report is due once for each block, and otherwise at most once in the manager's
/// `report_interval`, so the number of messages follows blocks and not events.
class ReportSender {
 public:
  ReportSender(ManagerFollower& manager, Duration hedge_timeout)
      : manager_(manager), min_heartbeat_interval_(hedge_timeout / 3) {}

  /// `is_only_block` means that the filter held no block, so that no report was expected of it.
  void handle_assignment(const Assignment& assignment, bool is_only_block, Time now);
  void handle_status(const ManagerStatus& status, Time now);

  /// The reference is valid until the next call of another method, as is that of add_rejected.
  SelectionTimes& get_times(const Assignment& assignment);
  /// Adds `event` to an unsent report that has its `exempt_sources` and room for its paths.
  AttemptProgress& add_rejected(const Assignment& assignment, RejectedEvent event,
                                const std::vector<SourceId>& exempt_sources);
  /// Adds `verdict` to `progress`, unless late verdicts have used up their share of the bytes.
  void add_late_verdict(AttemptProgress& progress, const LateVerdict& verdict);
  void add_storing(const Assignment& assignment, KeptVerdict verdict);
  void add_outcome(OutcomeReport report);
  void add_build(const Assignment& assignment, const BuildTimes& times);
  void handle_block_end(const Assignment& assignment);
  void send_return(const BlockReturn& block_return) { manager_.send(block_return); }

  Duration get_report_interval() const { return policy_.report_interval; }
  /// The time of the next report. While `holds_block`, it is due even if it is empty.
  Time get_due_time(bool holds_block) const;
  void send_reports(Time now);
  /// Sends the kept outcomes again, for a new manager or connection.
  void repeat_reports();
  void release_reports(const ReleaseState& released);

 private:
  // In an overload every event is late, so a token bucket limits LateVerdicts to 0.2% of the
  // bytes of the RejectedEvents. Each RejectedEvent adds one token.
  static constexpr uint32_t kTokensPerLateVerdict = 1024;
  static constexpr uint32_t kMaxTokenCount = 64 * kTokensPerLateVerdict;

  using Entry = std::variant<ProgressReport, OutcomeReport>;

  struct UnsentProgress : ProgressReport {
    size_t byte_count = 0;  // Bounds the size of `attempts`.
  };

  UnsentProgress& get_report(const Assignment& assignment,
                             const std::vector<SourceId>& exempt_sources = {});
  static AttemptProgress& get_progress(UnsentProgress& report, const Assignment& assignment);
  static bool remove_released_events(Entry& entry, const ReleaseState& released);
  void send_progress(ProgressReport report);

  ManagerFollower& manager_;
  Duration min_heartbeat_interval_;
  ReportPolicy policy_;
  Duration clock_offset_{};  // A lower bound of the manager's clock minus this node's.

  std::vector<UnsentProgress> progress_;  // This and the next are not yet sent.
  std::vector<OutcomeReport> outcomes_;
  uint32_t token_count_ = kMaxTokenCount;
  bool has_verdicts_ = false;
  bool is_urgent_ = false;
  Time report_time_;
  std::deque<Entry> entries_;  // Sent, and not known to be committed.
};

}  // namespace talvik
