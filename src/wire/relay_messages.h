// The messages that carry the frames between a filter and a manager through an aggregator.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// A filter's first message on a connection to a manager.
struct RelayOffer {
  static constexpr MessageType kType = MessageType::kRelayOffer;
  uint64_t session = 0;  ///< Identifies this connection in relayed frames. Never 0.
  uint16_t aggregator = 0;
  TALVIK_FIELDS(session, aggregator)
};

struct RelayFrame {
  enum Kind : uint8_t { kData, kAcknowledgement, kProbe, kEcho };

  /// The index of the receiver on the way to an aggregator, and of the sender on the way from it.
  uint16_t peer = 0;
  uint64_t session = 0;
  Kind kind = kData;
  /// Of kData: the number of earlier messages in this session and direction, on either path. Of a
  /// kProbe and its kEcho: the number of the probe.
  uint64_t sequence = 0;
  uint64_t received_count = 0;  ///< Acknowledges that many messages of the other direction.
  MessageType type{};
  Bytes body;
  TALVIK_FIELDS(peer, session, kind, sequence, received_count, type, body)
};

/// To or from an aggregator. On the direct connection it repeats an unacknowledged frame, or
/// carries a probe or its echo.
struct RelayBatch {
  static constexpr MessageType kType = MessageType::kRelayBatch;
  std::vector<RelayFrame> frames;
  TALVIK_FIELDS(frames)
};

}  // namespace talvik
