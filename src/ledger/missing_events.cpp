#include "ledger/missing_events.h"

#include "ledger/records.h"

namespace talvik {
namespace {

constexpr size_t kMinRowIntervalCount = 4;

}  // namespace

void MissingEventTable::add_outcome(const BlockOutcome& outcome, size_t max_interval_count) {
  for (const MissingRange& range : outcome.missing) {
    if (range.reason == MissingReason::kMasked) continue;
    auto row = std::ranges::lower_bound(rows, range.source, {}, &Row::source);
    if (row == rows.end() || row->source != range.source) row = rows.insert(row, Row{range.source});
    const EventNumber first = outcome.first_event + range.first_index;
    const EventInterval added{first, first + range.count};
    std::vector<EventInterval>& events = row->events;
    add_intervals(events, {&added, 1});
    const size_t max_count = std::max(max_interval_count / rows.size(), kMinRowIntervalCount);
    if (events.size() <= max_count) continue;
    const auto first_kept = events.end() - static_cast<ptrdiff_t>(max_count - max_count / 4);
    first_kept->first = events.front().first;
    events.erase(events.begin(), first_kept);
  }
}

void MissingEventTable::remove_below(SourceId source, EventNumber end_event) {
  const auto row = std::ranges::lower_bound(rows, source, {}, &Row::source);
  if (row != rows.end() && row->source == source) remove_events_below(row->events, end_event);
}

std::span<const EventInterval> MissingEventTable::get_events(SourceId source) const {
  const auto row = std::ranges::lower_bound(rows, source, {}, &Row::source);
  if (row == rows.end() || row->source != source) return {};
  return row->events;
}

}  // namespace talvik
