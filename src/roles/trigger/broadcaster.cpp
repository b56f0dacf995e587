#include "roles/trigger/broadcaster.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

// After this silence the trigger reports a readout to the manager.
constexpr Duration kSilenceTimeout = 500ms;
// A heartbeat of a readout, or a check by this process, that is this late is overdue.
constexpr Duration kOverdueMargin = 50ms;
// A busy host does not delay a heartbeat by this much.
constexpr Duration kLateMargin = 200ms;
// After a congestion, single connections stay in TCP's backoff for about this long.
constexpr Duration kMaxBackoff = 3s;
// After a stall of this process, the messages that have waited for it are read within this time.
constexpr Duration kDrainTime = 30ms;
// Between two probes of one overdue readout, and of any readouts.
constexpr Duration kProbeInterval = 30ms;
constexpr Duration kProbeSpacing = 2ms;
// Limits the announcements to 10,000 a second, whatever the number of readouts
// (journal/readout-reports.md), unless filters wait for them.
constexpr Duration kIntervalPerReceiver = 100us;
// A broadcast that is followed sooner is not worth timing.
constexpr Duration kMinTimedInterval = 4ms;

}  // namespace

Broadcaster::Broadcaster(const TriggerSettings& settings, Transport& transport,
                         const TriggerWindow& triggers, bool is_software)
    : settings_(settings),
      transport_(transport),
      triggers_(triggers),
      is_software_(is_software),
      links_(settings.source_count) {}

void Broadcaster::close_run() {
  query_ = {};
  sendable_end_ = broadcast_end_ = 0;
  requested_events_.reset();
  timed_broadcast_.reset();
  for (Link& link : links_) {
    link.next_event = link.limit = std::nullopt;
    link.first_unsent_event = UINT64_MAX;
  }
}

void Broadcaster::query_readouts(LedgerId ledger_id, RunNumber run, const TriggerState& state,
                                 Time now) {
  if (get_resync_count() != state.resync_count) {
    for (Link& link : links_) {
      link.next_event = link.limit = std::nullopt;
      link.credit_time = link.alive_time = now;
    }
  }
  query_.ledger_id = ledger_id;
  query_.run_id = state.run_id;
  query_.run = run;
  query_.query = true;
  query_.resync_count = state.resync_count;
  query_.counter_origin = state.counter_origin;
  for (size_t source = 0; source < links_.size(); ++source) send_query(source);
}

std::optional<uint32_t> Broadcaster::get_resync_count() const {
  return query_.run != 0 ? std::optional(query_.resync_count) : std::nullopt;
}

void Broadcaster::set_progress(EventNumber sendable_end, EventNumber position,
                               std::optional<Duration> run_time) {
  sendable_end_ = sendable_end;
  // The window may release that event while the position stays.
  if (std::exchange(query_.first_event, position) != position && !is_software_)
    query_.previous_time = triggers_.find_time(position - 1);
  query_.run_time = run_time;
}

void Broadcaster::mark_unsent(EventNumber first_event) {
  for (Link& link : links_) link.first_unsent_event = first_event;
}

void Broadcaster::exclude_sources(const ManagerStatus& status) {
  // A readout that has left the cluster file never connects, but an open run still needs it.
  links_.resize(std::max(settings_.source_count, status.source_count));
  for (size_t source = 0; source < links_.size(); ++source) {
    Link& link = links_[source];
    link.down =
        source >= status.source_count || std::ranges::binary_search(status.down_sources, source);
    link.is_masked = std::ranges::binary_search(status.masked_sources, source);
    link.is_unneeded = source >= status.source_count ||
                       std::ranges::binary_search(status.unneeded_sources, source);
    link.failure.reset();
  }
  if (!status.trigger) return;
  for (const FailedSource failure : status.trigger->failed_sources) {
    if (failure.source < links_.size()) links_[failure.source].failure = failure;
  }
  for (const SourceId source : status.trigger->unmask_sources) {
    if (source < links_.size()) links_[source].is_masked = false;
  }
}

void Broadcaster::handle_connect(SourceId source) {
  links_[source].connected = true;
  send_query(source);
}

void Broadcaster::handle_disconnect(SourceId source) {
  links_[source].connected = false;
  links_[source].is_reconnecting = true;
  links_[source].is_leaving = links_[source].has_confirmation = false;
  if (const auto next_event = std::exchange(links_[source].next_event, std::nullopt))
    links_[source].first_unsent_event = *next_event;
}

