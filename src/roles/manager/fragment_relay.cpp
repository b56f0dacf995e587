#include "roles/manager/fragment_relay.h"

#include <utility>
#include "wire/pull_messages.h"

namespace talvik {

PayloadTarget FragmentRelay::get_payload_target(const Frame& frame) {
  return frame.peer.role == Role::kReadout ? buffers_.get_payload_target(frame) : PayloadTarget{};
}

bool FragmentRelay::forward_message(const Frame& frame) {
  if (frame.peer.role == Role::kFilter) {
    return dispatch_message<RelayRequest>(frame, [&](RelayRequest& message) {
      if (!message.request.events.is_valid()) return false;
      const NodeId readout{Role::kReadout, std::exchange(message.node, frame.peer.index)};
      if (config_.nodes.contains(readout)) transport_.send(readout, message);
      return true;
    });
  }
  return frame.peer.role == Role::kReadout &&
         dispatch_message<RelayResponse>(frame, [&](RelayResponse& message) {
           const Bytes payload = buffers_.take_payload(frame.peer);
           const NodeId filter{Role::kFilter, std::exchange(message.node, frame.peer.index)};
           if (payload.empty() || !config_.nodes.contains(filter)) return;
           transport_.send(filter, message, std::array{ByteView(payload)});
         });
}

}  // namespace talvik
