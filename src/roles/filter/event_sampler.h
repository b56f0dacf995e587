#pragma once

#include <deque>

#include "roles/filter/block_builder.h"
#include "wire/sample_messages.h"

namespace talvik {

/// Sends copies of the events that storage nodes have requested for their subscribers.
class EventSampler {
 public:
  explicit EventSampler(Transport& transport) : transport_(transport) {}

  /// Returns false if `request` is malformed.
  [[nodiscard]] bool handle_request(uint16_t storage_node, const SampleRequest& request, Time now);
  /// True if send_sample would send the event. Without subscribers it costs one comparison.
  bool is_requested(RunNumber run, EventNumber event, Time now) {
    return !requests_.empty() && match_requests(run, event, now);
  }
  /// `index` is the event's index in the block of `builder`.
  void send_sample(EventSample sample, BlockBuilder& builder, uint32_t index);

 private:
  struct OpenRequest : SampleRequest {
    uint16_t storage_node = 0;
    Time expiry_time;

    bool selects_event(RunNumber event_run, EventNumber event) const;
  };

  bool match_requests(RunNumber run, EventNumber event, Time now);

  Transport& transport_;
  std::deque<OpenRequest> requests_;
};

}  // namespace talvik
