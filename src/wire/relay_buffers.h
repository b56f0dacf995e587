#pragma once

#include <map>

#include "wire/message_types.h"

namespace talvik {

/// Receives the payloads of RelayResponse messages, one at a time from each peer.
class RelayBuffers {
 public:
  /// Rejects any other message, and discards a payload above kMaxRelayedBytes.
  PayloadTarget get_payload_target(const Frame& frame);
  /// Removes and returns what was received from `peer`. Call it also when `peer` disconnects.
  Bytes take_payload(NodeId peer);

 private:
  std::map<NodeId, Bytes> payloads_;
};

}  // namespace talvik
