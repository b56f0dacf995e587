#include "roles/aggregator/aggregator.h"

namespace talvik {

bool Aggregator::handle_message(const Frame& frame, Time /*now*/) {
  const bool is_from_filter = frame.peer.role == Role::kFilter;
  return dispatch_message<RelayBatch>(frame, [&](RelayBatch& batch) {
    for (RelayFrame& relayed : batch.frames) {
      const uint16_t receiver = std::exchange(relayed.peer, frame.peer.index);
      if (relayed.body.size() > kMaxRelayedBodySize) return false;
      if (is_from_filter && receiver >= manager_queues_.size()) return false;
      BatchQueue& queue = is_from_filter ? manager_queues_[receiver] : filter_queues_[receiver];
      queue.add_frame(std::move(relayed));
    }
    return true;
  });
}

Time Aggregator::advance(Time now) {
  const auto flush_queue = [&](NodeId receiver, BatchQueue& queue) {
    return queue.flush(now, [&](const RelayBatch& batch) { transport_.send(receiver, batch); });
  };
  for (auto& [filter, queue] : filter_queues_) flush_queue({Role::kFilter, filter}, queue);
  filter_queues_.clear();
  Time deadline = kNever;
  for (NodeId manager{Role::kManager}; manager.index < manager_queues_.size(); ++manager.index) {
    deadline = std::min(deadline, flush_queue(manager, manager_queues_[manager.index]));
  }
  return deadline;
}

}  // namespace talvik
