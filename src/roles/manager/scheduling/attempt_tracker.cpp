#include "roles/manager/scheduling/attempt_tracker.h"

#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

// Returns `sign` times the build credits that `attempt` uses.
FilterLoad get_build_load(const AttemptTracker::Attempt& attempt, int64_t sign) {
  if (attempt.is_built) return {};
  return {.unbuilt_block_count = sign,
          .unbuilt_event_count = sign * attempt.events.count,
          .unbuilt_byte_count = sign * static_cast<int64_t>(attempt.estimated_bytes)};
}

bool has_events(const FilterLoad& change) {
  return change.unselected_event_count != 0 || change.storing_event_count != 0;
}

}  // namespace

std::span<AttemptTracker::Attempt> AttemptTracker::get_attempts(uint16_t filter) {
  return filter < attempts_.size() ? attempts_[filter] : std::span<Attempt>();
}

AttemptTracker::Attempt* AttemptTracker::find_attempt(uint16_t filter, AttemptId id) {
  const std::span<Attempt> attempts = get_attempts(filter);
  const auto found = std::ranges::find(attempts, id, &Attempt::attempt);
  return found == attempts.end() ? nullptr : &*found;
}

std::optional<EventHolder> AttemptTracker::find_event(uint16_t filter, EventNumber event) const {
  for (const Attempt& attempt : attempts_[filter]) {
    const EventNumber index = event - attempt.events.first;
    if (index < attempt.events.count && attempt.stages[index] != EventStage::kEnded)
      return EventHolder{filter, attempt.stages[index], attempt.start_time};
  }
  return std::nullopt;
}

std::optional<EventHolder> AttemptTracker::find_holder(EventNumber event) const {
  const EventTable::Event& state = events_.get_event(event);
  if (state.has_outcome || state.last_filter >= attempts_.size()) return std::nullopt;
  return find_event(state.last_filter, event);
}

std::optional<EventHolder> AttemptTracker::find_most_advanced_holder(EventNumber event) const {
  const std::optional<EventHolder> latest = find_holder(event);
  if (!latest || events_.get_event(event).assignment_count == 1) return latest;
  for (size_t filter = 0; filter < attempts_.size(); ++filter) {
    const std::optional<EventHolder> holder = find_event(filter, event);
    if (holder && holder->stage == EventStage::kStoring && !filters_.get_filter(filter).is_silent)
      return holder;
  }
  return latest;
}

void AttemptTracker::set_backlog_end(EventNumber event) {
  backlog_end_ = event;
  backlog_count_ = 0;
  for (const std::vector<Attempt>& attempts : attempts_) {
    for (const Attempt& attempt : attempts)
      backlog_count_ += is_backlog(attempt) ? attempt.held_count : 0;
  }
}

void AttemptTracker::add_attempt(uint16_t filter, Attempt attempt) {
  FilterLoad load = get_build_load(attempt, 1);
  load.block_count = 1;
  load.byte_count = static_cast<int64_t>(attempt.estimated_bytes);
  for (uint32_t index = 0; index < attempt.events.count; ++index) {
    if (attempt.stages[index] == EventStage::kEnded) continue;
    ++(attempt.stages[index] == EventStage::kStoring ? load.storing_event_count
                                                     : load.unselected_event_count);
    EventTable::Event& event = events_.get_event(attempt.events.first + index);
    ++event.active_attempt_count;
    if (event.assignment_count < UINT16_MAX) ++event.assignment_count;
    event.last_filter = filter;
    attempt.assignment_count = std::max(attempt.assignment_count, event.assignment_count);
  }
  attempt.held_count = load.count_events();
  if (is_backlog(attempt)) backlog_count_ += attempt.held_count;
  filters_.add_load(filter, load);
  attempts_.resize(filters_.get_size());
  attempts_[filter].push_back(std::move(attempt));
}

void AttemptTracker::mark_built(uint16_t filter, Attempt& attempt) {
  if (attempt.is_built) return;
  filters_.add_load(filter, get_build_load(attempt, -1));
  attempt.is_built = true;
}

