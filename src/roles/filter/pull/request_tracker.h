#pragma once

#include "roles/filter/attempt.h"
#include "roles/filter/pull/black_hole_detector.h"
#include "roles/filter/pull/probe_budget.h"
#include "roles/filter/pull/pull_window.h"
#include "roles/filter/pull/readout_layout.h"
#include "roles/filter/pull/source_latency.h"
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
};

/// Follows a filter's outstanding requests until each is answered or known to be lost, and feeds
/// the window and the latencies with what it sees.
///
/// A request is late after its source's timeout. It then leaves the window, and its readout gets
/// probes at doubling intervals, as far as the budget allows. Only a later datagram that overtakes
/// its response, or a closed connection, makes it lost; so no delay, however long, makes a readout
/// send anything twice. A response on the connection is lost if datagrams keep overtaking it.
class RequestTracker {
 public:
  class Listener {
   public:
    /// All that `request` asked for has arrived, which may be a part of its response. If the
    /// response has changed since its first part, `request.pull.response` has a size of 0.
    virtual void handle_answer(PullRequest request, const FragmentResponse& response, Time now) = 0;
    virtual void handle_lost_request(PullRequest request) = 0;
    /// True if the attempt needs only the appended sources of `request`, which must then not wait
    /// for a fragment of its first source.
    virtual bool needs_only_appended_sources(const PullRequest& request) const = 0;
    /// See FragmentRequest::is_source_down.
    virtual bool is_source_down(SourceId source) const = 0;
    /// A response on a connection is overtaken by two echoes, so it has probably lost a segment.
    virtual void handle_stalled_connection() = 0;
    /// The result of `is_reachable` has changed for some source.
    virtual void handle_reachability_change() = 0;

   protected:
    ~Listener() = default;
  };

  /// The references must outlive the tracker. `listener` must not send requests in its calls.
  RequestTracker(const ReadoutLayout& layout, Transport& transport, PullWindow& window,
                 SourceLatency& latency, PullCounters& counters, Listener& listener, uint64_t seed);

  /// The filters share what one readout may be probed.
  void set_filter_count(uint16_t count);
  const ReadoutLayout& get_layout() const { return layout_; }
  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  bool is_connected(SourceId source) const { return links_[source].is_connected; }
  /// False if the source is disconnected, or has left its probes unanswered for much longer than
  /// its last response took.
  bool is_reachable(SourceId source) const;
  /// True if many of the latest responses of `source` were lost. A further one on the connection
  /// would then wait in TCP's backoff.
  bool is_congested(SourceId source) const;
  /// True if a response on the connection to `source` has begun, and so holds an attempt's memory.
  bool is_receiving(SourceId source) const { return links_[source].receiver != nullptr; }
  /// Returns the oldest outstanding request of `attempt`, or null.
  const PullRequest* find_oldest_request(const Attempt& attempt) const;
  bool has_requests() const { return request_count_ > 0; }

  /// The source must be connected. The other parameters are those of FragmentRequest; a datagram
  /// request has at least one of `ranges`.
  void send_request(PullRequest request, uint32_t max_bytes, PayloadRanges ranges,
                    std::span<const Duration> trigger_times, Time now);
  /// Asks `source` for an echo, if it is connected. It changes nothing if none arrives.
  void send_contact_probe(SourceId source, bool prefers_datagram, Time now);
  /// In both, `frame` is from ReadoutLayout::resolve_sender.
  PayloadTarget get_payload_target(const Frame& frame);
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  /// Releases the shares of late requests, and sends the probes that are due.
  void check_timeouts(Time now);
  /// The total time by which the filter has run later than `get_deadline()`. It is part of no
  /// response time.
  Duration get_paused_time() const { return paused_time_; }
  Time get_deadline() const { return has_requests() ? deadline_ : kNever; }

 private:
  struct Entry {
    RequestId id = 0;
    PullRequest request;
    Time send_time;
    Duration paused_time{};  // At `send_time`.
    Time deadline;
    bool is_late = false;
    bool is_probed = false;
    bool is_overtaken = false;   // By an echo, on the connection.
    uint32_t requested_end = 0;  // Of the last range of a datagram request.
    uint32_t received_end = 0;   // The highest of its datagrams.
    size_t received_size = 0;
    Time first_byte_time;
  };
  /// The connection to a source, or its datagram path.
  struct Channel {
    uint32_t probe_count = 0;  // Since the last message.
    Time silence_time;
    bool is_silent = false;
  };
  struct Probe {
    RequestId id = 0;
    Time send_time;
  };
  /// An echo has overtaken a response, and the connection has been silent since.
  struct Stall {
    RequestId end_id = 0;  // `next_id_` at `start_time`.
    Time start_time;
  };
  struct Link {
    std::vector<Entry> entries;  // Ordered by id.
    bool is_connected = false;
    size_t part_size = 0;  // The largest payload of one datagram.
    Time next_probe_time;
    std::optional<Probe> timed_probe;  // The first since the last echo.
    Duration echo_time{};              // Of the last timed probe that was answered.
    BlackHoleDetector black_hole;
    MovingAverage lost_share{8};        // Of the latest responses.
    std::optional<Stall> stall;         // Only the first source of a process has it.
    Time sample_time;                   // Of the last response that overlapped no earlier sample.
    std::array<Channel, 2> channels;    // Indexed by is_datagram.
    std::shared_ptr<Attempt> receiver;  // Owns the payload that arrives on the connection.
  };

  /// A source with a late request whose deadline has passed.
  struct DueSource {
    Time deadline;
    SourceId source;
  };

  Entry* find_entry(const Frame& frame, const FragmentResponse& response);
  bool handle_response(const Frame& frame, const FragmentResponse& response, Time now);
  bool add_datagram(Entry& entry, const Frame& frame, const FragmentResponse& response, Time now);
  void record_fallback(const Entry& entry, size_t size);
  void record_response_time(Entry& entry, const FragmentResponse& response, Time now);
  void handle_echo(const Frame& frame, const PullEcho& echo, Time now);
  bool check_stall(Entry& entry, const PullEcho& echo, Time now);
  void record_loss(Link& link, Entry& entry, Time now);
  PullRequest remove_entry(Link& link, size_t index);
  void set_deadline(Entry& entry, Time deadline);
  void detect_pause(Time now);
  void mark_late(Entry& entry);
  const PullRequest* find_oldest_request_if(const auto& predicate) const;
  std::vector<DueSource> list_due_sources(Time now);
  void probe_source(SourceId source, Time now);
  void send_probe(SourceId source, bool is_datagram);
  void probe_channel(SourceId source, bool is_datagram, Time now);

  const ReadoutLayout& layout_;
  Transport& transport_;
  PullWindow& window_;
  SourceLatency& latency_;
  PullCounters& counters_;
  Listener& listener_;
  ProbeBudget budget_;
  std::vector<Link> links_;
  RequestId next_id_;
  size_t request_count_ = 0;
  std::optional<Time> stall_time_;  // Of the first request in the window since the last response.
  Time deadline_ = kNever;
  Duration min_probe_interval_{};  // For one source, unless a probe finds a loss.
  Duration paused_time_{};
  bool is_check_deferred_ = false;
};

}  // namespace talvik
