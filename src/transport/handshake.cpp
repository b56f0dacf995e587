#include "transport/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/system.h"

namespace talvik {

Handshake::Handshake(const Config& config, NodeId self, std::optional<NodeId> peer)
    : config_(config),
      is_dialer_(peer.has_value()),
      own_{config.cluster.name, self, peer.value_or(self)} {
  if (!config.cluster.secret.empty()) own_.nonce = {draw_system_random(), draw_system_random()};
}

Bytes Handshake::create_greeting() const { return encode(own_); }

bool Handshake::handle_hello(ByteView body, Bytes& reply) {
  const std::optional<Hello> hello = decode<Hello>(body);
  if (!hello || hello->cluster_name != own_.cluster_name || hello->receiver != own_.sender) {
    return false;
  }
  if (is_dialer_ || has_replied_) {
    const Bytes expected = compute_proof(*hello, own_.nonce);
    complete_ = hello->sender == own_.receiver && hello->proof.size() == expected.size() &&
                CRYPTO_memcmp(hello->proof.data(), expected.data(), expected.size()) == 0;
    if (!complete_ || has_replied_) return complete_;
  } else if (config_.nodes.contains(hello->sender) && should_dial(hello->sender, own_.sender)) {
    own_.receiver = hello->sender;
  } else {
    return false;
  }
  own_.proof = compute_proof(own_, hello->nonce);
  reply = encode(own_);
  has_replied_ = true;
  return true;
}

Bytes Handshake::compute_proof(Hello hello, const std::array<uint64_t, 2>& challenge) const {
  const std::string& secret = config_.cluster.secret;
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
