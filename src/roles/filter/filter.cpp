#include "roles/filter/filter.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

std::shared_ptr<Attempt> create_attempt(const Assignment& assignment,
                                        std::shared_ptr<const AttemptMenu> menu, Time start_time) {
  auto attempt = std::make_shared<Attempt>();
  attempt->assignment = assignment;
  attempt->menu = std::move(menu);
  if (!attempt->menu) attempt->failure = BlockReturn::kStale;
  attempt->start_time = start_time;
  return attempt;
}

}  // namespace

Filter::Filter(const FilterSettings& settings, uint16_t index, uint64_t seed, Transport& transport,
               SelectionPool& selection)
    : transport_(transport),
      selection_(selection),
      manager_(transport),
      memory_(selection.get_event_memory()),
      puller_(settings.pull, settings.latency_limit, ReadoutLayout(settings.first_sources),
              transport, memory_, attempts_, counters_, combine_seeds(seed, 0)),
      writer_(settings.members, transport, combine_seeds(seed, 1)),
      sender_(manager_, settings.hedge_timeout),
      histograms_(transport, selection, settings.members),
      pool_(settings, index, combine_seeds(seed, 2), transport, selection, memory_),
      selector_(settings, pool_.get_borrower(), memory_, writer_, sender_, sampler_, histograms_) {
  puller_.set_filter_count(settings.members.filter_count);
  puller_.set_answered_types(settings.answered_types);
}

void Filter::handle_connect(NodeId peer, Time /*now*/) {
  manager_.handle_connect(peer);
  if (peer.role == Role::kReadout) puller_.handle_connect(peer.index);
  if (peer.role == Role::kStorage) writer_.handle_connect(peer.index);
  if (peer.role == Role::kStorage) histograms_.set_connected(peer.index, true);
  if (peer.role == Role::kFilter) pool_.handle_connect(peer.index);
}

void Filter::handle_disconnect(NodeId peer, Time /*now*/) {
  manager_.handle_disconnect(peer);
  if (peer.role == Role::kReadout) puller_.handle_disconnect(peer.index);
  if (peer.role == Role::kStorage) writer_.handle_disconnect(peer.index);
  if (peer.role == Role::kStorage) histograms_.set_connected(peer.index, false);
  if (peer.role == Role::kFilter) pool_.handle_disconnect(peer.index);
}

PayloadTarget Filter::get_payload_target(const Frame& frame, Time /*now*/) {
  if (frame.peer.role == Role::kFilter) return pool_.get_payload_target(frame);
  if (frame.peer.role != Role::kReadout) return {};
  return frame.type == RawWrite::kType ? writer_.get_raw_writer().get_payload_target(frame)
                                       : puller_.get_payload_target(frame);
}

bool Filter::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kFilter) return pool_.handle_message(frame, now);
  if (frame.peer.role == Role::kReadout) {
    if (frame.type != RawWrite::kType) return puller_.handle_response(frame, now);
    return writer_.get_raw_writer().handle_write(frame, now);
  }
  if (frame.peer.role == Role::kStorage) {
    return writer_.handle_message(frame, now) ||
           dispatch_message<SampleRequest>(frame,
                                           [&](const SampleRequest& request) {
                                             return sampler_.handle_request(frame.peer.index,
                                                                            request, now);
                                           }) ||
           dispatch_message<SampleFetch>(frame, [&](const SampleFetch& fetch) {
             sampler_.handle_fetch(frame.peer.index, fetch);
           });
  }
  return dispatch_message<Assignment>(frame,
                                      [&](const Assignment& assignment) {
                                        if (!assignment.events.is_valid()) return false;
                                        handle_assignment(assignment, now);
                                        return true;
                                      }) ||
         dispatch_message<ManagerStatus>(
             frame, [&](const auto& status) { handle_manager_status(frame.peer, status, now); }) ||
         dispatch_message<WinningEvents>(
             frame, [&](const auto& wins) { histograms_.handle_wins(wins, now); }) ||
         menus_.handle_message(frame) || manager_.handle_witness_request(frame) ||
         dispatch_message<FilterExclusion>(frame,
                                           [&](const FilterExclusion& exclusion) {
                                             if (exclusion.epoch >= manager_.get_status().epoch)
                                               exclusion_ = exclusion;
                                           }) ||
         dispatch_message<PoolLayout>(frame,
                                      [&](const PoolLayout& layout) {
                                        if (layout.epoch >= manager_.get_status().epoch)
                                          pool_.handle_layout(layout);
                                      }) ||
         dispatch_message<PoolProbe>(frame,
                                     [&](const PoolProbe& probe) {
                                       if (probe.source) puller_.test_source(*probe.source, now);
                                       status_time_ = {};
                                       is_polled_ = true;
                                     }) ||
         dispatch_message<Cancellation>(frame, [&](const Cancellation& cancellation) {
           if (!is_current(cancellation.epoch, cancellation.run)) return;
           for (const std::shared_ptr<Attempt>& attempt : attempts_) {
             if (attempt->assignment.attempt == cancellation.attempt) cancel_attempt(*attempt);
           }
         });
}

