#include "roles/storage/intake/payload_receiver.h"

#include <algorithm>

#include "roles/storage/intake/transfer_deadline.h"

namespace talvik::storage {

PayloadTarget PayloadReceiver::get_target(const Frame& frame, Time now) {
  auto reception = receptions_.find(frame.peer);
  if (reception == receptions_.end()) {
    if (!waiters_.empty() || !pool_.has_capacity(frame.payload_size)) {
      if (std::ranges::count(waiters_, frame.peer, &Waiter::peer) == 0) {
        waiters_.push_back({frame.peer, frame.payload_size});
      }
      return {PayloadTarget::kDefer};
    }
    reception =
        receptions_.emplace(frame.peer, Reception{pool_.acquire_buffer(frame.payload_size)}).first;
  }
  reception->second.deadline = now + get_transfer_timeout(frame.payload_size);
  return {PayloadTarget::kReceive, reception->second.buffer->data};
}

PayloadTarget PayloadReceiver::discard_payload(NodeId peer) {
  handle_disconnect(peer);
  return {PayloadTarget::kDiscard};
}

std::shared_ptr<BufferPool::Buffer> PayloadReceiver::take_payload(NodeId peer) {
  auto reception = receptions_.extract(peer);
  return reception ? std::move(reception.mapped().buffer) : nullptr;
}

void PayloadReceiver::handle_disconnect(NodeId peer) {
  receptions_.erase(peer);
  std::erase_if(waiters_, [peer](const Waiter& waiter) { return waiter.peer == peer; });
}

Time PayloadReceiver::advance(Time now) {
  for (; !waiters_.empty() && pool_.has_capacity(waiters_.front().size); waiters_.pop_front()) {
    receptions_[waiters_.front().peer] = {pool_.acquire_buffer(waiters_.front().size)};
    transport_.resume_receive(waiters_.front().peer);
  }
  if (waiters_.empty()) return kNever;
  // A sender that was paused or cut off in mid-payload must not keep memory from the others.
  Time wake_time = kNever;
  for (auto& [peer, reception] : receptions_) {
    close_stalled_transfer(transport_, peer, "its payload", reception.deadline, now);
    wake_time = std::min(wake_time, reception.deadline);
  }
  return wake_time;
}

}  // namespace talvik::storage
