// The part of the scheduler that cuts blocks and sends them to filters.
#include <utility>

#include "plugin/interface/selection_pool.h"
#include "roles/manager/scheduling/scheduler.h"

namespace talvik {
namespace {

// After a stall, thousands of blocks are due. Sending them in one call would delay the next write
// to the log, and could cost the manager its epoch.
constexpr int64_t kMaxEventsPerCall = 256;
// A block waits for its last fragment. Behind a late source, a larger one has only delivered
// events.
constexpr uint64_t kMaxUndeliveredBlockEvents = 64;
// The report of a larger block would be most of the queue that an overloaded manager keeps.
constexpr Duration kBlockAdmissionTime = 25ms;

}  // namespace

Time Scheduler::assign_blocks(EventNumber available_below, uint64_t event_bytes, Time now) {
  // Early in a run, `event_bytes` lacks the readouts that have not reported a size.
  event_bytes_ = std::max(event_bytes, filters_.get_model().get_built_event_bytes());
  if (!has_begun_assigning_ && clock_.get_fired_end() > ledger_.decided_below)
    add_early_outcomes(now);
  track_available_events(available_below, now);
  const FilterLoad& load = filters_.get_total_load();
  for (const int64_t max_count = load.count_events() + kMaxEventsPerCall;
       load.count_events() < max_count;) {
    if (const Time time = admission_.request_admission(now); time > now) return time;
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
        filters_.choose_builder(events_.get_event(first).last_filter, now);
    if (!filter) {
      filter = filters_.choose_builder(std::nullopt, now);
      if (!filter) return false;
      if (is_hedge && attempts_.find_holder(first)) {
        ++entry;
        continue;
      }
    }
    const uint32_t size = std::min(get_block_size(*filter, 0ns), retry.max_block_size);
    const EventRange events =
        find_block(first, std::min({retry.end, first + size, clock_.get_fired_end()}));
    queue.erase(entry);
    if (events.get_end() < retry.end) queue.emplace(events.get_end(), retry);
    // An oversized block that cannot be halved again reserves all of the filter's memory. Otherwise
    // smaller events could take that memory in each further attempt.
    const uint64_t min_bytes =
        retry.max_block_size == 1 ? filters_.get_filter(*filter).status.byte_credits : 0;
    send_assignment(*filter, events, {{.estimated_bytes = min_bytes}, now, is_hedge});
    return true;
  }
  return false;
}

// Assigns one block of events that have had no attempt. If it cannot, returns the time of the next
// try.
std::optional<Time> Scheduler::assign_new_block(Time now) {
  next_event_ = events_.find_unassigned(std::max(next_event_, ledger_.decided_below));
  fresh_event_ = events_.find_unassigned(std::max(fresh_event_, next_event_));
  while (available_times_.size() > 1 && available_times_.front().first <= next_event_) {
    available_times_.pop_front();
  }
  using enum BacklogPolicy::Share;
  // An overloaded manager has no spare capacity with which to put fresh events first.
  if (admission_.is_overloaded()) return assign_block(next_event_, kAllCredit, now);
  defer_late_events(now);
  const BacklogPolicy::Share share =
      next_event_ < fresh_event_ ? backlog_.get_share(get_backlog_load()) : kNothing;
  if (share >= kMinimum) return assign_block(next_event_, share, now);
  const std::optional<Time> due_time = assign_block(fresh_event_, kAllCredit, now);
  if (!due_time || share == kNothing) return due_time;
  return std::min(due_time, assign_block(next_event_, share, now));
}

// No event can meet the latency limit behind such a source. The newest ones would hold the filters'
// credit until it reaches them, while the delivered ones wait.
bool Scheduler::is_source_late() const {
  const auto [resolved_below, report_time] = source_position_;
  return resolved_below < clock_.get_fired_end() &&
         clock_.get_event_age(ledger_.find_undecided(resolved_below).first, report_time) >
             config_.latency_limit;
}

void Scheduler::defer_late_events(Time now) {
  const auto limits = backlog_.get_age_limits(filters_.get_model().get_selection_costs());
  const EventNumber available_below = available_times_.back().first;
  if (!limits || available_below <= fresh_event_) return;
  const Duration age = clock_.get_event_age(fresh_event_, now);
  if (age <= limits->max_age || is_source_late()) return;
  const EventNumber first_fresh_event =
      clock_.get_triggers().find_unfired_event(*clock_.get_upper_bound(now) - limits->fresh_age);
  const bool had_backlog = next_event_ < fresh_event_;
  fresh_event_ = events_.find_unassigned(std::min(first_fresh_event, available_below));
  attempts_.set_backlog_end(fresh_event_);
  const Duration newest_age = clock_.get_event_age(clock_.get_fired_end() - 1, now);
  backlog_.handle_deferral(age, newest_age <= limits->max_age, had_backlog, now);
}

// Assigns one block from `first_event` on. If it cannot, returns the time of the next try.
std::optional<Time> Scheduler::assign_block(EventNumber first_event, BacklogPolicy::Share share,
                                            Time now) {
  const EventNumber available_below = available_times_.back().first;
  if (available_below <= first_event || !has_farm_credit()) return kNever;
  const std::optional<uint16_t> filter = filters_.choose_builder(std::nullopt, now);
  if (!filter) return kNever;
  const BlockTarget target = filters_.get_pools().get_target(*filter);

  // The wait for a block to fill comes out of its budget. A longer wait is a queue, which larger
  // blocks clear faster.
  FarmModel& model = filters_.get_model();
  const Time available_time =
      std::ranges::upper_bound(available_times_, std::pair(first_event, kNever))->second;
  const Duration fill_timeout =
      std::min(config_.flush_timeout, config_.block_events > 0
                                          ? Duration::max()
                                          : model.get_fill_timeout(target, ledger_.source_count));
  const Duration fill_time = std::min(now - available_time, fill_timeout);
  const Duration queue_time =
      std::min(now - available_time - fill_time,
               share == BacklogPolicy::kAllCredit ? model.get_max_queue_time() : 0ns);
  uint32_t size = get_block_size(*filter, queue_time - fill_time);
  if (is_source_late()) {
    // Undelivered events wait for their source and not for a filter, so they form no queue.
    const uint64_t delivered_count =
        EventInterval{first_event, source_position_.first}.count_events();
    const uint64_t undelivered_size =
        std::min<uint64_t>(get_block_size(*filter, -fill_time), kMaxUndeliveredBlockEvents);
    size = std::min<uint64_t>(
        size, std::max({delivered_count, undelivered_size,
                        static_cast<uint64_t>(model.get_readout_block_size(target))}));
  }
  if (!backlog_.has_room(share, size, target)) return kNever;
  const EventNumber full_end = first_event + size;
  if (available_below < std::min(full_end, find_boundary(first_event)) &&
      fill_time < fill_timeout) {
    return available_time + fill_timeout;
  }
  const bool is_probe = config_.block_events == 0 && model.take_probe();
  const EventRange events =
      find_block(first_event, is_probe ? first_event + 1 : std::min(full_end, available_below));
  const Duration age = clock_.get_event_age(first_event, now);
  const Duration fresh_age = first_event < fresh_event_ ? 0ns : age;
  send_assignment(*filter, events, {{}, now, false, fresh_age});
  backlog_.handle_assignment(events.count, first_event < fresh_event_, now);
  ++statistics_.block_count;
  statistics_.add_events(
      FarmStatistics::kAssignment, events.count,
      (age + clock_.get_event_age(events.get_end() - 1, now)) * (events.count / 2.0));
  return std::nullopt;
}

bool Scheduler::has_farm_credit() const {
  const FilterLoad& load = filters_.get_total_load();
  return filters_.get_model().has_build_credit(load.unbuilt_block_count, load.unbuilt_event_count,
                                               ledger_.source_count);
}

uint32_t Scheduler::get_block_size(uint16_t filter, Duration extra_budget) const {
  const FilterStatus& status = filters_.get_filter(filter).status;
  const FarmModel& model = filters_.get_model();
  const BlockTarget target = filters_.get_pools().get_target(filter);
  double size = model.get_block_size(target, extra_budget, event_bytes_);
  if (admission_.is_overloaded()) size = std::min<double>(size, target.slot_count);
  size = std::max(size, model.get_overload_block_size(
                            target, admission_.count_admitted_events(kBlockAdmissionTime)));
  if (config_.block_events > 0) size = config_.block_events;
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
  max_end =
      kept_verdicts_.find_block_end({first_event, std::min(max_end, find_boundary(first_event))});
  EventRange events{first_event, 1};
  while (events.get_end() < max_end && events_.get_event(events.get_end()).needs_attempt()) {
    ++events.count;
  }
  return events;
}

// Fills in the HeldBlock of `attempt`.
void Scheduler::send_assignment(uint16_t filter, EventRange events, Attempt attempt) {
  const Time now = attempt.start_time;
  const bool is_hedge = attempt.is_hedge;
  admission_.add_assignment(events.count, now);
  status_sender_.update_filter(filter, now);
  const FarmModel& model = filters_.get_model();
  Assignment assignment{
      .epoch = epoch_,
      .run = ledger_.run,
      .events = events,
      .estimated_bytes = std::max(event_bytes_ * events.count, attempt.estimated_bytes),
      .masked_sources = ledger_.get_masked_sources(events.first),
      .decided_below = ledger_.decided_below,
      .trigger_incarnation = ledger_.reservation.incarnation,
      .attempt = ++last_attempt_,
      .trigger_times = clock_.get_triggers().get_times(events),
      .menu_id = menus_.announce_menu(filter, events.first),
      .send_time = now.time_since_epoch(),
      .report_policy = {model.get_report_interval()},
      .luminosity_block = menus_.get_luminosity_block(events.first),
      .trigger_types = clock_.get_triggers().get_types(events),
      .run_time = clock_.get_upper_bound(now).value_or(0ns),
      .is_pooled = filters_.get_pools().is_pooled(filter),
      .kept_verdicts = kept_verdicts_.list_verdicts(events),
      .resync_event =
          ledger_.trigger.is_resync_requested ? UINT64_MAX : ledger_.trigger.counter_origin};
  static_cast<HeldBlock&>(attempt) = {
      ledger_.run, assignment.attempt,
      events,      assignment.estimated_bytes,
      false,       std::vector(events.count, EventStage::kUnselected)};
  add_attempt(filter, std::move(attempt), model.get_report_interval());
  assignment.report_policy.awaits_build = !filters_.get_filter(filter).costs ||
                                          !filters_.get_pools().has_build_credit(filter) ||
                                          !has_farm_credit();
  transport_.send({Role::kFilter, filter}, assignment);
  if (!is_hedge) return;
  hedge_budget_.charge_hedge(events.count);
  ++hedge_count_;
}

}  // namespace talvik
