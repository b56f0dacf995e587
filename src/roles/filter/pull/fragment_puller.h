#pragma once

#include "base/moving_average.h"
#include "base/random.h"
#include "config/tables/network_config.h"
#include "roles/filter/pull/contact_prober.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Decides which fragments the filter's attempts request next, and hands the responses to their
/// builders. Older attempts come first. An attempt asks its slow sources at once, outside the
/// window, and the others only when those have answered: until then their fragments stay in the
/// readouts.
class FragmentPuller final : private RequestTracker::Listener {
 public:
  /// `attempts` is ordered by first event. All references must outlive the puller.
  FragmentPuller(const PullConfig& settings, Duration latency_limit, ReadoutLayout layout,
                 Transport& transport, EventMemory& memory, const AttemptList& attempts,
                 NodeCounters& counters, uint64_t seed);

  void set_filter_count(uint16_t count) {
    tracker_.set_filter_count(count);
    prober_.set_filter_count(count);
  }
  /// See list_answered_types.
  void set_answered_types(std::vector<AnsweredTypes> types) { answered_types_ = std::move(types); }
  /// `first_source` names a readout process.
  void handle_connect(SourceId first_source);
  void handle_disconnect(SourceId first_source);
  /// Applies the committed source state: no attempt waits for a source that is down, unless its
  /// readout still serves.
  void handle_status(const ManagerStatus& status);
  PayloadTarget get_payload_target(const Frame& frame);
  /// Takes any message of a readout. Returns false if it is malformed.
  [[nodiscard]] bool handle_response(const Frame& frame, Time now);

  /// Starts the attempts for which there is memory, sends the requests that the window allows, and
  /// checks the timeouts. Returns the time by which it must be called again.
  Time advance(Time now);

  /// A required readout that is disconnected or silent. A slow one does not block.
  std::optional<SourceId> find_blocking_source() const { return blocking_source_; }
  uint16_t get_blocking_source_count() const { return blocking_source_count_; }
  /// The attempts that wait for a slow source.
  uint32_t count_waiting_attempts() const { return waiting_count_; }
  /// See ContactProber::advance.
  std::optional<ReadoutContacts> probe_sources(Time now) {
    std::optional<ReadoutContacts> contacts = prober_.advance(now);
    if (contacts) handle_reachability_change();
    return contacts;
  }
  /// `source` blocks this filter until its next message or connection.
  void test_source(SourceId source, Time now) {
    prober_.test_source(source, now);
    handle_reachability_change();
  }
  Time get_probe_deadline() const { return prober_.get_deadline(); }
  const PullWindow& get_window() const { return window_; }
  const SourceLatency& get_latency() const { return latency_; }
  const PullCounters& get_counters() const { return pull_counters_; }

 private:
  struct Source {
    bool is_down = false;
    bool is_unneeded = false;
    bool serves_only_backlog = false;
    MovingAverage mean_fragment_bytes{16};
  };

  void handle_answer(PullRequest request, const FragmentResponse& response, Time now) override;
  void handle_lost_request(PullRequest request) override;
  bool needs_only_appended_sources(const PullRequest& request) const override;
  bool is_source_down(SourceId source) const override {
    return sources_[source].serves_only_backlog;
  }
  void handle_stalled_connection() override { sample_bytes_ = 2 * window_.get_size(); }
  void handle_reachability_change() override;
  void add_size_sample(SourceId source, size_t size, uint32_t event_count);
  bool add_fragments(Attempt& attempt, const SourcePull& pull, const FragmentResponse& response);

  void abandon_down_sources(BlockBuilder& builder) const;
  bool is_connected(SourceId source) const;
  bool is_straggler(SourceId source, Time now);
  void start_attempt(Attempt& attempt, Time now);
  bool reserve_memory(const Attempt& attempt) const;
  bool request_awaited_sources(const std::shared_ptr<Attempt>& attempt, Time now);
  bool request_other_sources(const std::shared_ptr<Attempt>& attempt, Time now);
  bool send_request(const std::shared_ptr<Attempt>& attempt, SourcePull& pull, bool is_awaited,
                    Time now);
  uint16_t count_appended_sources(const Attempt& attempt, const SourcePull& pull, size_t max_bytes,
                                  size_t& expected_bytes) const;
  uint32_t get_max_awaited_bytes() const;
  bool choose_datagram(const SourcePull& pull, size_t expected_bytes, bool is_awaited, Time now);
  size_t estimate_fragment_bytes(const Attempt& attempt, SourceId source) const;
  void record_build(Attempt& attempt, Time now);

  ReadoutLayout layout_;
  size_t max_datagram_response_;
  Duration late_build_time_;
  Transport& transport_;
  EventMemory& memory_;
  const AttemptList& attempts_;
  NodeCounters& counters_;
  PullCounters pull_counters_;
  Random random_;
  PullWindow window_;
  SourceLatency latency_;
  RequestTracker tracker_;
  ContactProber prober_{transport_, tracker_};
  std::vector<Source> sources_;
  MovingAverage first_fragment_bytes_{16, 8000};  // Of the first response of each source.
  std::vector<SourceId> down_sources_;            // Without the serving ones.
  std::vector<AnsweredTypes> answered_types_;
  uint16_t source_count_ = 0;  // Of the current run.
  std::optional<SourceId> blocking_source_ = 0;
  uint16_t blocking_source_count_ = UINT16_MAX;  // All, until the first is reached.
  uint32_t waiting_count_ = 0;
  size_t sample_bytes_ = 0;  // To be requested as datagrams, because only their losses show.
  Duration traced_pause_{};
  Time next_log_time_;
};

}  // namespace talvik
