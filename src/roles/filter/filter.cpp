#include "roles/filter/filter.h"

#include <algorithm>
#include <utility>
#include "wire/pull_messages.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

// Four times the manager's gap blocks.
constexpr uint64_t kMaxGapBatchBytes = 32'000'000;

// True for a large block that was assigned before the manager knew of a readout's gap. Its batch
// would hold up those of all later blocks (journal/failure-costs.md).
bool has_large_gap(const OutcomeReport& report) {
  const BlockOutcome& outcome = report.outcome;
  return !report.gaps.empty() && outcome.kept.size() > 1 &&
         outcome.payload_bytes / outcome.event_count * outcome.kept.size() > kMaxGapBatchBytes;
}

}  // namespace

Filter::Filter(const Config& config, uint64_t seed, Transport& transport, SelectionPool& selection)
    : config_(config),
      transport_(transport),
      selection_(selection),
      manager_(transport),
      heartbeat_(config),
      memory_(selection.get_event_memory()),
      puller_(config, transport, memory_, attempts_, counters_, combine_seeds(seed, 0)),
      writer_(config, transport, combine_seeds(seed, 1)) {}

void Filter::handle_connect(NodeId peer, Time /*now*/) {
  manager_.handle_connect(peer);
  if (peer.role == Role::kReadout) puller_.handle_connect(peer.index);
  if (peer.role == Role::kStorage) writer_.handle_connect(peer.index);
  needs_status_ = true;
}

void Filter::handle_disconnect(NodeId peer, Time /*now*/) {
  manager_.handle_disconnect(peer);
  if (peer.role == Role::kReadout) puller_.handle_disconnect(peer.index);
  if (peer.role == Role::kStorage) writer_.handle_disconnect(peer.index);
  needs_status_ = true;
}

PayloadTarget Filter::get_payload_target(const Frame& frame, Time /*now*/) {
  return frame.peer.role == Role::kReadout ? puller_.get_payload_target(frame) : PayloadTarget{};
}

bool Filter::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kReadout) return puller_.handle_response(frame, now);
  if (frame.peer.role == Role::kStorage) {
    return dispatch_message<BatchWriteResult>(
        frame, [&](const auto& result) { writer_.handle_result(frame.peer.index, result, now); });
  }
  return dispatch_message<Assignment>(frame,
                                      [&](const Assignment& assignment) {
                                        if (!assignment.events.is_valid()) return false;
                                        handle_assignment(assignment, now);
                                        return true;
                                      }) ||
         dispatch_message<ManagerStatus>(
             frame, [&](const auto& status) { handle_manager_status(frame.peer, status, now); }) ||
         dispatch_message<Cancellation>(frame, [&](const Cancellation& cancellation) {
           if (!is_current(cancellation.epoch, cancellation.run)) return;
           end_attempts([&](const Attempt& other) {
             return other.assignment.events == cancellation.events;
           });
         });
}

Time Filter::advance(Time now) {
  Time deadline = puller_.advance(now);
  const bool has_checked = std::exchange(check_time_, deadline) != deadline;
  if (has_checked && find_blocking_node() != blocked_on_) send_status(now);
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->is_building() && attempt->builder->is_complete()) start_selection(attempt, now);
  }
  AttemptList stored;
  deadline = std::min(deadline, writer_.advance(stored, now));
  for (const std::shared_ptr<Attempt>& attempt : stored) {
    attempt->report.storage_time = now - attempt->phase_time;
    report_outcome(*attempt, now);
  }
  stored.clear();
  const size_t attempt_count = attempts_.size();
  end_attempts([&](const Attempt& attempt) {
    if (attempt.failure) {
      manager_.send(BlockReturn{run_, attempt.assignment.events, *attempt.failure});
    }
    return attempt.failure || attempt.phase == Attempt::kEnded;
  });
  if (attempts_.size() < attempt_count && !attempts_.empty()) deadline = now;  // Memory is free.

  const auto get_status_time = [&] {
    return heartbeat_.get_due_time(!attempts_.empty(),
                                   needs_status_ || puller_.count_waiting_attempts() > 0);
  };
  if (now >= get_status_time()) send_status(now);
  return std::min(deadline, get_status_time());
}

void Filter::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  const uint16_t previous_source_count = manager_.get_status().source_count;
  const ManagerFollower::Result result = manager_.handle_status(peer, status, now);
  if (result == ManagerFollower::kStale) return;
  if (std::exchange(run_, status.run) != status.run ||
      status.source_count != previous_source_count) {
    release_below(UINT64_MAX);
  }
  release_below(status.decided_below);
  puller_.handle_status(status);
  writer_.handle_status(status);
  if (result == ManagerFollower::kNewManager) {
    send_status(now);
    for (const OutcomeReport& report : reports_) manager_.send(report);
  } else if (find_blocking_node() != blocked_on_) {
    send_status(now);
  }
}

bool Filter::is_current(uint64_t epoch, RunNumber run) {
  if (run != run_) ++counters_.other_run_messages;
  return run == run_ && epoch == manager_.get_status().epoch;
}

