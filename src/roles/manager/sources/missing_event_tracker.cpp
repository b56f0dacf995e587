#include "roles/manager/sources/missing_event_tracker.h"

namespace talvik {
namespace {

constexpr size_t kMaxIntervalCount = 1 << 20;
constexpr size_t kMaxStatusIntervalCount = 8192;

}  // namespace

void MissingEventTracker::handle_commit(const LedgerEntry& entry) {
  for (const LedgerRecord& record : entry.records) {
    if (std::holds_alternative<RunStart>(record)) unacknowledged_ = {};
    // The other records of outcomes lack only masked sources.
    if (const auto* outcome = std::get_if<BlockOutcome>(&record))
      unacknowledged_.add_outcome(*outcome, kMaxIntervalCount);
  }
}

void MissingEventTracker::handle_status(SourceId source, const ReadoutStatus& status) {
  if (status.run == ledger_.run)
    unacknowledged_.remove_below(source, std::min(status.freed_below, ledger_.decided_below));
}

bool MissingEventTracker::affects_status(SourceId source, const ManagerStatus& status) const {
  return ledger_.is_run_open() &&
         (has_unacknowledged_events(source) ||
          (status.is_count_final && !ledger_.missing_events.value.get_events(source).empty()));
}

void MissingEventTracker::fill_status(SourceId source, ManagerStatus& status) const {
  if (!affects_status(source, status)) return;
  if (const auto all = ledger_.missing_events.value.get_events(source); !all.empty())
    status.missing_end = all.back().end;
  std::span<const EventInterval> events = unacknowledged_.get_events(source);
  if (events.size() > kMaxStatusIntervalCount) {
    ReleaseState& released = status.released;
    released.below = std::min(released.below, events[kMaxStatusIntervalCount].first);
    while (!released.undecided.empty() && released.undecided.back().end >= released.below) {
      released.below = std::min(released.below, released.undecided.back().first);
      released.undecided.pop_back();
    }
    events = events.first(kMaxStatusIntervalCount);
  }
  status.missing_events.assign(events.begin(), events.end());
}

}  // namespace talvik
