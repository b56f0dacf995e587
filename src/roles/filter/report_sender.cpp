#include "roles/filter/report_sender.h"

namespace talvik {

void ReportSender::send_report(ProgressReport report, Time now) {
  report_time_ = now;
  manager_.send(report);
  if (report.rejected.empty()) return;
  report.build.reset();
  report.times = {};
  const auto [lowest, highest] = std::ranges::minmax(report.rejected, {}, &RejectedEvent::index);
  const EventNumber first = report.events.first;
  entries_.push_back({{first + lowest.index, first + highest.index + 1}, std::move(report)});
}

void ReportSender::send_report(OutcomeReport report, Time now) {
  report_time_ = now;
  manager_.send(report);
  const EventInterval events = report.outcome.get_events();
  entries_.push_back({events, std::move(report)});
}

void ReportSender::repeat_reports() {
  for (const Entry& entry : entries_) {
    std::visit([this](const auto& report) { manager_.send(report); }, entry.report);
  }
}

void ReportSender::release_reports(const ReleaseState& released) {
  std::erase_if(entries_, [&](const Entry& entry) { return released.contains(entry.events); });
}

void ReportSender::release_oldest_reports(EventNumber decided_below) {
  while (!entries_.empty() && entries_.front().events.end <= decided_below) entries_.pop_front();
}

}  // namespace talvik
