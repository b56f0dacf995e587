#include "transport/handshake.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/system.h"

namespace talvik {

Handshake::Handshake(Admission& admission, std::optional<NodeId> peer,
                     std::function<bool(NodeId)> is_connected)
    : admission_(admission),
      is_connected_(std::move(is_connected)),
      is_dialer_(peer.has_value()),
      own_{admission.get_cluster().name, admission.get_self(),
           peer.value_or(admission.get_self())} {
  if (!admission.get_cluster().secret.empty())
    own_.nonce = {draw_system_random(), draw_system_random()};
  if (peer) own_.profile = admission.get_profile(peer->role);
}

Bytes Handshake::create_greeting() const { return encode(own_); }

bool Handshake::handle_hello(ByteView body, Bytes& reply, Time now) {
  const std::optional<Hello> hello = decode<Hello>(body);
  if (!hello || state_ > State::kProofSent || !check_sender(*hello, now)) return false;
  const NodeId peer = own_.receiver = hello->sender;
  if (std::exchange(state_, State::kProofSent) == State::kProofSent) {
    own_.refusal = is_dialer_ ? hello->refusal
                              : admission_.admit_peer(peer, hello->profile,
                                                      is_connected_ && is_connected_(peer));
    peer_build_ = hello->profile.build;
    // The dialer may have learned of a finalized upgrade since it made its profile.
    if (own_.refusal.empty()) own_.refusal = admission_.find_version_conflict(peer, peer_build_);
    state_ = own_.refusal.empty() ? State::kComplete : State::kRefused;
    if (is_refused()) admission_.record_refusal(peer, own_.refusal, now);
    if (is_dialer_) return true;
    own_.profile.build = admission_.get_profile(peer.role).build;
  }
  own_.proof = compute_proof(own_, hello->nonce);
  reply = encode(own_);
  return true;
}

// The Hello of every release begins with the cluster name and the sender.
void Handshake::refuse_wire_version(uint16_t wire_version, ByteView body, Time now) {
  NodeId peer = own_.receiver;
  std::string cluster_name;
  if (Decoder decoder(body);
      !is_dialer_ && !(decoder.read(cluster_name) && cluster_name == own_.cluster_name &&
                       decoder.read(peer) && admission_.is_possible_dialer(peer))) {
    return;
  }
  admission_.record_refusal(
      peer,
      fmt::format("{} has a build of wire version {}, but {} has {}", format_node_id(peer),
                  wire_version, format_node_id(own_.sender),
                  describe_build(admission_.get_profile(peer.role).build)),
      now);
}

bool Handshake::check_sender(const Hello& hello, Time now) {
  const bool is_greeting = !is_dialer_ && state_ == State::kInitial;
  if (hello.receiver != own_.sender ||
      !(is_greeting ? admission_.is_possible_dialer(hello.sender) : hello.sender == own_.receiver))
    return false;
  // The sender is not authenticated, so none of its text is quoted.
  const auto refuse = [&](std::string_view key) {
    admission_.record_refusal(hello.sender,
                              fmt::format("{} has another {} than {}", format_node_id(hello.sender),
                                          key, format_node_id(own_.sender)),
                              now);
    return false;
  };
  if (hello.cluster_name != own_.cluster_name) return refuse("cluster.name");
  if (is_greeting) return true;
  const Bytes expected = compute_proof(hello, own_.nonce);
  return (hello.proof.size() == expected.size() &&
          CRYPTO_memcmp(hello.proof.data(), expected.data(), expected.size()) == 0) ||
         refuse("cluster secret");
}

Bytes Handshake::compute_proof(Hello hello, const std::array<uint64_t, 2>& challenge) const {
  const std::string& secret = admission_.get_cluster().secret;
  if (secret.empty()) return {};
  hello.proof.clear();
  Bytes message = encode(hello);
  Encoder(message).write(challenge);
  Bytes proof(SHA256_DIGEST_LENGTH);
  check_system_call(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                         message.data(), message.size(), proof.data(), nullptr) != nullptr,
                    "HMAC-SHA256");
  return proof;
}

}  // namespace talvik
