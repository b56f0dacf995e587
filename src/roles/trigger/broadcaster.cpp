#include "roles/trigger/broadcaster.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kSilenceTimeout = 500ms;
constexpr EventNumber kMaxBatchEvents = 65536;

}  // namespace

Broadcaster::Broadcaster(Transport& transport, size_t source_count)
    : transport_(transport), links_(source_count) {}

void Broadcaster::reset(EventNumber first_event) {
  run_ = 0;
  highest_position_ = previous_end_ = 0;
  reserved_end_.reset();
  first_event_ = first_event;
  times_.clear();
  untimed_events_.clear();
  encoded_range_.reset();
  for (Link& link : links_) link.next_event = link.limit = std::nullopt;
}

void Broadcaster::query_readouts(RunNumber run, Time now) {
  run_ = run;
  for (size_t source = 0; source < links_.size(); ++source) {
    links_[source].credit_time = now;
    send_query(source);
  }
}

void Broadcaster::exclude_sources(const ManagerStatus& status) {
  for (size_t source = 0; source < links_.size(); ++source) {
    Link& link = links_[source];
    link.down =
        source >= status.source_count || std::ranges::binary_search(status.down_sources, source);
    link.masked = std::ranges::binary_search(status.masked_sources, source);
  }
}

void Broadcaster::handle_connect(SourceId source) {
  links_[source].connected = true;
  send_query(source);
}

void Broadcaster::handle_disconnect(SourceId source) {
  links_[source].connected = false;
  links_[source].next_event.reset();
}

void Broadcaster::handle_credit(SourceId source, const TriggerCredit& credit, Time now) {
  if (run_ == 0) return;
  Link& link = links_[source];
  link.credit_time = now;
  link.limit = credit.limit;
  link.has_received_triggers = credit.next_event > credit.gap_end;
  link.next_event = std::max(link.next_event.value_or(0), credit.next_event);
  highest_position_ = std::max(highest_position_, credit.next_event);
  send_triggers_to(source);
}

void Broadcaster::add_chunk(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (chunk.time_offsets.size() != interval.end_event - interval.first_event) {
    if (times_.empty()) {
      first_event_ = interval.end_event;
    } else {
      untimed_events_.push_back({get_end_event(), interval.end_event});
      times_.resize(interval.end_event - first_event_);
    }
  }
  for (const uint32_t offset : chunk.time_offsets) {
    times_.push_back(interval.start_time + Duration(offset));
  }
}

void Broadcaster::send_triggers() {
  for (size_t source = 0; source < links_.size(); ++source) send_triggers_to(source);
}

void Broadcaster::release_below(EventNumber event) {
  const EventNumber end = std::clamp(event, first_event_, get_end_event());
  times_.erase(times_.begin(), times_.begin() + static_cast<ptrdiff_t>(end - first_event_));
  first_event_ = end;
  std::erase_if(untimed_events_, [end](EventInterval events) { return events.end <= end; });
}

std::optional<Broadcaster::Limit> Broadcaster::get_limit() const {
  std::optional<Limit> lowest;
  for (size_t source = 0; source < links_.size(); ++source) {
    const Link& link = links_[source];
    if (link.down || link.masked) continue;
    if (!link.limit) return std::nullopt;
    if (!lowest || *link.limit < lowest->end_event) {
      lowest = {*link.limit, static_cast<SourceId>(source)};
    }
  }
  return lowest.value_or(Limit{});
}

EventNumber Broadcaster::get_deliverable_end() const {
  EventNumber end = get_sendable_end();
  for (const Link& link : links_) {
    if (!link.down && !link.masked) end = std::min(end, link.limit.value_or(end));
  }
  return end;
}

bool Broadcaster::has_all_positions() const {
  return std::ranges::all_of(
      links_, [](const Link& link) { return link.limit && link.has_received_triggers; });
}

bool Broadcaster::is_silent(SourceId source, Time now) const {
  const Link& link = links_[source];
  return !link.connected || now - link.credit_time > kSilenceTimeout;
}

std::vector<SourceId> Broadcaster::get_silent_sources(Time now) const {
  std::vector<SourceId> sources;
  for (size_t source = 0; run_ != 0 && source < links_.size(); ++source) {
    if (is_silent(source, now)) sources.push_back(source);
  }
  return sources;
}

void Broadcaster::send_query(SourceId source) {
  if (run_ == 0) return;
  // A restarted readout need not miss the triggers that still wait for a commit.
  const EventNumber position =
      reserved_end_ ? std::max(first_event_, get_sendable_end()) : get_end_event();
  transport_.send({Role::kReadout, source},
                  TriggerBatch{run_, std::max(position, previous_end_), true});
}

void Broadcaster::send_triggers_to(SourceId source) {
  const Link& link = links_[source];
  if (!link.next_event || !link.limit || !reserved_end_) return;
  if (*link.next_event < first_event_) send_range(source, first_event_, first_event_);
  const EventNumber end = std::min(*link.limit, get_sendable_end());
  while (*link.next_event < end) {
    const EventNumber first = *link.next_event;
    const EventInterval untimed = find_untimed_events(first);
    if (untimed.first <= first) {
      send_range(source, untimed.end, untimed.end);
    } else {
      send_range(source, first, std::min({end, first + kMaxBatchEvents, untimed.first}));
    }
  }
  // A masked readout catches up instead: an unmask may already cover these events.
  if (link.down && *link.next_event < get_sendable_end()) {
    send_range(source, get_sendable_end(), get_sendable_end());
  }
}

// Returns the first interval that ends after `event`, or an empty one at UINT64_MAX.
EventInterval Broadcaster::find_untimed_events(EventNumber event) const {
  const auto events = std::ranges::upper_bound(untimed_events_, event, {}, &EventInterval::end);
  return events == untimed_events_.end() ? EventInterval{UINT64_MAX, UINT64_MAX} : *events;
}

void Broadcaster::send_range(SourceId source, EventNumber first, EventNumber end) {
  if (encoded_range_ != std::pair(first, end)) {
    encoded_range_ = {first, end};
    const auto begin = times_.begin() + static_cast<ptrdiff_t>(first - first_event_);
    encoded_batch_ = encode(
        TriggerBatch{run_, first, false, {begin, begin + static_cast<ptrdiff_t>(end - first)}});
  }
  transport_.send_frame({Role::kReadout, source}, TriggerBatch::kType, encoded_batch_, {});
  links_[source].next_event = end;
}

}  // namespace talvik