void AttemptTracker::advance_events(uint16_t filter, Attempt& attempt,
                                    const AttemptProgress& progress) {
  FilterLoad change;
  for (const KeptVerdict& kept : progress.storing)
    advance_event(attempt, kept.index, EventStage::kStoring, kMaxBlockEvents, change);
  for (const RejectedEvent& rejected : progress.rejected)
    advance_event(attempt, rejected.index, EventStage::kEnded, kMaxBlockEvents, change);
  if (has_events(change)) filters_.add_load(filter, change);
}

void AttemptTracker::advance_event(Attempt& attempt, uint32_t index, EventStage stage,
                                   uint32_t max_block_size, FilterLoad& change) {
  if (index >= attempt.stages.size() || attempt.stages[index] >= stage) return;
  if (stage == EventStage::kStoring) ++change.storing_event_count;
  if (std::exchange(attempt.stages[index], stage) == EventStage::kStoring) {
    --change.storing_event_count;
  } else {
    --change.unselected_event_count;
    if (attempt.is_stalled) --change.stalled_event_count;
  }
  if (stage != EventStage::kEnded) return;
  --attempt.held_count;
  if (is_backlog(attempt)) --backlog_count_;
  const EventNumber number = attempt.events.first + index;
  if (!attempt.is_stalled) deactivate_event(number);
  queue_event(number, orphans_, max_block_size);
}

void AttemptTracker::end_events(uint16_t filter, Attempt& attempt, EventRange events,
                                uint32_t max_block_size) {
  const EventNumber end = std::min(events.get_end(), attempt.events.get_end());
  FilterLoad change;
  for (EventNumber event = std::max(events.first, attempt.events.first); event < end; ++event)
    advance_event(attempt, event - attempt.events.first, EventStage::kEnded, max_block_size,
                  change);
  if (has_events(change)) filters_.add_load(filter, change);
}

void AttemptTracker::drop_events(uint16_t filter, Attempt& attempt) {
  RetryQueue orphans = std::exchange(orphans_, {});
  end_events(filter, attempt, attempt.events);
  orphans_ = std::move(orphans);
}

void AttemptTracker::set_stalled(uint16_t filter, Attempt& attempt, bool is_stalled) {
  if (std::exchange(attempt.is_stalled, is_stalled) == is_stalled) return;
  const int64_t count = std::ranges::count(attempt.stages, EventStage::kUnselected);
  filters_.add_load(filter, {.stalled_event_count = is_stalled ? count : -count});
  for (uint32_t index = 0; index < attempt.events.count; ++index) {
    if (attempt.stages[index] == EventStage::kEnded) continue;
    const EventNumber number = attempt.events.first + index;
    if (is_stalled) {
      deactivate_event(number);
      queue_event(number, hedges_, kMaxBlockEvents);
    } else {
      ++events_.get_event(number).active_attempt_count;
    }
  }
}

void AttemptTracker::deactivate_event(EventNumber number) {
  EventTable::Event& event = events_.get_event(number);
  TALVIK_ASSERT(event.active_attempt_count > 0, "event={} has no active attempt", number);
  --event.active_attempt_count;
}

void AttemptTracker::queue_event(EventNumber number, RetryQueue& queue, uint32_t max_block_size) {
  if (!events_.get_event(number).needs_attempt()) return;
  const auto next = queue.upper_bound(number);
  Retry* previous = next == queue.begin() ? nullptr : &std::prev(next)->second;
  if (previous != nullptr && previous->end >= number &&
      previous->max_block_size == max_block_size) {
    previous->end = std::max(previous->end, number + 1);
  } else {
    queue.emplace_hint(next, number, Retry{number + 1, max_block_size});
  }
}

bool AttemptTracker::is_needed(const Attempt& attempt) {
  for (uint32_t index = attempt.events.count; index-- > 0;) {
    if (attempt.stages[index] != EventStage::kEnded &&
        !events_.get_event(attempt.events.first + index).has_outcome) {
      return true;
    }
  }
  return false;
}

void AttemptTracker::erase_ended_attempts(uint16_t filter) {
  if (filter >= attempts_.size()) return;
  std::erase_if(attempts_[filter], [&](const Attempt& attempt) {
    if (attempt.held_count > 0) return false;
    filters_.add_load(filter, get_build_load(attempt, -1));
    filters_.add_load(
        filter, {.block_count = -1, .byte_count = -static_cast<int64_t>(attempt.estimated_bytes)});
    return true;
  });
}

}  // namespace talvik
