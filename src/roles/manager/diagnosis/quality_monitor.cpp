#include "roles/manager/diagnosis/quality_monitor.h"

#include <utility>

namespace talvik {
namespace {

constexpr int64_t kEvidenceCount = 16;
constexpr Duration kMaxSuspension = 3s;
constexpr Duration kSuspensionInterval = 30s;
constexpr Duration kMaxRetryTime = 5min;

/// Returns the number of incomplete events that were selected, as they lack only masked sources.
uint64_t count_masked_acceptances(const BlockOutcome& outcome) {
  if (std::ranges::count(outcome.missing, MissingReason::kMasked, &MissingRange::reason) == 0)
    return 0;
  std::vector<EventInterval> unselected;
  for (const MissingRange& range : outcome.missing) {
    if (range.reason != MissingReason::kMasked)
      unselected.push_back({range.first_index, uint64_t{range.first_index} + range.count});
  }
  std::ranges::sort(unselected, {}, &EventInterval::first);
  auto indices = unselected.begin();
  uint64_t event_count = 0;
  for (const KeptEvent& event : outcome.kept) {
    while (indices != unselected.end() && indices->end <= event.index) ++indices;
    const bool is_selected = indices == unselected.end() || event.index < indices->first;
    if (is_selected && (event.flags & kEventIncomplete) != 0) ++event_count;
  }
  return event_count;
}

}  // namespace

void QualityMonitor::handle_commit(const LedgerEntry& entry) {
  for (const LedgerRecord& record : entry.records) {
    if (const auto* outcome = std::get_if<BlockOutcome>(&record)) {
      add_outcome(*outcome);
    } else if (const auto* kept = std::get_if<KeptEvents>(&record)) {
      for_each_outcome(*kept, [this](const BlockOutcome& part) { add_outcome(part); });
    } else if (const auto* rejected = std::get_if<RejectedEvents>(&record)) {
      if (suspects_.empty()) continue;
      for (const auto& [events, filter, assignment_count] : rejected->unpack_ranges()) {
        add_verdicts(filter, events.first, 0, static_cast<int64_t>(events.end - events.first));
      }
    } else if (const auto* change = std::get_if<FilterChange>(&record)) {
      clear_suspect(change->filter);
    } else if (std::holds_alternative<RunStart>(record)) {
      missing_fragments_.clear();
      selection_errors_.clear();
      masked_accepted_count_ = 0;
      clear_suspects();
    }
  }
}

void QualityMonitor::add_outcome(const BlockOutcome& outcome) {
  masked_accepted_count_ += count_masked_acceptances(outcome);
  bool has_unselected_events = false;
  for (const MissingRange& range : outcome.missing) {
    if (range.reason == MissingReason::kMasked) continue;
    has_unselected_events = true;
    last_missing_source_ = range.source;
    MissingFragments& missing = missing_fragments_[range.source];
    if (range.reason == MissingReason::kLost) missing.lost += range.count;
    if (range.reason == MissingReason::kCorrupt) missing.corrupt += range.count;
    if (range.reason == MissingReason::kDesynchronized) missing.desynchronized += range.count;
  }
  unselected_share_.add_sample(has_unselected_events ? 1 : 0, outcome.event_count);
  int64_t error_count = 0;
  for (const KeptEvent& event : outcome.kept) {
    if ((event.flags & kEventSelectionError) == 0) continue;
    ++selection_errors_[outcome.filter];
    // With paths, it only lacks the products of its first verdict, which is no fault of the filter.
    if (event.get_paths().empty()) ++error_count;
  }
  add_verdicts(outcome.filter, outcome.first_event, error_count,
               has_unselected_events ? 0 : outcome.event_count - error_count);
}

void QualityMonitor::add_verdicts(uint16_t filter, EventNumber event, int64_t error_count,
                                  int64_t success_count) {
  if (error_count > 0 || suspects_.contains(filter)) {
    Suspect& suspect = suspects_[filter];
    if (event < suspect.first_event) return;
    const int64_t floor = suspect.phase == Suspect::kRetried ? -kEvidenceCount : 0;
    suspect.error_excess =
        std::clamp(suspect.error_excess + error_count - success_count, floor, 2 * kEvidenceCount);
    return;
  }
  control_count_ += success_count;
  control_event_ = std::max(control_event_, success_count > 0 ? event : 0);
}

void QualityMonitor::update_exclusions(EventNumber next_event, Time now) {
  if (suspects_.empty()) return;
  size_t working_count = 0;
  size_t failing_count = 0;
  for (size_t index = 0; index < filters_.get_size(); ++index) {
    const FilterState& filter = filters_.get_filter(index);
    if (!filter.connected) clear_suspect(index);
    if (filter.is_excluded(Exclusion::kFailing)) ++failing_count;
    if (filter.exclusions.none() && filter.has_reported_within(kReportTimeout, now))
      ++working_count;
  }
  if (working_count == 0) return clear_suspects();
  for (auto entry = suspects_.begin(); entry != suspects_.end();) {
    auto& [filter, suspect] = *entry;
    if (next_event < suspect.first_event) {  // Only a backlog is left.
      suspect.first_event = next_event;
      control_event_ = 0;
    }
    const bool was_excluded = suspect.is_excluded();
    // Suspensions, which have no evidence yet, take about half of the farm at most.
    const bool may_exclude =
        working_count > 1 && (suspect.phase == Suspect::kRetried || failing_count < working_count);
    const bool is_suspected = advance_phase(suspect, may_exclude, next_event, now);
    if (suspect.is_excluded() != was_excluded) {
      filters_.set_excluded(filter, Exclusion::kFailing, !was_excluded);
    }
    if (suspect.is_excluded() && !was_excluded) {
      ++failing_count;
      --working_count;
    }
    entry = is_suspected ? std::next(entry) : suspects_.erase(entry);
  }
}

bool QualityMonitor::advance_phase(Suspect& suspect, bool may_exclude, EventNumber next_event,
                                   Time now) const {
  const bool is_failing = may_exclude && suspect.error_excess >= kEvidenceCount;
  const bool is_due = now >= suspect.deadline;
  switch (suspect.phase) {
    case Suspect::kWatched:
      if (!is_failing || !is_due) return suspect.error_excess > 0;
      suspect = {Suspect::kSuspended, 0, next_event, control_count_, now + kMaxSuspension};
      return true;
    case Suspect::kSuspended:
      if (control_event_ < suspect.first_event) suspect.control_count = control_count_;
      if (control_count_ - suspect.control_count >= kEvidenceCount) {
        suspect = {Suspect::kRetried, 0, next_event, 0, now + kMaxRetryTime};
      } else if (is_due) {
        suspect = {Suspect::kWatched, kEvidenceCount, next_event, 0, now + kSuspensionInterval};
      }
      return true;
    case Suspect::kRetried:
      if (is_failing) suspect.phase = Suspect::kExcluded;
      return is_failing || (suspect.error_excess > -kEvidenceCount && !is_due);
    default:
      return true;
  }
}

void QualityMonitor::restore_exclusion(uint16_t filter, const FilterExclusion& exclusion,
                                       const LedgerState& ledger) {
  if (exclusion.run != ledger.run) return;
  notified_filters_.insert(filter);
  const auto change =
      std::ranges::find(ledger.filter_changes, filter, &CommittedFilterChange::filter);
  if (change != ledger.filter_changes.end() && change->sequence > exclusion.sequence) return;
  suspects_[filter] = {Suspect::kExcluded};
  filters_.set_excluded(filter, Exclusion::kFailing, true);
}

void QualityMonitor::send_exclusions(const FilterExclusion& exclusion, Transport& transport) {
  std::set<uint16_t> failing_filters = list_failing_filters();
  for (const uint16_t filter : failing_filters) {
    if (notified_filters_.erase(filter) == 0) transport.send({Role::kFilter, filter}, exclusion);
  }
  for (const uint16_t filter : std::exchange(notified_filters_, std::move(failing_filters)))
    transport.send({Role::kFilter, filter}, FilterExclusion{exclusion.epoch});
}

std::set<uint16_t> QualityMonitor::list_failing_filters() const {
  std::set<uint16_t> indices;
  for (const auto& [filter, suspect] : suspects_) {
    if (suspect.phase == Suspect::kExcluded) indices.insert(filter);
  }
  return indices;
}

void QualityMonitor::clear_suspect(uint16_t filter) {
  if (suspects_.erase(filter) > 0) filters_.set_excluded(filter, Exclusion::kFailing, false);
}

void QualityMonitor::clear_suspects() {
  while (!suspects_.empty()) clear_suspect(suspects_.begin()->first);
}

std::optional<SourceId> QualityMonitor::get_flooding_source() const {
  return unselected_share_.get_value() > 0.5 ? std::optional(last_missing_source_) : std::nullopt;
}

void QualityMonitor::fill_reports(ClusterStatus& status) const {
  status.selected_events = status.counts.accepted + status.counts.rejected + masked_accepted_count_;
  for (const auto& [source, missing] : missing_fragments_) {
    if (source < status.readouts.size()) status.readouts[source].missing = missing;
  }
  for (const auto& [filter, error_count] : selection_errors_) {
    if (filter < status.filters.size()) status.filters[filter].selection_errors = error_count;
  }
  for (const uint16_t filter : list_failing_filters()) {
    if (filter < status.filters.size()) status.filters[filter].failing = true;
  }
}

}  // namespace talvik