Time Filter::advance(Time now) {
  menus_.send_status_if_changed();
  Time deadline = puller_.advance(now);
  deadline = std::min(deadline, report_contacts(now));
  if (restart_oversized_event()) deadline = now;
  size_t unbuilt_count = 0;
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->phase >= Attempt::kSelecting) continue;
    const Assignment& assignment = attempt->assignment;
    if (attempt->failure) {
      sender_.send_return({run_, assignment.attempt, assignment.events, *attempt->failure});
      attempt->phase = Attempt::kEnded;
    } else if (attempt->is_building() && attempt->builder->is_complete()) {
      selector_.add_block(attempt, now);
      if (attempt->is_exclusive) deadline = now;  // Later blocks may start.
    } else {
      ++unbuilt_count;
    }
  }
  deadline = std::min(deadline, pool_.advance(needs_guest_memory(), now));
  deadline = std::min(deadline, selector_.advance(now));
  deadline = std::min(deadline, histograms_.advance(now));
  if (pool_.get_borrower().is_changed()) deadline = now;
  for (const RawReport& report : writer_.take_raw_reports()) manager_.send(report);
  const size_t ended_count = std::erase_if(
      attempts_, [](const auto& attempt) { return attempt->phase == Attempt::kEnded; });
  memory_.set_retained_bytes(writer_.sum_retained_bytes());
  if (ended_count > 0 && unbuilt_count > 0) deadline = now;  // Memory is free.
  if (!attempts_.empty()) deadline = std::min(deadline, writer_.poll_credits(now));

  if (now >= get_report_time(unbuilt_count)) {
    if (has_urgent_status(unbuilt_count) || is_status_stale(now)) send_status(now);
    sender_.send_reports(now);
  }
  return std::min(deadline, get_report_time(unbuilt_count));
}

void Filter::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  const uint16_t previous_source_count = manager_.get_status().source_count;
  const ManagerFollower::Result result = manager_.handle_status(peer, status, now);
  if (result == ManagerFollower::kStale) return;
  is_polled_ = true;
  if (std::exchange(run_, status.run) != status.run || status.state == RunState::kStopped ||
      status.source_count != previous_source_count) {
    for (const std::shared_ptr<Attempt>& attempt : attempts_) cancel_attempt(*attempt);
    sender_.release_reports({UINT64_MAX});
    writer_.get_raw_writer().cancel_batches();
  }
  sender_.handle_status(status, now);
  histograms_.handle_status(status, now);
  selection_.set_progress({status.run, status.state == RunState::kStopped
                                           ? RunProgress::kAllBlocks
                                           : status.closed_block_count});
  puller_.handle_status(status);
  writer_.handle_status(status);
  writer_.poll_credits(now);  // An idle filter measures the round trip without a queue.
  if (result == ManagerFollower::kNewManager) {
    menus_.send_status();
    send_status(now);
    if (run_ != 0 && exclusion_.run == run_) manager_.send(exclusion_);
    send_held_blocks();
    sender_.repeat_reports();
    sender_.send_reports(now);
  } else if (attempts_.empty() && is_status_stale(now)) {
    send_status(now);
    sender_.send_reports(now);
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
  sender_.handle_assignment(assignment, attempts_.empty(), now);
  const auto get_id = [](const auto& attempt) { return attempt->assignment.attempt; };
  if (std::ranges::count(attempts_, assignment.attempt, get_id) > 0) return;
  const auto position =
      std::ranges::upper_bound(attempts_, assignment.events.first, {},
                               [](const auto& other) { return other->assignment.events.first; });
  attempts_.insert(position, create_attempt(assignment, menus_.find_menu(assignment.menu_id), now));
}

