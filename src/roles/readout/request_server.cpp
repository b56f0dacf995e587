#include "roles/readout/request_server.h"

#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxWaitingCount = 65536;
constexpr size_t kMaxResponseSize = 16 << 20;
// A readout reports only in Node::advance, and every filter probes one that is silent for a second.
// So after this time without that call, further messages are queued.
constexpr Duration kMaxTurnTime = 40ms;
// No clock is read within that call, so it answers queued messages up to a number of events. Each
// message counts as several.
constexpr size_t kMaxTurnEventCount = 320;
constexpr size_t kEventsPerMessage = 8;

bool is_valid_request(const FragmentRequest& request) {
  uint32_t end = 0;
  for (const PayloadRange range : request.ranges) {
    if (range.begin < std::exchange(end, range.end) || range.end <= range.begin) return false;
  }
  return request.events.is_valid() &&
         (request.trigger_times.empty() || request.trigger_times.size() == request.events.count);
}

size_t get_max_size(const FragmentRequest& request) {
  return std::min<size_t>(request.max_bytes, kMaxResponseSize);
}

}  // namespace

// Returns null if the process has no such source.
RequestServer* RequestServer::find_server(uint16_t source_offset) {
  RequestServer* server = this;
  for (; server != nullptr && source_offset > 0; --source_offset) server = server->next_;
  return server;
}

bool RequestServer::defer_message(NodeId filter, const auto& message) {
  if (!deferred_messages_.contains(filter) && !transport_.is_congested(filter)) return false;
  deferred_messages_[filter].emplace_back(message);
  return true;
}

bool RequestServer::handle_message(const Frame& frame, Time now) {
  const auto accept_request = [&](FragmentRequest& message) {
    RequestServer* server = find_server(message.source_offset);
    if (server == nullptr || server->find_server(message.appended_count) == nullptr ||
        !is_valid_request(message)) {
      return false;
    }
    server->add_requested_end(message);
    admit_message({server, frame.peer, frame.datagram.has_value(), std::move(message)}, now);
    return true;
  };
  const auto accept_probe = [&](const PullProbe& probe) {
    RequestServer* server = find_server(probe.source_offset);
    if (server == nullptr) return false;
    admit_message({server, frame.peer, frame.datagram.has_value(), probe}, now);
    return true;
  };
  return dispatch_message<FragmentRequest>(frame, accept_request) ||
         dispatch_message<PullProbe>(frame, accept_probe);
}

void RequestServer::admit_message(Message message, Time now) {
  if (!turn_start_time_) turn_start_time_ = now;
  if (queued_messages_.empty() && now - *turn_start_time_ <= kMaxTurnTime)
    return message.server->answer_message(std::move(message), now);
  queued_messages_.push_back(std::move(message));
  if (queued_messages_.size() > kMaxWaitingCount) answer_first_queued_message(now);
}

// Returns the number of events that it counts as.
size_t RequestServer::answer_first_queued_message(Time now) {
  Message& message = queued_messages_.front();
  const auto* request = std::get_if<FragmentRequest>(&message.body);
  const size_t event_count = kEventsPerMessage + (request != nullptr ? request->events.count : 0);
  message.server->answer_message(std::move(message), now);
  queued_messages_.pop_front();
  return event_count;
}

void RequestServer::answer_message(Message&& message, Time now) {
  if (const auto* probe = std::get_if<PullProbe>(&message.body)) {
    if (message.is_datagram || !defer_message(message.filter, *probe))
      handle_probe(message.filter, *probe,
                   message.is_datagram ? Delivery::kDatagram : Delivery::kCopy, now);
    return;
  }
  const Request request{message.filter, message.is_datagram,
                        std::get<FragmentRequest>(std::move(message.body))};
  if (request.is_datagram || !defer_message(request.filter, request)) handle_request(request, now);
}

void RequestServer::add_requested_end(const FragmentRequest& request) {
  requested_end_ = std::max(requested_end_, {request.run, request.events.get_end()});
}

// Returns true if the last event is pending. Its fragment may have arrived since the store last
// read its source.
bool RequestServer::check_early_request(const FragmentRequest& request, Time now) {
  if (find_fragment(request, request.events.count - 1).state != FragmentLookup::kPending)
    return false;
  store_.handle_waiting_request(request.run, request.events, now);
  return true;
}

