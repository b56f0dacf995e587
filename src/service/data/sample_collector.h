#pragma once

#include <map>
#include <set>

#include "base/moving_average.h"
#include "service/data/peak_event_rate.h"
#include "service/data/sample_buffer.h"
#include "service/data/sample_fetcher.h"
#include "wire/manager_messages.h"
#include "wire/sample_messages.h"

namespace talvik {

/// Wraps a storage node, which gets every message but the samples. While `buffer` has subscribers,
/// it requests events from the filters at their rate, up to 20 MB/s.
class SampleCollector final : public Node {
 public:
  /// The references must outlive the collector.
  SampleCollector(Node& storage, Transport& transport, SampleBuffer& buffer);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time now) override {
    storage_.handle_membership(members, now);
  }
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override { return std::min(storage_.advance(now), fetcher_.advance(now)); }

 private:
  void track_progress(const ManagerStatus& status, Time now);
  void request_samples(Time now);
  void send_request(const SampleRequest& request);
  void add_sample(const EventSample& sample, const Bytes& fragments, Time now);

  Node& storage_;
  Transport& transport_;
  SampleBuffer& buffer_;
  SampleFetcher fetcher_;
  std::map<uint16_t, Bytes> payloads_;  // By connected filter: the sample that is arriving.
  RunNumber run_ = 0;
  EventNumber position_ = 0;  // The end of the assigned events.
  EventNumber fired_end_ = 0;
  std::deque<SampleRequest> requests_;  // Those that reach beyond `position_`, in order.
  Time repetition_time_;
  Time request_time_;
  double request_budget_ = 0;  // In samples.
  PeakEventRate event_rate_;
  MovingAverage sample_size_;
  std::set<EventNumber> recent_events_;  // A hedged event is sampled twice.
};

}  // namespace talvik
