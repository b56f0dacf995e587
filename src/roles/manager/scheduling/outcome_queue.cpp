#include "roles/manager/scheduling/outcome_queue.h"

#include <utility>

#include "base/radix_sort.h"

namespace talvik {
namespace {

constexpr size_t kMaxPackedRangeBytes = 12;
constexpr size_t kMaxPathCountsPerEntry = 32768;

bool can_merge_ranges(const RejectedRange& first, const RejectedRange& second) {
  return first.events.end == second.events.first && first.filter == second.filter &&
         first.assignment_count == second.assignment_count;
}

}  // namespace

void OutcomeQueue::add_rejected(const ProgressReport& report, const AttemptProgress& progress,
                                const RejectedEvent& event, uint16_t filter,
                                uint16_t assignment_count, Time now) {
  auto group = std::ranges::find_if(rejected_, [&](const RejectedGroup& candidate) {
    return candidate.trigger_incarnation == report.trigger_incarnation &&
           candidate.masked_sources == report.masked_sources &&
           candidate.menu_id == report.menu_id && candidate.exempt_sources == report.exempt_sources;
  });
  if (group == rejected_.end()) {
    group = rejected_.insert(group, {report.trigger_incarnation, report.masked_sources,
                                     report.menu_id, report.exempt_sources});
  }
  std::vector<Rejected>& arrivals = group->arrivals;
  const EventNumber number = progress.events.first + event.index;
  if (arrivals.empty() || event.index == 0 || arrivals.back().event_count == UINT16_MAX ||
      !can_merge_ranges(arrivals.back().get_range(),
                        {{number, number}, filter, assignment_count})) {
    arrivals.emplace_back() = {number, 0, now, filter, assignment_count, 0, event.index == 0};
  }
  ++arrivals.back().event_count;
  arrivals.back().payload_bytes += event.payload_bytes;
  events_.get_event(number).selection_time = event.selection_time;
  if (!event.fired_paths.empty()) group->details[number].fired_paths = event.fired_paths;
  const auto late = std::ranges::find(progress.late_verdicts, event.index, &LateVerdict::index);
  if (late != progress.late_verdicts.end())
    group->details[number].times = {late->attempt, late->slot, 0, now};
}

void OutcomeQueue::clear() {
  rejected_.clear();
  stored_.clear();
}

std::vector<EventInterval> OutcomeQueue::collect_records(std::vector<LedgerRecord>& records,
                                                         EventNumber durable_end, Time now) {
  collection_time_ = now;
  collected_bytes_ = 0;
  durable_end = menus_.collect_starts(records, durable_end);
  const size_t max_rejected_bytes = get_max_rejected_bytes();
  for (RejectedGroup& group : rejected_) {
    collect_rejected(group, records, durable_end, max_rejected_bytes);
  }
  std::erase_if(rejected_, [](const RejectedGroup& group) { return group.outcomes.empty(); });
  collect_stored(records, durable_end);
  menus_.collect_counts(records);
  return std::exchange(refused_events_, {});
}

// A backlog of both kinds of outcome drains at the same pace, so that events commit about in order.
size_t OutcomeQueue::get_max_rejected_bytes() const {
  const size_t max_bytes = size_limit_.get_max_bytes();
  if (stored_.empty()) return max_bytes;
  size_t rejected_bytes = 0;
  for (const RejectedGroup& group : rejected_) {
    rejected_bytes += (group.arrivals.size() + group.outcomes.size()) * kMaxPackedRangeBytes;
  }
  const size_t stored_bytes =
      stored_.size() * estimate_encoded_size(stored_.front().report.outcome);
  return 1 + max_bytes * rejected_bytes / (rejected_bytes + stored_bytes);
}

// The path counts have a limit of their own: those of one luminosity block can exceed `max_bytes`,
// and further outcomes of that block add nothing to them.
bool OutcomeQueue::has_room(size_t max_bytes) const {
  return collected_bytes_ < max_bytes && menus_.get_uncollected_count() < kMaxPathCountsPerEntry;
}

void OutcomeQueue::collect_rejected(RejectedGroup& group, std::vector<LedgerRecord>& records,
                                    EventNumber durable_end, size_t max_bytes) {
  sort_by_integer_key(group.arrivals, [](const Rejected& outcome) { return outcome.first_event; });
  const auto first_arrival =
      group.outcomes.insert(group.outcomes.end(), group.arrivals.begin(), group.arrivals.end());
  std::ranges::inplace_merge(group.outcomes, first_arrival, {}, &Rejected::first_event);
  group.arrivals.clear();
  RejectedEvents record{.run = ledger_.run};
  std::ranges::set_difference(group.masked_sources, group.exempt_sources,
                              std::back_inserter(record.masked_sources));
  std::vector<RejectedRange> ranges;
  ranges.reserve(std::min(group.outcomes.size(), max_bytes / kMaxPackedRangeBytes + 1));
  const uint64_t incarnation = ledger_.reservation.incarnation;
  EventNumber current_end = 0;  // The next outcomes below it are known to be current.
  auto outcome = group.outcomes.begin();
  for (; outcome != group.outcomes.end() && has_room(max_bytes); ++outcome) {
    const RejectedRange range = outcome->get_range();
    const EventInterval events = range.events;
    if (events.end > current_end) {
      // A kept event keeps its verdict if the trigger restarts, so a second draw for the rejected
      // ones would raise the rate of a random path.
      const bool is_of_earlier_trigger = group.trigger_incarnation != incarnation;
      if (is_of_earlier_trigger && events.end > clock_.get_fired_end() &&
          events.end <= ledger_.reservation.issued_end) {
        break;  // The new process has yet to send their records.
      }
      const bool is_unchanged = is_of_earlier_trigger &&
                                events.end <= ledger_.reservation.issued_end &&
                                clock_.are_records_unchanged(group.trigger_incarnation, events);
      if (!is_current(events, is_unchanged ? incarnation : group.trigger_incarnation,
                      group.masked_sources, group.menu_id)) {
        refused_events_.push_back(events);
        group.details.erase(group.details.begin(), group.details.lower_bound(events.end));
        continue;
      }
      current_end = is_of_earlier_trigger ? 0
                                          : std::min(ledger_.find_mask_boundary(events.first),
                                                     menus_.find_boundary(events.first));
    }
    if (events.end > durable_end) break;
    // Verdicts arrive out of order, so the longer they wait, the fewer ranges they need.
    if (!ranges.empty() && !outcome->starts_block && can_merge_ranges(ranges.back(), range)) {
      ranges.back().events.end = events.end;
    } else {
      ranges.push_back(range);
    }
    record.payload_bytes += outcome->payload_bytes;
    collected_bytes_ += kMaxPackedRangeBytes;
    count_rejected(group, *outcome);
  }
  group.outcomes.erase(group.outcomes.begin(), outcome);
  if (ranges.empty()) return;
  record.pack_ranges(ranges);
  records.emplace_back(std::move(record));
}

// `outcome` is the first one of `group` that has been neither counted nor refused.
void OutcomeQueue::count_rejected(RejectedGroup& group, const Rejected& outcome) {
  const EventInterval events = outcome.get_range().events;
  for (EventNumber event = events.first; event < events.end; ++event) {
    if (const auto first = group.details.begin();
        first != group.details.end() && first->first == event) {
      const RejectionDetails details = std::move(group.details.extract(first).mapped());
      menus_.count_paths(event, details.fired_paths, {});
      if (details.times) {
        timer_.add_event(event, *details.times);
        continue;
      }
    }
    timer_.add_event(event, events_.get_event(event).selection_time.get_microseconds());
  }
  menus_.count_unknown_types(events);
  count_collected(events, outcome.report_time);
}

void OutcomeQueue::count_stored(const Stored& stored) {
  const auto& [report, report_time] = stored;
  for (size_t index = 0; index < report.outcome.kept.size(); ++index) {
    const KeptEvent& kept = report.outcome.kept[index];
    const EventNumber event = report.outcome.first_event + kept.index;
    const PathList& fired_paths = report.fired_paths.at(index);
    menus_.count_paths(event, fired_paths, kept.get_paths());
    if (!fired_paths.empty()) menus_.count_unknown_types({event, event + 1});
    const SlotTimes slot =
        index < report.slot_times.size() ? report.slot_times[index] : SlotTimes{};
    timer_.add_event(
        event, {report.attempt_times, slot, to_microseconds(report.storage_time), report_time});
    count_collected({event, event + 1}, report_time);
  }
}

void OutcomeQueue::collect_stored(std::vector<LedgerRecord>& records, EventNumber durable_end) {
  std::vector<Stored> deferred;
  for (; !stored_.empty() && has_room(size_limit_.get_max_bytes()); stored_.pop_front()) {
    OutcomeReport& report = stored_.front().report;
    if (collect_gaps(report, records)) break;  // The outcome follows in the next entry.
    const EventInterval events = report.outcome.get_events();
    const bool is_refused = !is_committable(report);
    if (!is_refused && events.end > durable_end) {
      deferred.push_back(std::move(stored_.front()));
      continue;
    }
    BlockOutcome& batch = report.outcome;
    if (!is_refused) count_stored(stored_.front());
    const size_t size = estimate_encoded_size(batch);
    LedgerRecord record = has_several_parts(batch) ? LedgerRecord(KeptEvents{std::move(batch)})
                                                   : LedgerRecord(std::move(batch));
    if (is_refused) {
      for_each_outcome(record,
                       [&](const auto& part) { refused_events_.push_back(part.get_events()); });
    } else {
      collected_bytes_ += size;
      records.push_back(std::move(record));
    }
  }
  std::ranges::move(deferred, std::back_inserter(stored_));
}

// Returns true if the ledger lacks any of the gaps of `report`.
bool OutcomeQueue::collect_gaps(const OutcomeReport& report,
                                std::vector<LedgerRecord>& records) const {
  const size_t initial_count = records.size();
  for (const SourceChange& gap : report.gaps) {
    if (gap.source < ledger_.gap_ends.size() && gap.event > ledger_.gap_ends[gap.source]) {
      records.emplace_back(SourceChange{ledger_.run, gap.source, SourceChange::kGap, gap.event});
    }
  }
  return records.size() > initial_count;
}

// True if `events` would be assigned now as they were.
bool OutcomeQueue::is_current(EventInterval events, uint64_t trigger_incarnation,
                              const std::vector<SourceId>& masked_sources, uint64_t menu_id) const {
  // A trigger that has lost its record may have given these numbers to other events.
  return trigger_incarnation == ledger_.reservation.incarnation &&
         menus_.has_menu(events, menu_id) &&
         ledger_.find_mask_boundary(events.first) >= events.end &&
         masked_sources == ledger_.get_masked_sources(events.first);
}

bool OutcomeQueue::is_committable(const OutcomeReport& report) const {
  const BlockOutcome& outcome = report.outcome;
  for (size_t copy = 0; copy < outcome.storage_nodes.size(); ++copy) {
    const StorageState node = ledger_.get_storage(outcome.storage_nodes[copy]);
    if (!node.up || node.incarnation != report.storage_incarnations[copy]) return false;
  }
  std::vector<SourceId> masked_sources = report.exempt_sources;
  for (const MissingRange& missing : outcome.missing) {
    // The source has returned, so a further attempt may find its fragments.
    if (missing.reason == MissingReason::kDown && !ledger_.is_down(missing.source)) return false;
    if (missing.reason == MissingReason::kMasked) masked_sources.push_back(missing.source);
  }
  std::ranges::sort(masked_sources);
  return is_current(outcome.get_events(), report.trigger_incarnation, masked_sources,
                    report.menu_id);
}

void OutcomeQueue::count_collected(EventInterval events, Time report_time) {
  collected_event_count_ += events.end - events.first;
  collected_time_sum_ +=
      report_time.time_since_epoch() * static_cast<double>(events.end - events.first);
}

std::optional<double> OutcomeQueue::handle_commit(FarmStatistics& statistics, Time now) {
  const uint64_t event_count = std::exchange(collected_event_count_, 0);
  if (event_count == 0) return std::nullopt;
  size_limit_.add_commit(collected_bytes_, now - collection_time_);
  const std::chrono::duration<double> time_sum =
      now.time_since_epoch() * static_cast<double>(event_count) -
      std::exchange(collected_time_sum_, {});
  statistics.add_events(FarmStatistics::kCommit, event_count, time_sum);
  return time_sum.count() / static_cast<double>(event_count);
}

}  // namespace talvik
