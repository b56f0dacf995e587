#pragma once

#include "config/config.h"
#include "wire/relay_buffers.h"

namespace talvik {

/// Forwards requests from filters to readouts, and the responses back. It keeps no state between
/// messages, and drops what it cannot deliver.
class FragmentRelay {
 public:
  /// The references must outlive the relay.
  FragmentRelay(const Config& config, Transport& transport)
      : config_(config), transport_(transport) {}

  PayloadTarget get_payload_target(const Frame& frame);
  void handle_disconnect(NodeId peer) { buffers_.take_payload(peer); }
  /// Returns false unless `frame` is a valid RelayRequest of a filter or RelayResponse of a
  /// readout.
  [[nodiscard]] bool forward_message(const Frame& frame);

 private:
  const Config& config_;
  Transport& transport_;
  RelayBuffers buffers_;
};

}  // namespace talvik
