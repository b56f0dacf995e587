// The first messages of a connection. The dialer sends a Hello, the listener answers with a Hello
// that has its proof, and the dialer sends a second Hello with its own.
#pragma once

#include "config/config.h"
#include "wire/message_types.h"

namespace talvik {

inline constexpr size_t kMaxHelloSize = 1024;

struct Hello {
  std::string cluster_name;
  NodeId sender;
  NodeId receiver;
  std::array<uint64_t, 2> nonce{};
  /// HMAC-SHA256, keyed by the cluster secret, of this message without its proof followed by the
  /// peer's nonce. Empty in the first message, and in a cluster without a secret.
  Bytes proof;
  TALVIK_FIELDS(cluster_name, sender, receiver, nonce, proof)
};

class Handshake {
 public:
  /// `peer` is set on the dialing side only.
  Handshake(const Config& config, NodeId self, std::optional<NodeId> peer);

  /// The encoded Hello that the dialer sends first.
  Bytes create_greeting() const;
  /// Returns false if `body` is not the expected message. Sets `reply` if one is to be sent.
  [[nodiscard]] bool handle_hello(ByteView body, Bytes& reply);
  bool is_complete() const { return complete_; }
  NodeId get_peer() const { return own_.receiver; }

 private:
  Bytes compute_proof(Hello hello, const std::array<uint64_t, 2>& challenge) const;

  const Config& config_;
  bool is_dialer_;
  bool has_replied_ = false;
  bool complete_ = false;
  Hello own_;
};

}  // namespace talvik
