// The part of the scheduler that cuts blocks and sends them to filters.
#include <utility>

#include "plugin/interface/selection_pool.h"
#include "roles/manager/scheduler.h"

namespace talvik {
namespace {

// After a stall, thousands of blocks are due. Sending them in one call would delay the next write
// to the log, and could cost the manager its epoch.
constexpr int64_t kMaxEventsPerCall = 256;
// A backlog adds its age to the budget of a block, up to this.
constexpr Duration kMaxBacklogBudget = 1s;

}  // namespace

Time Scheduler::assign_blocks(EventNumber available_below, uint64_t event_bytes, Time now) {
  if (event_bytes > 0) event_bytes_ = event_bytes;
  if (!has_begun_assigning_ && clock_.get_fired_end() > ledger_.decided_below)
    add_early_outcomes(now);
  track_available_events(available_below, now);
  const FilterPool::Load& load = filters_.get_total_load();
  for (const int64_t max_count = load.count_events() + kMaxEventsPerCall;
       load.count_events() < max_count;) {
    if (assign_retry(attempts_.get_orphans(), false, now)) continue;
    if (assign_retry(attempts_.get_hedges(), true, now)) continue;
    if (const std::optional<Time> due_time = assign_new_block(now)) return *due_time;
  }
  return now;
}

void Scheduler::track_available_events(EventNumber available_below, Time now) {
  Time time = now;
  for (; !available_times_.empty() && available_times_.back().first >= available_below;
       available_times_.pop_back()) {
    time = available_times_.back().second;
  }
  available_times_.emplace_back(available_below, time);
  filters_.get_model().add_available_events(available_below, now);
}

// Assigns one block of the oldest events in `queue`. Returns false if it cannot.
bool Scheduler::assign_retry(AttemptTracker::RetryQueue& queue, bool is_hedge, Time now) {
  for (auto entry = queue.begin(); entry != queue.end();) {
    const AttemptTracker::Retry retry = entry->second;
    EventNumber first = entry->first;
    while (first < retry.end && !events_.get_event(first).needs_attempt()) ++first;
    if (first == retry.end) {
      entry = queue.erase(entry);
      continue;
    }
    // A new manager may adopt events before it has their trigger records.
    if (first >= clock_.get_fired_end()) return false;
    const int64_t held_count = filters_.get_total_load().count_events() - stalled_count_;
    if (is_hedge && first > ledger_.decided_below &&
        !hedge_budget_.has_credit(held_count, max_stalled_count_)) {
      return false;
    }
    std::optional<uint16_t> filter =
        filters_.choose_filter(events_.get_event(first).last_filter, now);
    if (!filter) {
      filter = filters_.choose_filter(std::nullopt, now);
      if (!filter) return false;
      if (is_hedge && attempts_.find_holder(first)) {
        ++entry;
        continue;
      }
    }
    const uint32_t size = std::min(get_block_size(*filter, 0ns, now), retry.max_block_size);
    const EventRange events =
        find_block(first, std::min({retry.end, first + size, clock_.get_fired_end()}));
    queue.erase(entry);
    if (events.get_end() < retry.end) queue.emplace(events.get_end(), retry);
    send_assignment(*filter, events, is_hedge, now);
    return true;
  }
  return false;
}

// Assigns one block from `next_event_` on. If it cannot, returns the time of the next try.
std::optional<Time> Scheduler::assign_new_block(Time now) {
  const EventNumber available_below = available_times_.back().first;
  next_event_ = std::max(next_event_, ledger_.decided_below);
  while (!events_.get_event(next_event_).needs_attempt()) ++next_event_;
  while (available_times_.size() > 1 && available_times_.front().first <= next_event_) {
    available_times_.pop_front();
  }
  if (available_below <= next_event_ || !has_farm_credit()) return kNever;
  const std::optional<uint16_t> filter = filters_.choose_filter(std::nullopt, now);
  if (!filter) return kNever;

  // The wait for a block to fill comes out of its budget. A longer wait is a backlog, which larger
  // blocks clear faster.
  FarmModel& model = filters_.get_model();
  const Time available_time = available_times_.front().second;
  const Duration fill_timeout =
      std::min(config_.flush_timeout,
               config_.block_events > 0
                   ? Duration::max()
                   : model.get_fill_timeout(filters_.get_costs(*filter), ledger_.source_count));
  const Duration fill_time = std::min(now - available_time, fill_timeout);
  const Duration backlog_time = std::min(now - available_time - fill_time, kMaxBacklogBudget);
  const EventNumber full_end = next_event_ + get_block_size(*filter, backlog_time - fill_time, now);
  if (available_below < std::min(full_end, find_boundary(next_event_)) &&
      fill_time < fill_timeout) {
    return available_time + fill_timeout;
  }
  const bool is_probe = config_.block_events == 0 && model.take_probe();
  const EventRange events =
      find_block(next_event_, is_probe ? next_event_ + 1 : std::min(full_end, available_below));
  send_assignment(*filter, events, false, now);
  next_event_ = events.get_end();
  ++statistics_.block_count;
  statistics_.add_events(
      FarmStatistics::kAssignment, events.count,
      (clock_.get_event_age(events.first, now) + clock_.get_event_age(next_event_ - 1, now)) *
          (events.count / 2.0));
  return std::nullopt;
}

bool Scheduler::has_farm_credit() const {
  const FilterPool::Load& load = filters_.get_total_load();
  return filters_.get_model().has_build_credit(load.unbuilt_block_count, load.unbuilt_event_count,
                                               ledger_.source_count);
}

uint32_t Scheduler::get_block_size(uint16_t filter, Duration extra_budget, Time now) const {
  const FilterStatus& status = filters_.get_filter(filter).status;
  const CostModel& costs = filters_.get_costs(filter);
  const FarmModel& model = filters_.get_model();
  const double size =
      config_.block_events > 0
          ? config_.block_events
          : model.get_block_size(costs, model.get_block_budget(costs) + extra_budget,
                                 status.slot_count, filters_.estimate_free_slots(filter, now),
                                 event_bytes_);
  const uint64_t memory_per_event = event_bytes_ + ledger_.source_count * sizeof(FragmentLocation);
  const double max_size = kMaxBlockMemoryShare * static_cast<double>(status.byte_credits) /
                          static_cast<double>(memory_per_event + 1);
  return static_cast<uint32_t>(std::clamp<double>(std::min(size, max_size), 1, kMaxBlockEvents));
}

// Returns the first event after `event` that has another mask or menu.
EventNumber Scheduler::find_boundary(EventNumber event) {
  return std::min(ledger_.find_mask_boundary(event), menus_.find_boundary(event));
}

// Returns the longest block from `first_event` on whose events all need an attempt, under one mask
// and menu.
EventRange Scheduler::find_block(EventNumber first_event, EventNumber max_end) {
  max_end = std::min(max_end, find_boundary(first_event));
  EventRange events{first_event, 1};
  while (events.get_end() < max_end && events_.get_event(events.get_end()).needs_attempt()) {
    ++events.count;
  }
  return events;
}

void Scheduler::send_assignment(uint16_t filter, EventRange events, bool is_hedge, Time now) {
  status_sender_.update_filter(filter, now);
  const FarmModel& model = filters_.get_model();
  Assignment assignment{.epoch = epoch_,
                        .run = ledger_.run,
                        .events = events,
                        .estimated_bytes = event_bytes_ * events.count,
                        .masked_sources = ledger_.get_masked_sources(events.first),
                        .decided_below = ledger_.decided_below,
                        .trigger_incarnation = ledger_.reservation.incarnation,
                        .attempt = ++last_attempt_,
                        .trigger_times = clock_.get_triggers().get_times(events),
                        .menu_id = menus_.announce_menu(filter, events.first),
                        .send_time = now.time_since_epoch(),
                        .report_policy = {model.get_report_interval(), model.get_max_hold_time()},
                        .luminosity_block = menus_.get_luminosity_block(events.first),
                        .trigger_types = clock_.get_triggers().get_types(events)};
  add_attempt(filter,
              {{ledger_.run, assignment.attempt, events, assignment.estimated_bytes, false,
                std::vector(events.count, EventStage::kUnselected)},
               now,
               is_hedge},
              model.get_report_interval());
  assignment.report_policy.awaits_build = !filters_.get_filter(filter).costs ||
                                          !filters_.has_build_credit(filter) || !has_farm_credit();
  transport_.send({Role::kFilter, filter}, assignment);
  if (!is_hedge) return;
  hedge_budget_.charge_hedge(events.count);
  ++hedge_count_;
}

}  // namespace talvik
