#include "wire/relay_buffers.h"
#include "wire/pull_messages.h"

namespace talvik {

PayloadTarget RelayBuffers::get_payload_target(const Frame& frame) {
  if (frame.type != RelayResponse::kType) return {};
  if (frame.payload_size > kMaxRelayedBytes) return {PayloadTarget::kDiscard};
  Bytes& payload = payloads_[frame.peer];
  payload.resize(frame.payload_size);
  return {PayloadTarget::kReceive, payload.data()};
}

Bytes RelayBuffers::take_payload(NodeId peer) {
  auto entry = payloads_.extract(peer);
  return entry ? std::move(entry.mapped()) : Bytes();
}

}  // namespace talvik
