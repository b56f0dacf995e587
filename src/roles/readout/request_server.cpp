#include "roles/readout/request_server.h"

namespace talvik {
namespace {

// A request waits this long for its events, and is then answered with kNotYet.
constexpr Duration kWaitTimeout = 80ms;
constexpr uint32_t kMaxResponseSize = 16 << 20;

}  // namespace

bool RequestServer::handle_message(const Frame& frame, Time now) {
  return dispatch_message<FragmentRequest>(frame, [&](const FragmentRequest& request) {
    if (!request.events.is_valid()) return false;
    if (waiting_requests_.is_full()) answer_waiting_requests(kNever, now);
    const bool must_wait = is_pending(request);
    if (must_wait) store_.handle_waiting_request(request.run, request.events, now);
    if (must_wait || waiting_requests_.contains_filter(frame.peer)) {
      waiting_requests_.add_entry({frame.peer, request, now + kWaitTimeout});
    } else {
      send_response(frame.peer, request, true);
    }
    return true;
  });
}

Time RequestServer::advance(Time now) {
  answer_waiting_requests(now, now);
  return waiting_requests_.get_deadline();
}

bool RequestServer::is_pending(const FragmentRequest& request) const {
  for (EventNumber event = request.events.get_end(); event-- > request.events.first;) {
    if (store_.find_fragment(request.run, event).state == FragmentLookup::kPending) return true;
  }
  return false;
}

// Answers the requests whose events have arrived, and those with a deadline up to `expiry_time`.
void RequestServer::answer_waiting_requests(Time expiry_time, Time now) {
  waiting_requests_.answer_entries([&](const RequestQueue::Entry& entry) {
    const bool has_data = !is_pending(entry.request);
    if (!has_data) {
      if (entry.deadline > expiry_time) return false;
      store_.handle_request_timeout(now);
    }
    send_response(entry.filter, entry.request, has_data);
    return true;
  });
}

void RequestServer::send_response(NodeId filter, const FragmentRequest& request, bool has_data) {
  FragmentResponse response{request.run, request.events, FragmentResponse::kNotYet};
  response_parts_.clear();
  if (has_data) {
    response.status = FragmentResponse::kData;
    response.events.count = collect_fragments(request);
    response.gap_end = store_.get_gap_end(request.run);
  }
  if (request.needs_loss_count) {
    response.lost_packet_count = transport_.count_lost_packets(filter).confirmed;
  }
  transport_.send(filter, response, response_parts_);
}

// Fills response_parts_ and returns the number of events that they cover.
uint32_t RequestServer::collect_fragments(const FragmentRequest& request) {
  const size_t max_size = std::min(request.max_bytes, kMaxResponseSize);
  placeholders_.clear();
  size_t size = 0;
  for (uint32_t index = 0; index < request.events.count; ++index) {
    const EventNumber event = request.events.first + index;
    auto [state, fragment] = store_.find_fragment(request.run, event);
    if (state != FragmentLookup::kHeld) {
      placeholders_.reserve(request.events.count);  // Keeps the views of earlier ones valid.
      FragmentHeader& placeholder = placeholders_.emplace_back(FragmentHeader{
          .event = event,
          .run = request.run,
          .source = source_,
          .flags = state == FragmentLookup::kReleased ? kFragmentReleased : kFragmentLost});
      placeholder.checksum = compute_fragment_checksum(placeholder);
      fragment = view_object(placeholder);
    }
    size += fragment.size();
    if (size > max_size && index > 0) return index;
    ByteView* last = response_parts_.empty() ? nullptr : &response_parts_.back();
    if (last != nullptr && last->data() + last->size() == fragment.data()) {
      *last = {last->data(), last->size() + fragment.size()};
    } else {
      response_parts_.push_back(fragment);
    }
  }
  return request.events.count;
}

}  // namespace talvik