void Broadcaster::handle_credit(SourceId source, const TriggerCredit& credit, Time now) {
  if (credit.resync_count != get_resync_count()) return;
  Link& link = links_[source];
  link.credit_time = now;
  link.credit_listening_time = get_listening_time(now);
  detect_stall(now);
  link.alive_time =
      std::max(link.alive_time, now < stall_end_time_ + kDrainTime ? stall_start_time_ : now);
  link.is_unresponsive = link.is_reconnecting = false;
  link.first_unsent_event = UINT64_MAX;
  link.is_leaving = credit.is_leaving;
  link.limit = credit.limit;
  link.announcement_limit = credit.announcement_limit.value_or(credit.limit);
  link.released_below = credit.released_below.value_or(UINT64_MAX);
  link.requested_event = credit.needs_triggers ? credit.next_event : UINT64_MAX;
  link.next_event = credit.needs_triggers
                        ? std::optional(std::max(link.next_event.value_or(0), credit.next_event))
                        : std::nullopt;
  // The next broadcast leaves the trigger's thread and link idle for as long as this one took.
  if (timed_broadcast_ && timed_broadcast_->last_source == source &&
      credit.next_event >= timed_broadcast_->end_event) {
    broadcast_time_ = std::min(broadcast_time_, now + (now - timed_broadcast_->start_time));
    timed_broadcast_.reset();
  }
  send_triggers_to(source);
}

Time Broadcaster::send_triggers(Time now) {
  if (broadcast_end_ >= sendable_end_) return kNever;
  if (now < broadcast_time_) return broadcast_time_;
  const bool has_fired = query_.first_event > std::exchange(broadcast_end_, sendable_end_);
  broadcast_time_ = now;
  timed_broadcast_.reset();
  for (size_t source = 0; source < links_.size(); ++source) {
    const std::optional<EventNumber> first_event = links_[source].next_event;
    if (!first_event) continue;
    broadcast_time_ += kIntervalPerReceiver;
    send_triggers_to(source);
    if (const EventNumber end = *links_[source].next_event; has_fired && end > *first_event)
      timed_broadcast_ = {now, static_cast<SourceId>(source), end};
  }
  if (broadcast_time_ - now < kMinTimedInterval) timed_broadcast_.reset();
  // A readout answers a query with its credit at once, and this one follows all announcements.
  if (timed_broadcast_) send_query(timed_broadcast_->last_source);
  return kNever;
}

std::optional<Broadcaster::Hold> Broadcaster::check_readouts(Time now) {
  detect_stall(now);
  listening_time_ = get_listening_time(now);
  check_time_ = now;
  is_awaiting_heartbeat_ = false;
  std::optional<Hold> hold;
  size_t unresponsive_count = 0;
  size_t required_count = 0;
  size_t reconnecting_count = 0;
  size_t late_count = 0;
  const Duration late_time = get_credit_heartbeat_interval(links_.size()) + kLateMargin;
  for (size_t source = 0; source < links_.size(); ++source) {
    check_link(source, now);
    const Link& link = links_[source];
    if (link.is_masked) continue;
    is_awaiting_heartbeat_ |=
        link.limit && link.timeout_listening_time && !link.is_unresponsive && !link.down;
    required_count += link.down ? 0 : 1;
    if (link.connected && link.limit && !link.down &&
        listening_time_ - link.credit_listening_time > late_time)
      ++late_count;
    reconnecting_count += link.is_reconnecting && !link.down ? 1 : 0;
    if (!link.has_failed()) continue;
    if (!hold) hold = {{BusyCause::kReadout, static_cast<SourceId>(source)}, UINT64_MAX};
    hold->failed_sources.push_back(static_cast<SourceId>(source));
    hold->needs_final_count |= link.is_leaving;
    const bool is_testable =
        !link.is_unresponsive && !link.is_leaving && link.failure->needs_test_triggers;
    hold->test_limit = std::min(hold->test_limit, is_testable ? link.limit : std::nullopt);
    unresponsive_count += link.is_unresponsive ? 1 : 0;
  }
  if (late_count > std::max<size_t>(required_count / 8, 1))
    congestion_end_time_ = now + kMaxBackoff;
  // The silence of most readouts points to what they share.
  is_link_suspect_ =
      unresponsive_count > std::max<size_t>(links_.size() / 2, 1) || now < congestion_end_time_;
  if (hold && is_link_suspect_) hold->cause = BusyCause::kReadout;
  if (hold) hold->are_readouts_reconnecting = 2 * reconnecting_count > required_count;
  return hold;
}

void Broadcaster::confirm_hold(std::optional<EventNumber> final_count) {
  for (size_t source = 0; source < links_.size(); ++source) {
    Link& link = links_[source];
    if (!link.is_leaving || link.has_confirmation || !(link.is_masked || final_count)) continue;
    link.has_confirmation = true;
    transport_.send({Role::kReadout, static_cast<SourceId>(source)},
                    HoldConfirmation{query_.run, link.is_masked ? sendable_end_ : *final_count});
  }
}

// A stall of this process is no readout's silence.
Duration Broadcaster::get_listening_time(Time now) const {
  return listening_time_ + std::min(now - check_time_, settings_.tick + kOverdueMargin);
}

void Broadcaster::detect_stall(Time now) {
  if (now - check_time_ <= settings_.tick + kOverdueMargin || stall_end_time_ > check_time_) return;
  stall_start_time_ = check_time_;
  stall_end_time_ = now;
}

