#pragma once

#include "base/random.h"
#include "roles/filter/attempt.h"
#include "roles/filter/pull_window.h"
#include "roles/filter/source_latency.h"
#include "wire/manager_messages.h"
#include "wire/pull_messages.h"

namespace talvik {

/// Requests the fragments of the filter's attempts from the readouts and receives them.
class FragmentPuller {
 public:
  /// `attempts` is ordered by first event. All references must outlive the puller.
  FragmentPuller(const Config& config, Transport& transport, EventMemory& memory,
                 const AttemptList& attempts, NodeCounters& counters, uint64_t seed);

  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  /// Applies the committed source state: no attempt waits for a source that is down.
  void handle_status(const ManagerStatus& status);
  PayloadTarget get_payload_target(const Frame& frame);
  [[nodiscard]] bool handle_response(const Frame& frame, Time now);

  /// Starts the attempts for which there is memory, sends the requests that the window allows, and
  /// checks the timeouts. Returns the time by which it must be called again.
  Time advance(Time now);

  /// A required readout that is disconnected or whose answer is overdue.
  std::optional<SourceId> find_blocking_source() const;
  /// The attempts that wait for a slow source, up to a limit.
  uint32_t count_waiting_attempts() const;
  bool has_requests() const { return request_count_ > 0; }
  const PullWindow& get_window() const { return window_; }
  const SourceLatency& get_latency() const { return latency_; }

 private:
  struct Request {
    std::weak_ptr<Attempt> attempt;
    EventRange events;
    PullWindow::Share share;
    Time time;
  };
  struct LossCounter {
    uint32_t reported_count = 0;
    uint32_t confirmed_count = 0;
    /// Takes a LossCounts::confirmed. Returns true if it proves a new loss.
    bool add_report(uint32_t count);
  };
  struct Link {
    bool connected = false;
    bool down = false;
    bool masked = false;
    bool overdue = false;
    double mean_fragment_bytes = 0;
    uint32_t suspected_losses = 0;
    LossCounter request_losses;
    LossCounter response_losses;
    std::vector<Request> requests;
    std::shared_ptr<Attempt> receiver;  // Owns `buffer` while a payload arrives.
    uint8_t* buffer = nullptr;
  };

  void send_requests(Time now);
  Time check_timeouts(Time now);
  std::optional<FragmentResponse> decode_response(const Frame& frame) const;
  void start_attempt(const std::shared_ptr<Attempt>& attempt, Time now);
  bool has_credit(const Attempt& attempt) const;
  bool reserve_memory(const Attempt& attempt) const;
  bool request_source(const std::shared_ptr<Attempt>& attempt, SourceId source, bool is_probe,
                      Time now);
  size_t estimate_response_bytes(const Attempt& attempt, SourceId source, EventRange events) const;
  void add_response(Attempt& attempt, SourceId source, const FragmentResponse& response,
                    MutableByteView payload);
  void continue_source(Attempt& attempt, SourceId source);
  void adapt_window(SourceId source, const Request& request, const FragmentResponse& response,
                    Time now);
  void check_link(SourceId source, Time now);

  const Config& config_;
  Transport& transport_;
  EventMemory& memory_;
  const AttemptList& attempts_;
  NodeCounters& counters_;
  Random random_;
  PullWindow window_;
  SourceLatency latency_;
  std::vector<Link> links_;
  uint16_t source_count_ = 0;  // Of the current run.
  size_t request_count_ = 0;
  Time check_time_;
};

}  // namespace talvik