void RequestServer::handle_request(const Request& request, Time now) {
  const FragmentRequest& message = request.message;
  RequestServer* server = next_;
  for (uint16_t count = 0; count < message.appended_count; ++count, server = server->next_) {
    server->add_requested_end(message);
    server->check_early_request(message, now);
  }
  const bool is_early = check_early_request(message, now);
  if (!serve_request(request) && !is_early) {
    store_.handle_waiting_request(message.run, message.events, now);
  }
}

void RequestServer::answer_deferred_messages(Time now) {
  for (auto& [filter, messages] : deferred_messages_) {
    for (; !messages.empty() && !transport_.is_congested(filter); messages.pop_front()) {
      if (const auto* request = std::get_if<Request>(&messages.front())) {
        handle_request(*request, now);
      } else {
        handle_probe(filter, std::get<PullProbe>(messages.front()), Delivery::kCopy, now);
      }
    }
  }
  std::erase_if(deferred_messages_, [](const auto& entry) { return entry.second.empty(); });
  turn_start_time_.reset();
  for (size_t count = 0; count < kMaxTurnEventCount && !queued_messages_.empty();)
    count += answer_first_queued_message(now);
}

void RequestServer::handle_disconnect(NodeId peer) {
  deferred_messages_.erase(peer);
  std::erase_if(queued_messages_, [&](const Message& message) { return message.filter == peer; });
  std::erase_if(waiting_requests_, [&](const auto& entry) { return entry.second.filter == peer; });
}

// Fragments arrive nearly in order, so the lowest awaited event decides for all.
void RequestServer::answer_waiting_requests() {
  while (!waiting_requests_.empty()) {
    const auto [run, event] = waiting_requests_.begin()->first;
    if (store_.find_fragment(run, event, std::nullopt).state == FragmentLookup::kPending) return;
    answer_waiting_request(
        std::move(waiting_requests_.extract(waiting_requests_.begin()).mapped()));
  }
}

void RequestServer::answer_waiting_request(Request request) {
  request.has_waited = true;
  if (request.is_datagram || !defer_message(request.filter, request)) serve_request(request);
}

// `filter` has learned that the source is down.
void RequestServer::end_waiting_requests(NodeId filter) {
  for (auto entry = waiting_requests_.begin(); entry != waiting_requests_.end();) {
    const auto current = entry++;
    if (current->second.filter != filter) continue;
    Request request = std::move(waiting_requests_.extract(current).mapped());
    request.message.is_source_down = true;
    answer_waiting_request(std::move(request));
  }
}

void RequestServer::handle_probe(NodeId filter, const PullProbe& probe, Delivery delivery,
                                 Time now) {
  if (probe.is_source_down) end_waiting_requests(filter);
  PullEcho echo{.id = probe.id, .source_offset = probe.source_offset};
  for (auto entry = waiting_requests_.rbegin(); entry != waiting_requests_.rend(); ++entry) {
    const auto& [key, request] = *entry;
    if (request.filter != filter) continue;
    std::tie(echo.awaited_run, echo.awaited_event) = key;
    // The store may not have known the run when the request arrived.
    store_.handle_waiting_request(request.message.run, request.message.events, now);
  }
  transport_.send(filter, echo, {}, delivery);
}

FragmentLookup RequestServer::find_fragment(const FragmentRequest& request, uint32_t index) const {
  const bool has_stamp = !request.trigger_times.empty() && request.trigger_times[index] >= 0ns;
  return store_.find_fragment(
      request.run, request.events.first + index,
      has_stamp ? std::optional(request.trigger_times[index]) : std::nullopt);
}

// Returns false if an event is pending.
bool RequestServer::serve_request(const Request& request) {
  const FragmentRequest& message = request.message;
  FragmentResponse response{.run = message.run,
                            .events = message.events,
                            .gap_end = store_.get_gap_end(message.run),
                            .id = message.id,
                            .has_waited = request.has_waited,
                            .is_source_down = message.is_source_down || store_.is_source_down(),
                            .source_offset = message.source_offset};
  const std::optional<EventNumber> pending_event = collect_fragments(request, response);
  if (pending_event) {
    if (!message.trigger_times.empty()) {
      store_.handle_stamped_request(message.run, *pending_event);
    } else if (message.may_wait && waiting_requests_.size() < kMaxWaitingCount) {
      waiting_requests_.emplace(std::pair(message.run, *pending_event), request);
      return false;
    }
    response.status = FragmentResponse::kNotYet;
    response.total_size = 0;
    response_parts_.clear();
  } else if (response.events == message.events) {
    append_sources(request, response);
  }
  if (!request.is_datagram) {
    transport_.send(request.filter, response, response_parts_,
                    message.needs_copy ? Delivery::kCopy : Delivery::kReference);
  } else if (message.ranges.empty()) {
    send_range(request.filter, response, {0, response.total_size});
  } else if (message.ranges[0].begin >= response.total_size) {
    // An event is pending, or the payload has shrunk since its first part. Any part says so.
    send_range(request.filter, response, {0, 1});
  } else {
    for (const PayloadRange range : message.ranges) {
      if (range.begin < response.total_size) send_range(request.filter, response, range);
    }
  }
  return !pending_event;
}

