// The part of the scheduler that finds stalled attempts, and those that have lost.
#include <utility>

#include "base/log.h"
#include "roles/manager/scheduling/scheduler.h"
#include "wire/pool_messages.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

// A build is stalled after this multiple of the usual time.
constexpr int kBuildTimeoutFactor = 4;
// Bounds the backoff, and the build timeout of a filter that is cut off from a readout. They may
// include an outage, and such a filter completes no build that would correct them.
constexpr Duration kMaxExtraTime = 3s;
constexpr int64_t kMaxColdHedgeFilterCount = 8;

}  // namespace

void Scheduler::check_attempts(const std::function<bool(NodeId)>& is_responsive,
                               Duration receive_delay, Time now) {
  const Duration interval = now - std::exchange(check_time_, now).value_or(now);
  filters_.update_pooling();
  if (ledger_.is_run_open() && ledger_.state != RunState::kPaused) {
    statistics_.slot_seconds +=
        to_seconds(interval) * static_cast<double>(filters_.get_usable_slot_count());
  }
  hedge_budget_.add_time(interval);
  filters_.get_model().set_message_cost(transport_.get_message_cost(),
                                        filters_.get_busy_filter_count(),
                                        filters_.get_pools().is_pooling());
  filters_.get_model().set_interval_factor(admission_.get_interval_factor());
  receive_delay += std::max(
      filters_.get_model().get_report_delay(),
      admission_.is_overloaded() || admission_.is_congested() ? admission_.get_allowance() : 0ns);
  std::vector<uint16_t> due_filters;
  for (; !check_queue_.empty() && check_queue_.top().first <= now; check_queue_.pop()) {
    const auto [time, filter] = check_queue_.top();
    if (check_times_[filter] != time) continue;
    check_times_[filter] = kNever;
    due_filters.push_back(filter);
  }
  stalled_count_ = max_stalled_count_ = 0;
  for (const uint16_t filter : due_filters) {
    schedule_check(filter, check_filter(filter, is_responsive, now - receive_delay));
  }
}

void Scheduler::schedule_check(uint16_t filter, Time time) {
  check_times_.resize(filters_.get_size(), kNever);
  if (time < check_times_[filter]) check_queue_.emplace(check_times_[filter] = time, filter);
}

// The manager has handled the messages that were sent before `processed_time`. Returns the time of
// the next check, which is in the past for a filter with a problem.
Time Scheduler::check_filter(uint16_t index, const std::function<bool(NodeId)>& is_responsive,
                             Time processed_time) {
  const FilterState& filter = filters_.get_filter(index);
  if (filter.load.block_count == 0) return kNever;
  // Only a queue that loses reports makes the interval this long, so one report may be missing.
  const Duration report_time =
      (filter.report_interval < config_.latency_limit ? 1 : 2) * filter.report_interval;
  // On an overloaded host, reports are as late as builds are slow. Until a build has ended, that
  // may hold for all of the busy filters.
  const Duration build_time = filters_.get_model().get_build_time();
  const bool is_unmeasured =
      build_time == 0ns && filters_.get_busy_filter_count() > kMaxColdHedgeFilterCount;
  const Time silence_time =
      filter.contact_time + report_time +
      std::max(config_.hedge_timeout, std::min(is_unmeasured ? Duration::max() : 2 * build_time,
                                               filters_.get_model().get_max_queue_time()));
  if (!filter.is_silent && processed_time > silence_time) {
    spdlog::info("filter={} is silent with event_count={}", index, filter.load.count_events());
    filters_.mark_silent(index);
    probe_pool(index, std::nullopt);
  }
  bool has_problem = filter.status.blocked_on.has_value();
  int64_t stalled_count = 0;
  for (Attempt& attempt : attempts_.get_attempts(index)) {
    if (!attempts_.is_needed(attempt)) {
      cancel_attempt(index, attempt);
      continue;
    }
    const bool was_stalled = attempt.is_stalled;
    attempts_.set_stalled(
        index, attempt,
        filter.is_silent || (attempt.start_time < processed_time &&
                             (attempt.is_built ? is_storage_stalled(index, attempt, is_responsive)
                                               : is_build_stalled(index, attempt, is_responsive))));
    if (const std::optional<NodeId> peer = filter.status.blocked_on;
        attempt.is_stalled && !was_stalled && peer && peer->role == Role::kReadout &&
        is_responsive(*peer)) {
      probe_pool(index, peer->index);
    }
    stalled_count += attempt.is_stalled ? attempt.held_count : 0;
    has_problem |=
        attempt.is_stalled || attempt.assignment_count > 1 ||
        (!attempt.is_built && filter.report_send_time > attempt.start_time + config_.hedge_timeout);
  }
  attempts_.erase_ended_attempts(index);
  stalled_count_ += stalled_count;
  max_stalled_count_ = std::max(max_stalled_count_, stalled_count);
  return has_problem ? processed_time
                     : std::min(silence_time, processed_time + config_.hedge_timeout);
}

