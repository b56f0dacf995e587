#pragma once

#include <map>

#include "format/fragment.h"
#include "roles/readout/fragment_store.h"
#include "wire/pull_messages.h"

namespace talvik {

/// Answers the filters' requests for fragments. Its only state is the requests that wait for a
/// pending event: the filter finds and repairs every loss.
class RequestServer {
 public:
  /// The references must outlive the server.
  RequestServer(SourceId source, Transport& transport, FragmentStore& store)
      : source_(source), transport_(transport), store_(store) {}

  /// Takes any message of a filter. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  void handle_disconnect(NodeId peer);
  /// Answers the waiting requests that are ready. Call it after the store has changed.
  void answer_waiting_requests();
  /// No filter has requested this or a later event of `run`.
  EventNumber get_requested_end(RunNumber run) const {
    return requested_end_.first == run ? requested_end_.second : 0;
  }

 private:
  struct Request {
    NodeId filter;
    bool is_datagram = false;
    FragmentRequest message;
  };

  void handle_probe(const Frame& frame, const PullProbe& probe, Time now);
  FragmentLookup find_fragment(const FragmentRequest& request, uint32_t index) const;
  bool serve_request(const Request& request, bool has_waited);
  void send_range(NodeId filter, FragmentResponse response, PayloadRange range);
  std::optional<EventNumber> collect_fragments(const Request& request, FragmentResponse& response);
  ByteView add_placeholder(const FragmentRequest& request, uint32_t index, uint16_t flags);

  SourceId source_;
  Transport& transport_;
  FragmentStore& store_;
  std::multimap<std::pair<RunNumber, EventNumber>, Request> waiting_requests_;  // By pending event.
  std::pair<RunNumber, EventNumber> requested_end_;
  std::vector<ByteView> response_parts_;
  std::vector<ByteView> message_parts_;
  std::vector<FragmentHeader> placeholders_;
};

}  // namespace talvik
