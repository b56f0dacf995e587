#include "roles/manager/sources/resync_monitor.h"

#include <algorithm>
#include <set>

namespace talvik {
namespace {

// A counter that lags spoils every later event. A few wrong stamps are not worth any dead time.
constexpr uint64_t kMinDesynchronizedCount = 8;
// From the end of a resync to the next request. A source that is synchronized after this time has
// recovered; for one that is not, each further resync multiplies the interval by 4.
constexpr Duration kMinResyncInterval = 1s;
constexpr uint32_t kMaxBackoffExponent = 3;
// The suspect of the events whose stamps differ without a trigger record.
constexpr SourceId kUnknownSource = UINT16_MAX;

Duration get_resync_interval(uint32_t resync_count) {
  const uint32_t exponent = std::clamp(resync_count, 1U, kMaxBackoffExponent + 1) - 1;
  return kMinResyncInterval * (1 << (2 * exponent));
}

// Without its trigger record, an event whose stamps differ lacks every source, the
// healthy ones too.
bool may_have_tied_stamps(const BlockOutcome& outcome, const LedgerState& ledger) {
  if (outcome.first_event >= ledger.trigger.lost_record_end) return false;
  std::set<SourceId> sources;
  for (const MissingRange& range : outcome.missing) sources.insert(range.source);
  return sources.size() == ledger.source_count;
}

}  // namespace

void ResyncMonitor::handle_triggers(const TriggerSpan& span) {
  const auto last = std::find(span.types.rbegin(), span.types.rend(), kUnknownTriggerType);
  if (last == span.types.rend()) return;
  unknown_type_end_ =
      std::max<EventNumber>(unknown_type_end_, span.events.first + (span.types.rend() - last));
}

// Earlier events precede the last reset, or have substitute stamps. A trigger with a record lacks a
// type only if the cluster file does not list it.
EventNumber ResyncMonitor::get_first_relevant_event() const {
  return std::max(ledger_.trigger.counter_origin,
                  std::min(unknown_type_end_, ledger_.trigger.lost_record_end));
}

void ResyncMonitor::handle_commit(const LedgerEntry& entry, Time now) {
  for (const LedgerRecord& record : entry.records) {
    if (const auto* resync = std::get_if<Resync>(&record);
        resync != nullptr && resync->counter_origin) {
      reset_time_ = now;
      for (auto& [source, suspect] : suspects_) {
        if (suspect.desynchronized_count > 0) suspect = {.resync_count = suspect.resync_count + 1};
      }
    } else if (const auto* change = std::get_if<SourceChange>(&record)) {
      if (change->kind == SourceChange::kUnmask) suspects_.erase(change->source);
    } else if (std::holds_alternative<RunStart>(record)) {
      suspects_.clear();
      unknown_type_end_ = 0;
    } else if (!suspects_.empty() || std::holds_alternative<BlockOutcome>(record)) {
      for_each_outcome(record, [&](const BlockOutcome& outcome) { add_outcome(outcome, now); });
    }
  }
}

// The last events of a block show whether a source is still desynchronized. If the trigger stops
// after them, a counter that lags never reaches the very last, whose fragment is lost. Blocks
// commit in any order, and those before a reset may commit after it.
void ResyncMonitor::add_outcome(const BlockOutcome& outcome, Time now) {
  const EventNumber end_event = outcome.get_events().end;
  const EventNumber origin = get_first_relevant_event();
  if (end_event <= origin) return;
  if (may_have_tied_stamps(outcome, ledger_)) return add_unrecorded_outcome(outcome);
  std::vector<MissingRange> ranges = outcome.missing;
  std::ranges::sort(ranges, std::greater(), &MissingRange::first_index);
  // From its index on, a source has no valid fragment.
  std::map<SourceId, uint32_t> tail_indices;
  for (const MissingRange& range : ranges) {
    const auto tail = tail_indices.find(range.source);
    if (range.first_index + range.count <
        (tail != tail_indices.end() ? tail->second : outcome.event_count))
      continue;
    tail_indices[range.source] = range.first_index;
    const EventNumber first_event = std::max(outcome.first_event + range.first_index, origin);
    const EventNumber range_end = outcome.first_event + range.first_index + range.count;
    if (range.reason != MissingReason::kDesynchronized || range_end <= first_event) continue;
    Suspect& suspect = suspects_[range.source];
    if (suspect.desynchronized_count == 0) suspect.first_event = first_event;
    suspect.desynchronized_count += range_end - first_event;
  }
  for (auto element = suspects_.begin(); element != suspects_.end();) {
    auto& [source, suspect] = *element;
    const bool is_valid =
        source == kUnknownSource
            ? !has_counter_mismatch_ &&
                  (tail_indices.empty() || outcome.first_event >= ledger_.trigger.lost_record_end)
            : !tail_indices.contains(source) && is_verified_(source);
    const bool is_cleared = end_event > suspect.first_event && is_valid;
    if (is_cleared) suspect.desynchronized_count = 0;
    const bool has_recovered = is_cleared && now >= reset_time_ + kMinResyncInterval;
    element = has_recovered ? suspects_.erase(element) : std::next(element);
  }
}

// Counts the last events of the block, as far as their stamps differ.
void ResyncMonitor::add_unrecorded_outcome(const BlockOutcome& outcome) {
  const EventNumber end_event = outcome.get_events().end;
  EventNumber first_event = end_event;
  for (const MissingRange& range : outcome.missing) {
    if (range.reason == MissingReason::kDesynchronized &&
        range.first_index + range.count == outcome.event_count) {
      first_event = std::min(first_event, outcome.first_event + range.first_index);
    }
  }
  first_event = std::max(first_event, get_first_relevant_event());
  Suspect& suspect = suspects_[kUnknownSource];
  if (first_event > outcome.first_event && first_event > suspect.first_event)
    suspect.desynchronized_count = 0;
  if (suspect.desynchronized_count == 0) suspect.first_event = suspect.end_event = first_event;
  if (suspect.desynchronized_count < kMinDesynchronizedCount)
    suspect.end_event = std::max(suspect.end_event, end_event);
  suspect.desynchronized_count += end_event - first_event;
}

IndexList ResyncMonitor::find_desynchronized_sources(EventNumber next_trigger) const {
  IndexList sources;
  for (const auto& [source, suspect] : suspects_) {
    if (source != kUnknownSource && suspect.desynchronized_count >= kMinDesynchronizedCount &&
        !ledger_.is_down(source) && !ledger_.is_masked(source, next_trigger)) {
      sources.push_back(source);
    }
  }
  return sources;
}

bool ResyncMonitor::admit_resync(const IndexList& sources, Time now) {
  const bool is_due = std::ranges::any_of(sources, [&](SourceId source) {
    return ledger_.trigger.resync_count == 0 ||
           now >= reset_time_ + get_resync_interval(suspects_[source].resync_count);
  });
  if (!is_due) return false;
  // The outcomes do not show a masked source, nor what an earlier manager has found.
  for (const SourceId source : sources) ++suspects_[source].desynchronized_count;
  return true;
}

bool ResyncMonitor::admit_unattributed_resync(Time now, bool has_counter_mismatch) {
  has_counter_mismatch_ = has_counter_mismatch;
  if (has_counter_mismatch) return admit_resync({kUnknownSource}, now);
  // Events whose stamps differ need no selection, so they commit before the complete ones between
  // them.
  const auto suspect = suspects_.find(kUnknownSource);
  return suspect != suspects_.end() &&
         suspect->second.desynchronized_count >= kMinDesynchronizedCount &&
         ledger_.find_undecided(suspect->second.first_event).first >= suspect->second.end_event &&
         admit_resync({kUnknownSource}, now);
}

}  // namespace talvik