// What has stopped filter `index` may have stopped its rack. The idle filters there would each take
// blocks and cost a timeout, so they must first answer, and reach `source`.
void Scheduler::probe_pool(uint16_t index, std::optional<SourceId> source) {
  for (const uint16_t member : filters_.get_pools().get_members(index)) {
    const FilterState& filter = filters_.get_filter(member);
    if (filter.is_silent || filter.status.blocked_on || filter.load.block_count > 0) continue;
    filters_.mark_silent(member);
    transport_.send({Role::kFilter, member}, PoolProbe{source});
  }
}

// Events that have waited long for their attempt are in an overload, where a hedge would only join
// the same queue. Or earlier attempts have failed, and this doubles the timeout.
Duration Scheduler::get_backoff(const Attempt& attempt) const {
  return std::min(clock_.get_event_age(attempt.events.get_end() - 1, attempt.start_time),
                  kMaxExtraTime);
}

// A build ages as later ones overtake it, so a brief stall of the whole farm causes no hedge. It
// may have ended since the filter's last report.
bool Scheduler::is_build_stalled(uint16_t filter, Attempt& attempt,
                                 const std::function<bool(NodeId)>& is_responsive) const {
  const FilterState& state = filters_.get_filter(filter);
  // While older builds still end, this one may only be behind them in a readout's queue.
  const Time min_time = state.report_send_time - config_.latency_limit;
  const Time overtaking_time = build_end_time_ > min_time ? built_start_time_ : min_time;
  const Duration age = std::min(overtaking_time, state.report_send_time) -
                       std::max(attempt.start_time, source_outage_time_);
  const FarmModel& model = filters_.get_model();
  attempt.usual_build_time =
      std::max({attempt.usual_build_time, model.get_build_time(),
                filters_.get_pools().get_build_costs(filter).get_build_time()});
  const Duration usual_time = attempt.usual_build_time + model.get_round_trip();
  // The first attempts of an overload have young events, and at first only fast builds have ended.
  const Duration queue_time = std::min(
      config_.latency_limit,
      model.get_event_time(filters_.get_total_load().unbuilt_event_count - attempt.events.count));
  const Duration backoff = model.get_build_time() > config_.latency_limit
                               ? kMaxExtraTime
                               : std::max(get_backoff(attempt), 2 * queue_time);
  Duration extra_time = backoff + kBuildTimeoutFactor * usual_time;
  if (const auto peer = state.status.blocked_on; peer && peer->role == Role::kReadout) {
    if (!is_responsive(*peer)) return false;
    extra_time = std::min(extra_time, kMaxExtraTime);
  }
  return age > std::max(config_.hedge_timeout, extra_time);
}

// An event in the selection of a live filter would take as long elsewhere, and the filter enforces
// `selection.timeout`. But a builder that cannot store stops selecting once products fill its
// memory, and its unselected events would then keep the slot credit of its whole pool.
bool Scheduler::is_storage_stalled(uint16_t filter, const Attempt& attempt,
                                   const std::function<bool(NodeId)>& is_responsive) const {
  const FilterState& state = filters_.get_filter(filter);
  const std::optional<NodeId> peer = state.status.blocked_on;
  const bool may_block_pool =
      state.status.is_storage_unreachable && filters_.get_pools().is_pooled(filter);
  if (!peer || (!may_block_pool && std::ranges::count(attempt.stages, EventStage::kStoring) == 0))
    return false;
  // The status names one node, so a readout may hide a storage node.
  const Time progress_time = is_responsive(*peer) ? state.report_send_time : stored_start_time_;
  // While batches are being stored, this one may only be waiting for its turn.
  const Duration queue_time = 2 * filters_.get_model().get_storage_time(state.contact_time);
  Duration extra_time = std::max(queue_time, get_backoff(attempt));
  // When an overload of the links begins, the filter's probes may be in their queue too.
  if (state.status.is_storage_unreachable)
    extra_time = is_responsive(*peer) ? 0ns : std::min(extra_time, kStorageSilenceTimeout);
  return progress_time - attempt.start_time - extra_time >
         (peer->role == Role::kStorage ? config_.hedge_timeout : config_.latency_limit);
}

}  // namespace talvik
