#pragma once

#include <deque>

#include "roles/storage/context.h"
#include "roles/storage/intake/buffer_pool.h"

namespace talvik::storage {

/// Grants memory to incoming payloads in order of arrival, and defers those that do not fit.
class PayloadReceiver {
 public:
  PayloadReceiver(Transport& transport, uint64_t memory_bytes, uint64_t resident_bytes)
      : transport_(transport), pool_(memory_bytes, resident_bytes) {}

  PayloadTarget get_target(const Frame& frame, Time now);
  /// Drops the payload that `peer` is about to send.
  PayloadTarget discard_payload(NodeId peer);
  /// Returns the payload that `peer` has just sent, or nullptr if it was discarded.
  std::shared_ptr<BufferPool::Buffer> take_payload(NodeId peer);
  void handle_disconnect(NodeId peer);
  Time advance(Time now);

 private:
  struct Reception {
    std::shared_ptr<BufferPool::Buffer> buffer;
    Time deadline = kNever;
  };
  struct Waiter {
    NodeId peer;
    size_t size = 0;
  };

  Transport& transport_;
  BufferPool pool_;
  std::map<NodeId, Reception> receptions_;
  std::deque<Waiter> waiters_;
};

}  // namespace talvik::storage
