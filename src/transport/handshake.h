// The first four messages of a connection. The dialer sends a Hello, the listener answers with its
// proof, and the dialer sends its own. The listener's last Hello admits or refuses the dialer.
#pragma once

#include <functional>

#include "transport/admission.h"
#include "wire/message_types.h"

namespace talvik {

inline constexpr size_t kMaxHelloSize = 8192;

struct Hello {
  std::string cluster_name;
  NodeId sender;
  NodeId receiver;
  std::array<uint64_t, 2> nonce{};
  /// HMAC-SHA256, keyed by the cluster secret, of this message without its proof followed by the
  /// peer's nonce. Empty in the first message, and in a cluster without a secret.
  Bytes proof;
  NodeProfile profile;  ///< Of the dialer. The last message has only the build of the listener.
  std::string refusal;  ///< In the last message. Empty means that the dialer is admitted.
  TALVIK_FIELDS(cluster_name, sender, receiver, nonce, proof, profile, refusal)
};

class Handshake {
 public:
  /// `peer` is set on the dialing side only. `is_connected` tells whether the listener already has
  /// a connection to a node. `admission` must outlive the handshake.
  Handshake(Admission& admission, std::optional<NodeId> peer,
            std::function<bool(NodeId)> is_connected = {});

  /// The encoded Hello that the dialer sends first.
  Bytes create_greeting() const;
  /// Returns false if `body` is not the expected message. Sets `reply` if one is to be sent.
  [[nodiscard]] bool handle_hello(ByteView body, Bytes& reply, Time now);
  /// Records the refusal of a peer whose Hello has another `wire_version`, if it names itself.
  void refuse_wire_version(uint16_t wire_version, ByteView body, Time now);
  bool is_complete() const { return state_ == State::kComplete; }
  /// After a refusal the dialer closes the connection.
  bool is_refused() const { return state_ == State::kRefused; }
  NodeId get_peer() const { return own_.receiver; }
  /// Requires is_complete.
  const Build& get_peer_build() const { return peer_build_; }

 private:
  enum class State : uint8_t { kInitial, kProofSent, kComplete, kRefused };

  bool check_sender(const Hello& hello, Time now);
  Bytes compute_proof(Hello hello, const std::array<uint64_t, 2>& challenge) const;

  Admission& admission_;
  std::function<bool(NodeId)> is_connected_;
  bool is_dialer_;
  State state_ = State::kInitial;
  Hello own_;
  Build peer_build_;
};

}  // namespace talvik
