#include "roles/manager/filter_pool.h"

#include <algorithm>

#include "plugin/interface/selection_pool.h"

namespace talvik {
namespace {

constexpr Duration kIdleSilenceTimeout = 2500ms;
constexpr uint32_t kInitialBlockEvents = 8;  // Until the first report.
constexpr double kBacklogFactor = 4;
constexpr double kNetworkBacklogFactor = 2;
// The slowest of many paths sets the time of a transfer, which therefore needs a margin.
constexpr double kTransferBudgetShare = 0.8;
// A filter whose build took this multiple of the mean is likely to be slow again within the
// lifetime, so other filters are preferred (journal/scale-out.md).
constexpr int kSlowBuildFactor = 2;
constexpr Duration kSlowBuildLifetime = 10s;
constexpr int kMeanWindow = 16;
constexpr int kFilterMeanWindow = 4;
// The share of a filter's memory per credit that a block of the estimated size may fill.
constexpr double kMemoryFill = 0.75;

}  // namespace

FilterPool::FilterPool(const Config& config)
    : config_(config),
      filters_(config.cluster.filters),
      speeds_(config.cluster.filters),
      // From 0, the first blocks of a run would all miss their deadline and be hedged.
      mean_attempt_time_(std::min(config.manager.block_time, config.manager.hedge_timeout)) {
  if (shares_one_address(config)) host_.emplace(config);
}

FilterPool::Rank FilterPool::get_rank(uint16_t index) const {
  const Filter& filter = filters_[index];
  const size_t attempt_count = filter.attempts.size();
  const uint64_t order =
      attempt_count == 0 && host_ ? ~filter.assignment_order : filter.assignment_order;
  return {attempt_count >= filter.get_credit_count(), attempt_count,
          filter.slow_build_time.has_value(), order, index};
}

template <class Function>
void FilterPool::modify_filter(uint16_t index, Function&& function) {
  Filter& filter = filters_[index];
  const auto find_rank = [&] {
    const bool is_candidate = filter.connected && !filter.draining && !filter.suspect &&
                              !filter.status.blocked_on && filter.status.block_credits > 0;
    return is_candidate ? std::optional(get_rank(index)) : std::nullopt;
  };
  const std::optional<Rank> old_rank = find_rank();
  function(filter);
  const std::optional<Rank> new_rank = find_rank();
  if (old_rank == new_rank) return;  // As after most heartbeats.
  if (old_rank) candidates_.erase(*old_rank);
  if (new_rank) candidates_.insert(*new_rank);
}

void FilterPool::handle_status(uint16_t index, FilterStatus status, Time now) {
  modify_filter(index, [&](Filter& filter) {
    filter.update(std::move(status), now);
    filter.heard_time = now;
    filter.suspect = false;
    if (filter.slow_build_time < now - kSlowBuildLifetime) filter.slow_build_time.reset();
  });
}

void FilterPool::handle_report(uint16_t index, const OutcomeReport& report, Time now) {
  Filter& filter = filters_[index];
  filter.heard_time = now;
  if (host_) {
    const Duration event_time = report.selection_time / report.outcome.event_count;
    const Duration previous_time = filter.event_time.value_or(event_time);
    filter.event_time = previous_time + (event_time - previous_time) / kFilterMeanWindow;
    mean_event_time_ += (event_time - mean_event_time_) / kMeanWindow;
    host_->handle_report(report, now);
  } else {
    speeds_.add_sample(index, report.outcome.event_count, report.build_time + report.selection_time,
                       now);
  }

  const auto attempt =
      std::ranges::find(filter.attempts, report.outcome.first_event, &Attempt::first_event);
  if (attempt == filter.attempts.end()) return;
  if (is_transfer_bound() && report.build_time > kSlowBuildFactor * mean_build_time_) {
    modify_filter(index, [&](Filter& slow_filter) { slow_filter.slow_build_time = now; });
  }
  mean_attempt_time_ += (now - attempt->time - mean_attempt_time_) / kMeanWindow;
  mean_build_time_ += (report.build_time - mean_build_time_) / kMeanWindow;
  mean_selection_tail_ += (report.selection_tail - mean_selection_tail_) / kMeanWindow;
  mean_storage_time_ += (report.storage_time - mean_storage_time_) / kMeanWindow;
}

void FilterPool::handle_disconnect(uint16_t index) {
  modify_filter(index, [](Filter& filter) { filter.connected = false; });
}

void FilterPool::mark_suspect(uint16_t index) {
  modify_filter(index, [](Filter& filter) { filter.suspect = true; });
}

void FilterPool::set_draining(uint16_t index, bool draining) {
  if (index >= filters_.size()) return;
  modify_filter(index, [&](Filter& filter) { filter.draining = draining; });
}

void FilterPool::add_decided_events(uint16_t index, uint32_t count) {
  if (index < filters_.size()) filters_[index].decided_events += count;
}

void FilterPool::add_attempt(uint16_t index, const Attempt& attempt) {
  ++attempt_count_;
  if (host_) host_->add_attempt(attempt.time);
  modify_filter(index, [&](Filter& filter) {
    if (filter.attempts.empty()) filter.heard_time = attempt.time;
    filter.attempts.push_back(attempt);
    filter.assignment_order = ++assignment_count_;
  });
}

void FilterPool::remove_attempt(uint16_t index, EventNumber first_event) {
  modify_filter(index, [&](Filter& filter) {
    attempt_count_ -= std::erase_if(filter.attempts, [&](const Attempt& attempt) {
      return attempt.first_event == first_event;
    });
  });
}

// Where the transfer is most of an attempt, a second block gains little, and its responses queue
// ahead of the storage acknowledgements of the first (journal/scale-out.md).
FilterPool::Load FilterPool::get_max_load(bool has_backlog) const {
  return is_transfer_bound() && !has_backlog ? Load::kIdle : Load::kWithCredit;
}

std::optional<uint16_t> FilterPool::choose_filter(std::span<const uint16_t> avoided, Load max_load,
                                                  Time now) const {
  for (const auto& [is_full, attempt_count, was_slow, order, index] : candidates_) {
    const Filter& filter = filters_[index];
    const size_t limit = filter.get_credit_count() + (max_load == Load::kFull ? 1 : 0);
    if (attempt_count >= (max_load == Load::kIdle ? 1 : limit)) break;
    if (filter.has_reported_within(kIdleSilenceTimeout, now) &&
        std::ranges::find(avoided, index) == avoided.end()) {
      return index;
    }
  }
  return std::nullopt;
}

Time FilterPool::get_assignment_time() const {
  const bool is_limited = host_ && attempt_count_ >= config_.manager.max_building_blocks;
  return is_limited ? host_->get_assignment_time() : Time{};
}

uint32_t FilterPool::get_block_size(uint16_t index, uint64_t event_bytes, bool has_backlog) const {
  const Filter& filter = filters_[index];
  const ManagerConfig& config = config_.manager;
  const double memory_bytes =
      kMemoryFill * static_cast<double>(filter.status.byte_credits) / filter.status.block_credits;
  const auto bytes_per_event =
      static_cast<double>(event_bytes + config_.cluster.readouts * sizeof(FragmentLocation));
  const double speed = speeds_.get_speed(index);
  const double backlog_factor = host_ ? kBacklogFactor : kNetworkBacklogFactor;
  // Large blocks save processor time, which gains nothing where the port is the limit.
  const double transfer_share = is_transfer_bound() ? kTransferBudgetShare : 1;
  const Duration budget = from_seconds(to_seconds(config.block_time) *
                                       (filter.status.is_port_limited ? 0.5 : transfer_share));
  // A smaller block does not shorten the longest selection, so that takes only part of the budget.
  const Duration block_time = std::max(budget - mean_selection_tail_, budget / 3);
  const double timely_size =
      host_ ? host_->get_block_size(block_time, filter.event_time.value_or(mean_event_time_))
            : std::max<double>(speed * to_seconds(block_time), speed > 0 ? 0 : kInitialBlockEvents);
  double size = std::min(static_cast<double>(config.max_block_size) / bytes_per_event,
                         has_backlog ? backlog_factor * timely_size : timely_size);
  if (config.block_events > 0) size = config.block_events;
  return static_cast<uint32_t>(
      std::clamp<double>(std::min(size, memory_bytes / bytes_per_event), 1, kMaxBlockEvents));
}

}  // namespace talvik