void Filter::cancel_attempt(Attempt& attempt) {
  if (!selector_.cancel_block(attempt.assignment.attempt)) attempt.phase = Attempt::kEnded;
}

// Restarts the oldest single event that did not fit beside other blocks, and frees the memory of
// the unbuilt blocks after it. The manager cannot split that event, and would assign it again at
// once. Returns false if there is none.
bool Filter::restart_oversized_event() {
  const auto oversized = std::ranges::find_if(attempts_, [](const auto& attempt) {
    return attempt->phase < Attempt::kSelecting && attempt->failure == BlockReturn::kOversized &&
           attempt->assignment.events.count == 1;
  });
  if (oversized == attempts_.end() || std::ranges::count_if(attempts_, &Attempt::has_memory) < 2)
    return false;
  (*oversized)->is_exclusive = true;
  for (std::shared_ptr<Attempt>& attempt : std::span(oversized, attempts_.end())) {
    if (attempt->phase == Attempt::kQueued || attempt->phase >= Attempt::kSelecting) continue;
    // Open requests refer to the old object, so their responses are discarded.
    const std::shared_ptr<Attempt> old = attempt;
    old->phase = Attempt::kEnded;
    attempt = create_attempt(old->assignment, old->menu, old->start_time);
    attempt->is_exclusive = old->is_exclusive;
  }
  return true;
}

void Filter::send_held_blocks() {
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->phase == Attempt::kEnded) continue;
    const Assignment& assignment = attempt->assignment;
    const std::vector<EventStage>* stages = selector_.find_stages(assignment.attempt);
    manager_.send(
        HeldBlock{assignment.run, assignment.attempt, assignment.events, assignment.estimated_bytes,
                  stages != nullptr,
                  stages ? *stages : std::vector(assignment.events.count, EventStage::kUnselected),
                  sender_.get_report_interval()});
  }
}

Time Filter::report_contacts(Time now) {
  if (std::optional<ReadoutContacts> contacts = puller_.probe_sources(now)) {
    if (writer_.find_blocking_node()) contacts->missed_sources.clear();
    // The backlog before a mask waits only for a filter that could store it. If none can, none
    // reports a miss either, so the backlog outlasts an outage of storage.
    const auto is_irrelevant = [&](SourceId source) {
      return std::ranges::binary_search(manager_.get_status().masked_sources, source) &&
             !writer_.probe_nodes(now);
    };
    std::erase_if(contacts->reached_sources, is_irrelevant);
    std::erase_if(contacts->missed_sources, is_irrelevant);
    manager_.send(*contacts);
  }
  return puller_.get_probe_deadline();
}

// True if a block is so large that the events of other builders could keep it out for ever.
bool Filter::needs_guest_memory() const {
  return std::ranges::any_of(attempts_, [this](const auto& attempt) {
    return attempt->phase < Attempt::kSelecting &&
           attempt->assignment.estimated_bytes + memory_.get_guest_bytes() >
               memory_.get_capacity() / 4 * 3;
  });
}