void Filter::handle_assignment(const Assignment& assignment, Time now) {
  if (!is_current(assignment.epoch, assignment.run) || manager_.get_status().source_count == 0) {
    return;
  }
  if (attempts_.empty()) heartbeat_.record_contact(now);
  release_below(assignment.decided_below);
  const EventRange events = assignment.events;
  const auto overlaps = [&](EventNumber first, uint32_t count) {
    return first < events.get_end() && events.first < first + count;
  };
  std::erase_if(reports_, [&](const OutcomeReport& report) {
    return overlaps(report.outcome.first_event, report.outcome.event_count);
  });
  end_attempts([&](const Attempt& other) {
    return overlaps(other.assignment.events.first, other.assignment.events.count);
  });
  const auto position =
      std::ranges::upper_bound(attempts_, events.first, {},
                               [](const auto& other) { return other->assignment.events.first; });
  (*attempts_.insert(position, std::make_shared<Attempt>()))->assignment = assignment;
}

void Filter::release_below(EventNumber event) {
  std::erase_if(reports_, [&](const auto& report) { return report.outcome.first_event < event; });
  end_attempts([&](const Attempt& attempt) { return attempt.assignment.events.first < event; });
}

template <class Predicate>
void Filter::end_attempts(Predicate&& predicate) {
  std::erase_if(attempts_, [&](const std::shared_ptr<Attempt>& attempt) {
    if (!predicate(*attempt)) return false;
    attempt->phase = Attempt::kEnded;
    return true;
  });
}

void Filter::start_selection(const std::shared_ptr<Attempt>& attempt, Time now) {
  if (attempt->builder->has_released_events()) {
    attempt->failure = BlockReturn::kStale;
    return;
  }
  SelectionJob job;
  attempt->report.outcome = attempt->builder->finish(job);
  attempt->report.build_time =
      attempt->phase == Attempt::kPulling ? now - attempt->phase_time : 0ns;
  attempt->phase = Attempt::kSelecting;
  attempt->phase_time = now;
  if (has_large_gap(attempt->report)) {
    attempt->failure = BlockReturn::kOversized;
    return;
  }
  if (job.event_indices.empty()) return finish_selection(attempt, {}, now);
  job.is_speculative = attempt->assignment.is_speculative;
  selecting_.push_back(attempt);
  const auto callback = [this, owner = std::weak_ptr(attempt), count = job.event_indices.size(),
                         results = std::vector<EventResult>()](
                            std::span<const EventResult> new_results, Time time) mutable {
    results.insert(results.end(), new_results.begin(), new_results.end());
    if (results.size() < count) return;
    const std::shared_ptr<Attempt> selected = owner.lock();
    std::erase(selecting_, selected);
    if (selected->phase == Attempt::kSelecting) finish_selection(selected, results, time);
  };
  selection_.submit(std::move(job), callback);
}

void Filter::finish_selection(const std::shared_ptr<Attempt>& attempt,
                              std::span<const EventResult> results, Time now) {
  BlockOutcome& outcome = attempt->report.outcome;
  const uint16_t mask_flag = attempt->assignment.masked_sources.empty() ? 0 : kEventIncomplete;
  Duration busy_time{};
  for (const EventResult& result : results) {
    busy_time += result.selection_time / config_.selection.slots;
    const Verdict& verdict = result.verdict;
    if (verdict.paths == 0 && !verdict.error) continue;
    const auto flags =
        static_cast<uint16_t>(mask_flag | (verdict.error ? kEventSelectionError : 0));
    outcome.kept.push_back({result.event_index, flags, verdict.paths});
  }
  std::ranges::sort(outcome.kept, {}, &KeptEvent::index);
  attempt->report.selection_time = busy_time;
  if (config_.selection.slots > 1) {
    attempt->report.selection_tail = std::max(now - attempt->phase_time - busy_time, 0ns);
  }
  attempt->phase = Attempt::kStoring;
  attempt->phase_time = now;
  if (std::ranges::any_of(results, &EventResult::is_abandoned)) {
    attempt->failure = BlockReturn::kFailed;
  } else if (estimate_encoded_size(outcome) > kMaxOutcomeSize) {
    attempt->failure = BlockReturn::kOversized;
  } else if (outcome.kept.empty()) {
    report_outcome(*attempt, now);
  } else {
    writer_.add_batch(attempt);
  }
}

void Filter::report_outcome(Attempt& attempt, Time now) {
  heartbeat_.record_contact(now);
  attempt.phase = Attempt::kEnded;
  attempt.report.trigger_incarnation = attempt.assignment.trigger_incarnation;
  manager_.send(reports_.emplace_back(std::move(attempt.report)));
}

std::optional<NodeId> Filter::find_blocking_node() const {
  if (const auto source = puller_.find_blocking_source()) return NodeId{Role::kReadout, *source};
  if (const auto node = writer_.find_blocking_node()) return NodeId{Role::kStorage, *node};
  return std::nullopt;
}

void Filter::send_status(Time now) {
  heartbeat_.record_status(now);
  blocked_on_ = find_blocking_node();
  needs_status_ = blocked_on_.has_value() || puller_.has_requests();
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  FilterStatus status{.run = run_,
                      .block_credits = config_.filter.blocks,
                      .byte_credits = memory_.get_capacity(),
                      .blocked_on = blocked_on_,
                      .slowest_source = puller_.get_latency().find_slowest(),
                      .waiting_block_count = puller_.count_waiting_attempts(),
                      .is_port_limited = puller_.get_window().is_port_limited(now),
                      .held_bytes = memory_.get_used_bytes(),
                      .peak_bytes = memory_.get_peak_bytes(),
                      .counters = counters_};
  if (status.slowest_source) {
    status.slowest_source_lag = puller_.get_latency().get_lag(*status.slowest_source);
  }
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->phase != Attempt::kEnded) status.blocks.push_back(attempt->assignment.events);
  }
  manager_.send(status);
}

}  // namespace talvik
