#include "http/api_tokens.h"

#include <fmt/format.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/system.h"

namespace talvik {
namespace {

using Digest = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

// A derived token is "talvik-ROLE-READKEY" for kRead, and otherwise "talvik-ROLE-READKEY-ROLEKEY".
constexpr size_t kKeySize = size_t{2} * SHA256_DIGEST_LENGTH;

std::string format_prefix(TokenRole role) {
  return fmt::format("talvik-{}-", get_token_role_name(role));
}

std::string derive_key(const std::string& admin_token, TokenRole role) {
  const std::string_view name = get_token_role_name(role);
  Digest key{};
  check_system_call(HMAC(EVP_sha256(), admin_token.data(), static_cast<int>(admin_token.size()),
                         view_text(name).data(), name.size(), key.data(), nullptr) != nullptr,
                    "HMAC-SHA256");
  return fmt::format("{:02x}", fmt::join(key, ""));
}

// Digests have equal sizes, so the time does not reveal the size of a token either.
bool are_equal(std::string_view first, std::string_view second) {
  std::array<Digest, 2> digests{};
  SHA256(view_text(first).data(), first.size(), digests[0].data());
  SHA256(view_text(second).data(), second.size(), digests[1].data());
  return CRYPTO_memcmp(digests[0].data(), digests[1].data(), sizeof(Digest)) == 0;
}

}  // namespace

std::string decode_token(const std::string& text) {
  return httplib::detail::decode_url(text, false);
}

std::optional<TokenRole> parse_token_role(std::string_view name) {
  const auto* const match = std::ranges::find(kTokenRoleNames, name);
  if (match == kTokenRoleNames.end()) return std::nullopt;
  return static_cast<TokenRole>(match - kTokenRoleNames.begin());
}

TokenRole get_claimed_role(const std::string& token) {
  for (const TokenRole role : {TokenRole::kRead, TokenRole::kShift, TokenRole::kTransfer}) {
    if (token.starts_with(format_prefix(role))) return role;
  }
  return TokenRole::kAdmin;
}

std::string derive_token(const std::string& token, TokenRole role) {
  const TokenRole own_role = get_claimed_role(token);
  if (role == own_role) return token;
  const bool is_admin = own_role == TokenRole::kAdmin;
  if (!is_admin && role != TokenRole::kRead) {
    throw InputError(fmt::format("a {} token cannot give a {} token; use the admin token",
                                 get_token_role_name(own_role), get_token_role_name(role)));
  }
  const std::string start =
      format_prefix(role) + (is_admin ? derive_key(token, TokenRole::kRead)
                                      : token.substr(format_prefix(own_role).size(), kKeySize));
  return role == TokenRole::kRead ? start : start + "-" + derive_key(token, role);
}

std::optional<TokenRole> verify_token(const std::string& token, const std::string& own_token) {
  if (get_claimed_role(own_token) == TokenRole::kAdmin) {
    const TokenRole role = get_claimed_role(token);
    return are_equal(token, derive_token(own_token, role)) ? std::optional(role) : std::nullopt;
  }
  return are_equal(derive_token(token, TokenRole::kRead), derive_token(own_token, TokenRole::kRead))
             ? std::optional(TokenRole::kRead)
             : std::nullopt;
}

}  // namespace talvik
