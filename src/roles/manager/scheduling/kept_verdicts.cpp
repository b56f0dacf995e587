#include "roles/manager/scheduling/kept_verdicts.h"

namespace talvik {
namespace {

// Of the paths in one Assignment, before its last event.
constexpr size_t kMaxPathBytes = 1 << 20;

}  // namespace

void KeptVerdicts::add_verdict(const ProgressReport& report, EventNumber event,
                               const KeptVerdict& kept) {
  const auto [element, is_new] = verdicts_.try_emplace(event);
  if (!is_new && is_valid(event, element->second)) return;
  element->second = {kept, report.masked_sources, report.menu_id, report.trigger_incarnation};
}

bool KeptVerdicts::contradicts_paths(EventNumber event, const PathList& fired_paths) const {
  const auto element = verdicts_.find(event);
  return element != verdicts_.end() && element->second.kept.fired_paths != fired_paths &&
         is_valid(event, element->second);
}

EventNumber KeptVerdicts::find_block_end(EventInterval events) const {
  size_t byte_count = 0;
  for (auto element = verdicts_.lower_bound(events.first);
       element != verdicts_.end() && element->first < events.end; ++element) {
    if (byte_count > kMaxPathBytes) return element->first;
    byte_count += PathView(element->second.kept.fired_paths).size_bytes();
  }
  return events.end;
}

std::vector<KeptVerdict> KeptVerdicts::list_verdicts(EventRange events) const {
  std::vector<KeptVerdict> verdicts;
  for (auto element = verdicts_.lower_bound(events.first);
       element != verdicts_.end() && element->first < events.get_end(); ++element) {
    const auto& [event, verdict] = *element;
    if (is_valid(event, verdict)) verdicts.emplace_back(verdict.kept).index = event - events.first;
  }
  return verdicts;
}

void KeptVerdicts::handle_commit(const LedgerEntry& entry) {
  verdicts_.erase(verdicts_.begin(), verdicts_.lower_bound(ledger_.decided_below));
  // Fresh events overtake a backlog for minutes.
  for (const LedgerRecord& record : entry.records) {
    if (verdicts_.empty() || std::holds_alternative<RejectedEvents>(record)) continue;
    for_each_outcome(record, [this](const BlockOutcome& outcome) {
      const EventInterval events = outcome.get_events();
      verdicts_.erase(verdicts_.lower_bound(events.first), verdicts_.lower_bound(events.end));
    });
  }
}

// True if `event` would be selected now from the same fragments and with the same menu.
bool KeptVerdicts::is_valid(EventNumber event, const Verdict& verdict) const {
  // A generator that has lost its record may give the number to a trigger with another stamp.
  const std::optional<Duration> time = clock_.get_triggers().find_time(event);
  const bool is_same_event = verdict.trigger_incarnation == ledger_.reservation.incarnation ||
                             !time || verdict.kept.trigger_time < 0ns ||
                             time == verdict.kept.trigger_time;
  return is_same_event && menus_.has_menu({event, event + 1}, verdict.menu_id) &&
         verdict.masked_sources == ledger_.get_masked_sources(event);
}

}  // namespace talvik
