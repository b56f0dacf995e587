#pragma once

#include <deque>
#include <map>

#include "format/fragment.h"
#include "roles/readout/fragment_store.h"
#include "wire/pull_messages.h"

namespace talvik {

/// Answers the filters' requests for fragments. Its only state is the requests that wait for a
/// pending event, a congested connection or the processor: the filter finds and repairs every loss.
class RequestServer {
 public:
  /// The references must outlive the server. `previous` serves the preceding source of the same
  /// process, if there is one, and must not be used after this server is destroyed.
  RequestServer(SourceId source, Transport& transport, FragmentStore& store,
                RequestServer* previous = nullptr)
      : source_(source), transport_(transport), store_(store) {
    if (previous != nullptr) previous->next_ = this;
  }

  /// Takes any message of a filter, also for the following sources. Returns false if it is
  /// malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  void handle_disconnect(NodeId peer);
  /// Answers the waiting requests that are ready. Call it after the store has changed.
  void answer_waiting_requests();
  bool has_waiting_requests() const { return !waiting_requests_.empty(); }
  /// Answers what has waited for a connection that is no longer congested, and some of what has
  /// waited for the processor. Call it once in each Node::advance.
  void answer_deferred_messages(Time now);
  /// True if messages wait only for the next answer_deferred_messages.
  bool has_queued_messages() const { return !queued_messages_.empty(); }
  /// No filter has requested this or a later event of `run`.
  EventNumber get_requested_end(RunNumber run) const {
    return requested_end_.first == run ? requested_end_.second : 0;
  }

 private:
  struct Request {
    NodeId filter;
    bool is_datagram = false;
    FragmentRequest message;
    bool has_waited = false;  // For a pending event.
  };

  struct Message {
    RequestServer* server;
    NodeId filter;
    bool is_datagram;
    std::variant<FragmentRequest, PullProbe> body;
  };

  void admit_message(Message message, Time now);
  size_t answer_first_queued_message(Time now);
  void answer_message(Message&& message, Time now);
  RequestServer* find_server(uint16_t source_offset);
  void add_requested_end(const FragmentRequest& request);
  bool check_early_request(const FragmentRequest& request, Time now);
  bool defer_message(NodeId filter, const auto& message);
  void handle_request(const Request& request, Time now);
  void handle_probe(NodeId filter, const PullProbe& probe, Delivery delivery, Time now);
  void answer_waiting_request(Request request);
  void end_waiting_requests(NodeId filter);
  FragmentLookup find_fragment(const FragmentRequest& request, uint32_t index) const;
  bool serve_request(const Request& request);
  void send_range(NodeId filter, FragmentResponse response, PayloadRange range);
  std::optional<EventNumber> collect_fragments(const Request& request, FragmentResponse& response);
  void append_sources(const Request& request, FragmentResponse& response);
  ByteView add_placeholder(const FragmentRequest& request, uint32_t index, uint16_t flags);

  SourceId source_;
  Transport& transport_;
  FragmentStore& store_;
  RequestServer* next_ = nullptr;
  std::multimap<std::pair<RunNumber, EventNumber>, Request> waiting_requests_;  // By pending event.
  // A probe waits too, because its echo must not overtake a response.
  std::map<NodeId, std::deque<std::variant<Request, PullProbe>>> deferred_messages_;
  // Of all sources of the process and both transports, so that no echo overtakes a response.
  std::deque<Message> queued_messages_;
  std::optional<Time> turn_start_time_;  // Of the first message since answer_deferred_messages.
  std::pair<RunNumber, EventNumber> requested_end_;
  std::vector<ByteView> response_parts_;
  std::vector<ByteView> message_parts_;
  std::vector<FragmentHeader> placeholders_;
};

}  // namespace talvik