std::optional<NodeId> Filter::find_blocking_node() const {
  if (const auto source = puller_.find_blocking_source()) return NodeId{Role::kReadout, *source};
  if (manager_.get_status().is_storage_absent) return std::nullopt;
  if (const auto node = writer_.find_blocking_node()) return NodeId{Role::kStorage, *node};
  return std::nullopt;
}

uint16_t Filter::count_blocking_nodes() const {
  return puller_.find_blocking_source() ? puller_.get_blocking_source_count()
                                        : writer_.count_blocking_nodes();
}

// True if the manager must learn soon that the filter can, or cannot, take a block.
bool Filter::has_urgent_status(size_t unbuilt_count) const {
  return status_.slot_count != selection_.get_slot_count() ||
         status_.pool != pool_.get_peers().get_pool() ||
         status_.reachable_slot_count != pool_.get_peers().get_reachable_slot_count() ||
         status_.may_lend != pool_.may_lend() ||
         (!pool_.may_lend() && (status_.guest_count > 0) != (pool_.get_guest_count() > 0)) ||
         status_.is_selection_stalled != is_selection_stalled() ||
         status_.is_storage_unreachable != writer_.is_storage_unreachable() ||
         (status_.waiting_block_count < puller_.count_waiting_attempts() &&
          unbuilt_count >= kMinBuildCredits + status_.waiting_block_count) ||
         status_.blocked_on.has_value() != find_blocking_node().has_value() ||
         status_.blocking_node_count != count_blocking_nodes();
}

Time Filter::get_report_time(size_t unbuilt_count) const {
  const Time due_time = sender_.get_due_time(!attempts_.empty());
  if (has_urgent_status(unbuilt_count))
    return std::min(due_time,
                    status_time_ + std::min(sender_.get_report_interval(), kIdleStatusTimeout));
  // The manager sets the rate of the routine statuses by that of its own.
  return is_polled_ ? std::min(due_time, status_time_ + kIdleStatusTimeout) : due_time;
}

// True if a report that is sent anyway should include the status.
bool Filter::is_status_stale(Time now) const {
  return now >= status_time_ + kIdleStatusTimeout / 2 ||
         status_.blocked_on != find_blocking_node() ||
         status_.blocking_node_count != count_blocking_nodes() ||
         status_.waiting_block_count != puller_.count_waiting_attempts() ||
         slowest_source_ != puller_.get_latency().find_slowest();
}

void Filter::send_status(Time now) {
  status_time_ = now;
  is_polled_ = false;
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  counters_.datagram_faults = transport_.get_datagram_faults();
  load_meter_.update_load(now);
  counters_.load = load_meter_.get_load();
  status_ = {.slot_count = selection_.get_slot_count(),
             .byte_credits = selector_.estimate_byte_credits(),
             .is_selection_stalled = is_selection_stalled(),
             .blocked_on = find_blocking_node(),
             .blocking_node_count = count_blocking_nodes(),
             .late_sources = puller_.get_latency().list_late_sources(),
             .block_count = static_cast<uint32_t>(attempts_.size()),
             .waiting_block_count = puller_.count_waiting_attempts(),
             .held_bytes = memory_.get_used_bytes(),
             .peak_bytes = memory_.get_peak_bytes(),
             .counters = counters_,
             .worker_bytes = selection_.get_usage().memory_size,
             .lost_worker_count = selection_.get_usage().lost_worker_count,
             .pull = puller_.get_counters(),
             .is_storage_unreachable = writer_.is_storage_unreachable(),
             .address = transport_.get_listen_address(),
             .pool = pool_.get_peers().get_pool(),
             .reachable_slot_count = pool_.get_peers().get_reachable_slot_count(),
             .guest_count = pool_.get_guest_count(),
             .may_lend = pool_.may_lend(),
             .is_dispatching = pool_.is_dispatching(),
             .oldest_slot_owner = pool_.get_borrower().find_oldest_slot_owner()};
  slowest_source_ = puller_.get_latency().find_slowest();
  manager_.send(status_);
}

}  // namespace talvik
