#pragma once

#include "format/fragment.h"
#include "roles/readout/fragment_store.h"
#include "roles/readout/request_queue.h"

namespace talvik {

/// Answers the filters' requests for fragments. A request for a pending event waits for a while.
class RequestServer {
 public:
  /// The references must outlive the server.
  RequestServer(SourceId source, Transport& transport, FragmentStore& store)
      : source_(source), transport_(transport), store_(store) {}

  /// Takes any message of a filter. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  void handle_disconnect(NodeId peer) { waiting_requests_.remove_filter(peer); }
  /// Answers the waiting requests that are ready or have timed out; call it after the store has
  /// changed. Returns the time of the next timeout.
  Time advance(Time now);

 private:
  bool is_pending(const FragmentRequest& request) const;
  void answer_waiting_requests(Time expiry_time, Time now);
  void send_response(NodeId filter, const FragmentRequest& request, bool has_data);
  uint32_t collect_fragments(const FragmentRequest& request);

  SourceId source_;
  Transport& transport_;
  FragmentStore& store_;
  RequestQueue waiting_requests_;
  std::vector<ByteView> response_parts_;
  std::vector<FragmentHeader> placeholders_;
};

}  // namespace talvik
