#pragma once

#include <map>

#include "roles/aggregator/batch_queue.h"

namespace talvik {

/// Merges the frames of a group of filters for each manager, and distributes the managers' frames.
/// It creates and acknowledges no frame, and drops those whose receiver is not connected: the two
/// ends recover from every loss (see RelayTransport).
class Aggregator final : public Node {
 public:
  Aggregator(uint16_t manager_count, Transport& transport)
      : transport_(transport), manager_queues_(manager_count, BatchQueue(kMergeInterval)) {}

  void handle_connect(NodeId /*peer*/, Time /*now*/) override {}
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override {}
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  Transport& transport_;
  std::vector<BatchQueue> manager_queues_;
  std::map<uint16_t, BatchQueue> filter_queues_;  // Emptied by each `advance`.
};

}  // namespace talvik