void Broadcaster::check_link(SourceId source, Time now) {
  Link& link = links_[source];
  if (!link.limit) return;
  const Duration silence = listening_time_ - link.credit_listening_time;
  const Duration overdue_time = get_credit_heartbeat_interval(links_.size()) + kOverdueMargin;
  // After a stall of this process, a readout that works is heard within one heartbeat.
  if (now - link.alive_time <= settings_.silence_timeout) {
    link.timeout_listening_time.reset();
  } else if (!link.timeout_listening_time) {
    link.timeout_listening_time = listening_time_;
  }
  link.is_unresponsive |=
      !link.connected || silence > settings_.silence_timeout ||
      listening_time_ - link.timeout_listening_time.value_or(listening_time_) > overdue_time;
  if (!link.is_unresponsive && now >= std::max(probe_time_, link.probe_time) &&
      silence > overdue_time) {
    probe_time_ = now + kProbeSpacing;
    link.probe_time = now + kProbeInterval;
    transport_.probe_listener({Role::kReadout, source}, now);
  }
}

Broadcaster::Limit Broadcaster::get_limit() const {
  Limit lowest{0};
  for (size_t source = 0; source < links_.size(); ++source) {
    const Link& link = links_[source];
    if (link.down || link.is_masked) continue;
    if (!lowest.source || link.limit < lowest.end_event)
      lowest = {link.limit, static_cast<SourceId>(source)};
  }
  return lowest;
}

std::optional<SourceId> Broadcaster::find_awaited_source() const {
  for (size_t source = 0; source < links_.size(); ++source) {
    const Link& link = links_[source];
    if (!link.limit && !link.down && !link.is_unneeded) return static_cast<SourceId>(source);
  }
  return std::nullopt;
}

std::optional<SourceId> Broadcaster::find_unanswered_source() const {
  std::optional<SourceId> unanswered_source;
  for (size_t source = 0; source < links_.size(); ++source) {
    if (links_[source].limit || links_[source].is_unneeded) continue;
    unanswered_source = static_cast<SourceId>(source);
    if (!links_[source].is_masked) break;
  }
  return unanswered_source;
}

EventNumber Broadcaster::find_first_requested_event() const {
  EventNumber lowest = UINT64_MAX;
  for (const Link& link : links_) {
    if (link.limit && !link.is_unneeded) lowest = std::min(lowest, link.requested_event);
  }
  return lowest;
}

EventNumber Broadcaster::get_released_below() const {
  EventNumber lowest = UINT64_MAX;
  for (const Link& link : links_) {
    if (!link.down && !link.is_masked)
      lowest = std::min(lowest, link.limit ? link.released_below : 0);
  }
  return lowest;
}

bool Broadcaster::is_silent(SourceId source, Time now) const {
  const Link& link = links_[source];
  return query_.run != 0 && (!link.connected || now - link.credit_time > kSilenceTimeout);
}

std::vector<SourceId> Broadcaster::get_silent_sources(Time now) const {
  std::vector<SourceId> sources;
  for (size_t source = 0; source < links_.size(); ++source) {
    if (is_silent(source, now)) sources.push_back(source);
  }
  return sources;
}

void Broadcaster::send_query(SourceId source) {
  if (query_.run == 0) return;
  TriggerBatch query = query_;
  // The triggers of an outage of the managers are announced long after their times.
  if (const Link& link = links_[source]; is_software_ && !link.down && !link.is_masked) {
    query.first_event = std::min(query.first_event,
                                 std::max(link.first_unsent_event, triggers_.get_events().first));
  }
  transport_.send({Role::kReadout, source}, query);
}

void Broadcaster::send_triggers_to(SourceId source) {
  const Link& link = links_[source];
  if (!link.next_event) return;
  const auto skip_to = [&](EventNumber event) {
    if (*link.next_event < event) send_batch(source, {event, event});
  };
  skip_to(triggers_.get_events().first);
  const EventNumber end = std::min(link.announcement_limit, broadcast_end_);
  while (*link.next_event < end) {
    const EventNumber first = *link.next_event;
    if (const TriggerSpan& span = *triggers_.find_span(first); span.times.empty()) {
      skip_to(span.events.end);
    } else {
      send_batch(source, {first, end});
    }
  }
  // A masked readout catches up instead: an unmask may already cover these events.
  if (link.down) skip_to(broadcast_end_);
}

// Sends the times of `events`, up to the first lost record.
void Broadcaster::send_batch(SourceId source, EventInterval events) {
  if (requested_events_ != std::pair(events.first, events.end)) {
    requested_events_ = {events.first, events.end};
    const std::vector<Duration> times = triggers_.get_recorded_times(events);
    encoded_end_ = events.first + times.size();
    const std::vector<TriggerType> types =
        triggers_.get_types({events.first, static_cast<uint32_t>(times.size())});
    encoded_batch_ = encode(
        TriggerBatch{.run = query_.run,
                     .first_event = events.first,
                     .times = pack_times(times),
                     .run_time = query_.run_time,
                     .types = types.empty() ? std::nullopt : std::optional(pack_types(types))});
  }
  transport_.send_frame({Role::kReadout, source}, TriggerBatch::kType, encoded_batch_, {});
  links_[source].next_event = encoded_end_;
}

}  // namespace talvik