// Sends `range` of response_parts_ as datagrams, in at least one message.
void RequestServer::send_range(NodeId filter, FragmentResponse response, PayloadRange range) {
  range.end = std::min(range.end, response.total_size);
  auto part = response_parts_.begin();
  size_t part_offset = 0;
  size_t offset = range.begin;
  do {
    response.offset = static_cast<uint32_t>(offset);
    message_parts_.clear();
    for (const size_t end = std::min<size_t>(offset + kMaxDatagramPayloadSize, range.end);
         offset < end; offset += message_parts_.back().size()) {
      while (part_offset + part->size() <= offset) part_offset += part++->size();
      const ByteView rest = part->subspan(offset - part_offset);
      message_parts_.push_back(rest.first(std::min(rest.size(), end - offset)));
    }
    transport_.send(filter, response, message_parts_, Delivery::kDatagram);
  } while (offset < range.end);
}

// Fills response_parts_ and sets the events and total_size of `response`, or returns a pending
// event.
std::optional<EventNumber> RequestServer::collect_fragments(const Request& request,
                                                            FragmentResponse& response) {
  const FragmentRequest& message = request.message;
  const size_t max_size = get_max_size(message);
  response_parts_.clear();
  placeholders_.clear();
  const auto is_awaited = [&](FragmentLookup::State state) {
    return state == FragmentLookup::kPending && !response.is_source_down;
  };
  if (is_awaited(find_fragment(message, message.events.count - 1).state))
    return message.events.get_end() - 1;
  for (uint32_t index = 0; index < message.events.count; ++index) {
    auto [state, fragment, is_in_gap] = find_fragment(message, index);
    if (is_awaited(state)) return message.events.first + index;
    if (is_in_gap) response.gap_end = std::max(response.gap_end, message.events.first + index + 1);
    if (state != FragmentLookup::kHeld) {
      fragment = add_placeholder(
          message, index, state == FragmentLookup::kReleased ? kFragmentReleased : kFragmentLost);
    }
    if (index > 0 && response.total_size + fragment.size() > max_size) {
      response.events.count = index;
      break;
    }
    response.total_size += fragment.size();
    ByteView* last = response_parts_.empty() ? nullptr : &response_parts_.back();
    if (last != nullptr && last->data() + last->size() == fragment.data()) {
      *last = {last->data(), last->size() + fragment.size()};
    } else {
      response_parts_.push_back(fragment);
    }
  }
  return std::nullopt;
}

// It ends before a source that needs the fields of a response for itself, or does not fit.
void RequestServer::append_sources(const Request& request, FragmentResponse& response) {
  const FragmentRequest& message = request.message;
  for (RequestServer* server = next_; response.appended_count < message.appended_count;
       server = server->next_) {
    FragmentResponse part{.events = message.events};
    if (server->store_.is_source_down() ||
        server->store_.get_gap_end(message.run) > message.events.first ||
        server->collect_fragments(request, part) || part.events != message.events ||
        size_t{response.total_size} + part.total_size > get_max_size(message)) {
      return;
    }
    response_parts_.insert(response_parts_.end(), server->response_parts_.begin(),
                           server->response_parts_.end());
    response.total_size += part.total_size;
    ++response.appended_count;
  }
}

ByteView RequestServer::add_placeholder(const FragmentRequest& request, uint32_t index,
                                        uint16_t flags) {
  placeholders_.reserve(request.events.count);  // Keeps the views of earlier ones valid.
  FragmentHeader& placeholder =
      placeholders_.emplace_back(FragmentHeader{.event = request.events.first + index,
                                                .run = request.run,
                                                .source = source_,
                                                .flags = flags});
  placeholder.checksum = compute_fragment_checksum(placeholder);
  return view_object(placeholder);
}

}  // namespace talvik
