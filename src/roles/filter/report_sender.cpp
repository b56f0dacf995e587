#include "roles/filter/report_sender.h"

#include <utility>

namespace talvik {
namespace {

// Of one ProgressReport, before its last attempt or event.
constexpr size_t kMaxProgressBytes = 4 << 20;
// Of an event in an AttemptProgress, without its paths.
constexpr size_t kMaxEventBytes = 16;

}  // namespace

void ReportSender::handle_assignment(const Assignment& assignment, bool is_only_block, Time now) {
  policy_ = assignment.report_policy;
  clock_offset_ = assignment.send_time - now.time_since_epoch();
  if (is_only_block && !has_verdicts_) report_time_ = now;
  while (!entries_.empty() &&
         remove_released_events(entries_.front(), {assignment.decided_below})) {
    entries_.pop_front();
  }
}

void ReportSender::handle_status(const ManagerStatus& status, Time now) {
  clock_offset_ = status.send_time - now.time_since_epoch();
  release_reports(status.released);
}

ReportSender::UnsentProgress& ReportSender::get_report(
    const Assignment& assignment, const std::vector<SourceId>& exempt_sources) {
  const auto found = std::ranges::find_if(progress_, [&](const UnsentProgress& report) {
    return report.run == assignment.run && report.menu_id == assignment.menu_id &&
           report.trigger_incarnation == assignment.trigger_incarnation &&
           report.masked_sources == assignment.masked_sources &&
           report.exempt_sources == exempt_sources && report.byte_count < kMaxProgressBytes;
  });
  if (found != progress_.end()) return *found;
  return progress_.emplace_back(
      UnsentProgress{{assignment.run, assignment.trigger_incarnation, assignment.masked_sources,
                      assignment.menu_id, exempt_sources}});
}

AttemptProgress& ReportSender::get_progress(UnsentProgress& report, const Assignment& assignment) {
  const auto found =
      std::ranges::find(report.attempts, assignment.attempt, &AttemptProgress::attempt);
  if (found != report.attempts.end()) return *found;
  report.byte_count += sizeof(AttemptProgress) + assignment.events.count * kMaxEventBytes;
  return report.attempts.emplace_back(AttemptProgress{assignment.attempt, assignment.events});
}

SelectionTimes& ReportSender::get_times(const Assignment& assignment) {
  std::optional<SelectionTimes>& times = get_report(assignment).times;
  return times ? *times : times.emplace();
}

AttemptProgress& ReportSender::add_rejected(const Assignment& assignment, RejectedEvent event,
                                            const std::vector<SourceId>& exempt_sources) {
  UnsentProgress& report = get_report(assignment, exempt_sources);
  report.byte_count += PathView(event.fired_paths).size_bytes();
  AttemptProgress& progress = get_progress(report, assignment);
  progress.rejected.push_back(std::move(event));
  token_count_ = std::min(token_count_ + 1, kMaxTokenCount);
  has_verdicts_ = true;
  return progress;
}

void ReportSender::add_late_verdict(AttemptProgress& progress, const LateVerdict& verdict) {
  if (token_count_ < kTokensPerLateVerdict) return;
  token_count_ -= kTokensPerLateVerdict;
  progress.late_verdicts.push_back(verdict);
}

void ReportSender::add_storing(const Assignment& assignment, KeptVerdict verdict) {
  UnsentProgress& report = get_report(assignment);
  report.byte_count += PathView(verdict.fired_paths).size_bytes();
  get_progress(report, assignment).storing.push_back(std::move(verdict));
  has_verdicts_ = true;
}

void ReportSender::add_outcome(OutcomeReport report) {
  outcomes_.push_back(std::move(report));
  has_verdicts_ = true;
}

void ReportSender::add_build(const Assignment& assignment, const BuildTimes& times) {
  get_progress(get_report(assignment), assignment).build = times;
  is_urgent_ |= std::exchange(policy_.awaits_build, false);
}

// The blocks of a pool's builder end at random times. As many reports at a regular interval halve
// the mean wait of a verdict, and bound it.
void ReportSender::handle_block_end(const Assignment& assignment) {
  is_urgent_ |= has_verdicts_ && !assignment.is_pooled;
}

Time ReportSender::get_due_time(bool holds_block) const {
  if (is_urgent_) return Time{};
  if (has_verdicts_) return report_time_ + policy_.report_interval;
  return holds_block ? report_time_ + std::max(policy_.report_interval, min_heartbeat_interval_)
                     : kNever;
}

void ReportSender::send_reports(Time now) {
  report_time_ = now;
  is_urgent_ = has_verdicts_ = false;
  for (ProgressReport& report : progress_) send_progress(std::move(report));
  progress_.clear();
  for (OutcomeReport& report : outcomes_) {
    manager_.send(report);
    entries_.emplace_back(std::move(report));
  }
  outcomes_.clear();
  manager_.send(ReportEnd{now.time_since_epoch() + clock_offset_});
}

void ReportSender::send_progress(ProgressReport report) {
  manager_.send(report);
  std::erase_if(report.attempts, [](const auto& progress) {
    return progress.rejected.empty() && progress.storing.empty();
  });
  if (report.attempts.empty()) return;
  report.times.reset();
  for (AttemptProgress& progress : report.attempts) progress.build.reset();
  entries_.emplace_back(std::move(report));
}

void ReportSender::repeat_reports() {
  for (const Entry& entry : entries_) {
    std::visit([this](const auto& report) { manager_.send(report); }, entry);
  }
}

void ReportSender::release_reports(const ReleaseState& released) {
  std::deque<Entry> entries = std::exchange(entries_, {});
  for (Entry& entry : entries) {
    if (!remove_released_events(entry, released)) entries_.push_back(std::move(entry));
  }
}

// Returns true if no event is left. One report may have fresh events, and events of a backlog that
// lies minutes before them.
bool ReportSender::remove_released_events(Entry& entry, const ReleaseState& released) {
  if (const auto* report = std::get_if<OutcomeReport>(&entry))
    return released.contains(report->outcome.get_events());
  std::vector<AttemptProgress>& attempts = std::get<ProgressReport>(entry).attempts;
  std::erase_if(attempts, [&](const AttemptProgress& progress) {
    const auto is_released = [&](const auto& verdict) {
      const EventNumber event = progress.events.first + verdict.index;
      return released.contains({event, event + 1});
    };
    return std::ranges::all_of(progress.storing, is_released) &&
           std::ranges::all_of(progress.rejected, is_released);
  });
  return attempts.empty();
}

}  // namespace talvik
