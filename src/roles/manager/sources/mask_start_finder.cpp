#include "roles/manager/sources/mask_start_finder.h"

#include <algorithm>
#include <utility>

#include "roles/manager/sources/mask_changes.h"

namespace talvik {
namespace {

// Added to twice SourceMonitor::get_miss_timeout.
constexpr Duration kTimeoutMargin = 2s;
// A longer interval between two calls is a stall, in which the manager may have heard nothing.
constexpr Duration kMaxPollInterval = 250ms;

}  // namespace

std::optional<EventNumber> MaskStartFinder::find_start(const TriggerStatus& trigger, Time now) {
  const EventNumber decided_end = ledger_.get_decided_end();
  if (!ledger_.is_run_open()) return decided_end;
  if (std::exchange(run_, ledger_.run) != ledger_.run) {
    request_time_ = poll_time_ = now;
    wait_time_ = {};
    held_ends_.clear();
    request_run_time_.reset();
    trigger_count_.reset();
  }
  wait_time_ += std::min(now - std::exchange(poll_time_, now), kMaxPollInterval);
  update_trigger_count(trigger);

  const EventNumber counted_end = std::max(decided_end, ledger_.reservation.issued_end);
  EventNumber min_event = decided_end;
  EventNumber event = 0;
  bool is_waiting = false;
  for (const SourceId source : sources_) {
    if (ledger_.is_masked(source, counted_end)) {
      min_event = counted_end;  // A mask that has begun does not move.
      continue;
    }
    std::optional<EventNumber>& held_end = held_ends_[source];
    if (!held_end) held_end = find_held_end(source, now);
    is_waiting |= !held_end;
    event = std::max(event, held_end.value_or(0));
  }
  if (is_waiting) return std::nullopt;
  // A wild fragment proves no trigger, and a held trigger would never reach a later mask.
  event = std::max(std::min(event, trigger_count_.value_or(UINT64_MAX)), min_event);
  if (event <= counted_end) return event;  // Every later manager knows that this mask has begun.
  if (!has_timed_out()) return std::nullopt;
  // The trigger may need this mask to complete its count.
  const bool is_awaited = std::ranges::any_of(
      sources_, [&](SourceId source) { return monitor_.is_missed_by_trigger(source); });
  if (is_awaited) return std::min(event, find_triggered_end(ledger_, trigger));
  return event != SourceMonitor::kUnknownHeldEnd ? std::optional(event) : std::nullopt;
}

bool MaskStartFinder::has_timed_out() const {
  return requester_ == Requester::kOperator && wait_time_ >= get_timeout();
}

Duration MaskStartFinder::get_timeout() const {
  return 2 * monitor_.get_miss_timeout() + kTimeoutMargin;
}

std::optional<EventNumber> MaskStartFinder::find_held_end(SourceId source, Time now) {
  const PeerState<ReadoutStatus>& peer = monitor_.get_peer(source);
  const bool is_automatic = requester_ == Requester::kManager;
  const bool is_given_up = ledger_.is_down(source) && !monitor_.may_serve_backlog(source, now);
  if (is_automatic && is_given_up) return 0;
  // A silent source adds no fragment, so the age of that report does not matter.
  const bool is_silent = peer.status.run == ledger_.run && peer.status.is_source_silent;
  if (peer.connected &&
      (Time(peer.status.manager_time) >= request_time_ || (is_automatic && is_silent))) {
    return monitor_.get_held_end(source);
  }
  if (monitor_.is_report_overdue(source, now)) {
    monitor_.request_probes(source, now);
    const SourceContacts& contacts = monitor_.get_contacts(source);
    if (contacts.has_filter_contact_within(now - request_time_, now))
      return SourceMonitor::kUnknownHeldEnd;
    // An operator wants to go on without a readout that stalls. The manager waits for it.
    const bool is_missed = contacts.is_missed_by_all(monitor_.get_miss_timeout(), now) &&
                           !(is_automatic && peer.connected);
    if (is_given_up || is_missed) return 0;
  }
  // Without the filters' evidence, the readout may work.
  if (wait_time_ >= get_timeout()) return SourceMonitor::kUnknownHeldEnd;
  return std::nullopt;
}

// After a stall, the trigger reports its clock before it has read the hardware's counter again.
void MaskStartFinder::update_trigger_count(const TriggerStatus& trigger) {
  if (trigger_count_ || trigger.run != ledger_.run) return;
  if (!request_run_time_ && trigger.echoed_send_time >= request_time_.time_since_epoch())
    request_run_time_ = trigger.run_time;
  if (trigger.finished || (request_run_time_ && trigger.totals.end_time >= *request_run_time_))
    trigger_count_ = find_triggered_end(ledger_, trigger);
}

}  // namespace talvik
