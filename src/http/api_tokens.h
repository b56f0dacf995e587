// The tokens of the HTTP API. The admin token is any text, and all others derive from it. Each of
// those contains the read token, so a node can check every GET with no more than that one.
#pragma once

#include <array>
#include <optional>
#include <string>

namespace talvik {

/// Each role may read, and kAdmin may do everything.
enum class TokenRole : uint8_t { kRead, kShift, kTransfer, kAdmin };
inline constexpr std::array<std::string_view, 4> kTokenRoleNames = {"read", "shift", "transfer",
                                                                    "admin"};

inline std::string_view get_token_role_name(TokenRole role) {
  return kTokenRoleNames.at(static_cast<size_t>(role));
}
std::optional<TokenRole> parse_token_role(std::string_view name);

/// Returns the token that a server sees if a client sends `text`, because cpp-httplib
/// percent-decodes header values. The functions below take that.
std::string decode_token(const std::string& text);
/// Returns the role that `token` has if it is valid.
TokenRole get_claimed_role(const std::string& token);
/// Throws InputError unless `token` is the admin token or of `role`, or `role` is kRead.
std::string derive_token(const std::string& token, TokenRole role);
/// Returns the role of `token` as far as `own_token` proves it: kRead at most, unless that is the
/// admin token. The time that it takes does not reveal where two tokens differ.
std::optional<TokenRole> verify_token(const std::string& token, const std::string& own_token);

}  // namespace talvik
