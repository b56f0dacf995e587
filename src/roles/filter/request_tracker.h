#pragma once

#include <bitset>

#include "roles/filter/attempt.h"
#include "roles/filter/pull_window.h"
#include "roles/filter/source_latency.h"
#include "wire/pull_messages.h"

namespace talvik {

/// One request of an attempt to one source.
struct PullRequest {
  std::weak_ptr<Attempt> attempt;
  SourcePull pull;
  RunNumber run = 0;
  EventRange events;
  bool is_datagram = false;
  bool may_wait = false;
  PullWindow::Share share;
  /// The bytes requested on connections since the previous datagram request. Their losses are
  /// invisible, so a loss of this request counts for them too.
  size_t sampled_bytes = 0;
  MutableByteView payload;  ///< In the attempt's memory, once the response has begun.
};

/// Follows a filter's outstanding requests until each is answered or known to be lost, and feeds
/// the window and the latencies with what it sees.
///
/// A request is late after three times the median response time and a margin. It then leaves the
/// window, and its readout gets probes at doubling intervals. Only the echo of a probe, or a closed
/// connection, makes it lost; so no delay, however long, makes a readout send anything twice.
class RequestTracker {
 public:
  class Listener {
   public:
    /// `request.payload` is complete, or empty if the attempt no longer takes one.
    virtual void handle_answer(const PullRequest& request, const FragmentResponse& response,
                               Time now) = 0;
    virtual void handle_lost_request(const PullRequest& request) = 0;
    /// The result of `is_reachable` has changed for some source.
    virtual void handle_reachability_change() = 0;

   protected:
    ~Listener() = default;
  };

  /// The references must outlive the tracker. `listener` must not send requests in its calls.
  RequestTracker(size_t source_count, Transport& transport, PullWindow& window,
                 SourceLatency& latency, Listener& listener, uint64_t seed);

  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  bool is_connected(SourceId source) const { return links_[source].is_connected; }
  /// False if the source is disconnected, or has left its probes unanswered for much longer than
  /// its last response took.
  bool is_reachable(SourceId source) const;
  bool has_requests() const { return request_count_ > 0; }

  /// The source must be connected.
  void send_request(PullRequest request, uint32_t max_bytes,
                    std::span<const Duration> trigger_times, Time now);
  PayloadTarget get_payload_target(const Frame& frame);
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  /// Releases the shares of late requests, and sends the probes that are due.
  void check_timeouts(Time now);
  Time get_deadline() const { return has_requests() ? deadline_ : kNever; }

 private:
  struct Entry {
    RequestId id = 0;
    PullRequest request;
    Time send_time;
    Time deadline;
    size_t response_size = 0;  // These three describe the datagrams that have arrived.
    size_t received_size = 0;
    std::bitset<kMaxDatagramPayloadSize / kMinPayloadPartSize> received_parts;
  };
  /// The connection to a source, or its datagram path.
  struct Channel {
    uint32_t probe_count = 0;  // Since the last message.
    Time silence_time;
    bool is_silent = false;
  };
  struct Link {
    std::vector<Entry> entries;  // Ordered by id.
    bool is_connected = false;
    std::array<Channel, 2> channels;    // Indexed by is_datagram.
    std::shared_ptr<Attempt> receiver;  // Owns the payload that arrives on the connection.
  };

  Entry* find_entry(const Frame& frame, const FragmentResponse& response);
  bool handle_response(const Frame& frame, const FragmentResponse& response, Time now);
  void handle_echo(const Frame& frame, const PullEcho& echo, Time now);
  Entry remove_entry(Link& link, size_t index);
  void set_deadline(Entry& entry, Time deadline);
  void check_link(SourceId source, Time now);
  void probe_channel(SourceId source, bool is_datagram, Time now);

  Transport& transport_;
  PullWindow& window_;
  SourceLatency& latency_;
  Listener& listener_;
  std::vector<Link> links_;
  RequestId next_id_;
  size_t request_count_ = 0;
  std::optional<Time> stall_time_;  // Of the first request in the window since the last response.
  Time deadline_ = kNever;
};

}  // namespace talvik
