#include "http/access_policy.h"

#include <fmt/core.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "base/checksum.h"
#include "config/syntax/ipv4.h"
#include "http/local_token.h"

namespace talvik {
namespace {

std::array<uint8_t, SHA256_DIGEST_LENGTH> compute_digest(std::string_view text) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(view_text(text).data(), text.size(), digest.data());
  return digest;
}

const char* get_scheme(const Config& config) {
  return config.security.tls_directory.empty() ? "http" : "https";
}

}  // namespace

std::string get_http_origin(const Config& config, NodeId node) {
  const NodeConfig& settings = config.nodes.at(node);
  return fmt::format("{}://{}:{}", get_scheme(config), settings.endpoint.host, settings.http_port);
}

std::string compute_cluster_tag(const Config& config) {
  return fmt::format("{:016x}", compute_crc64(view_text(config.cluster.name)));
}

AccessPolicy::AccessPolicy(const Config& config, NodeId node)
    // cpp-httplib percent-decodes header values, so the expected token is decoded too.
    : token_(httplib::detail::decode_url(config.security.api_token, false)),
      host_(config.nodes.at(node).endpoint.host) {
  if (token_.empty() && node.role == Role::kManager) {
    local_token_path_ = get_local_token_path(config);
    read_or_create_local_token(local_token_path_);
  }
  for (uint16_t index = 0; index < config.cluster.managers; ++index) {
    const NodeId manager{Role::kManager, index};
    manager_origins_.insert(get_http_origin(config, manager));
    if (const NodeConfig& settings = config.nodes.at(manager);
        settings.endpoint.host == "127.0.0.1") {
      manager_origins_.insert(
          fmt::format("{}://localhost:{}", get_scheme(config), settings.http_port));
    }
  }
}

bool AccessPolicy::allows_host(std::string_view host_header) const {
  const std::string name(
      host_header.ends_with(']') ? host_header : host_header.substr(0, host_header.rfind(':')));
  return !token_.empty() || name == host_ || name == "[::1]" || is_loopback_host(name);
}

bool AccessPolicy::allows_origin(const std::string& origin_header,
                                 const std::string& host_header) const {
  return origin_header == "http://" + host_header || origin_header == "https://" + host_header ||
         manager_origins_.contains(origin_header);
}

bool AccessPolicy::allows_authorization(std::string_view method,
                                        std::string_view authorization_header) const {
  if (token_.empty() && method == "GET") return true;
  if (token_.empty() && local_token_path_.empty()) return false;
  // Reading the file each time keeps the managers in agreement if it is removed or replaced.
  const std::string token = token_.empty() ? read_or_create_local_token(local_token_path_) : token_;
  // Digests have equal sizes, so that the time does not reveal the size of the token either.
  const auto expected = compute_digest("Bearer " + token);
  const auto actual = compute_digest(authorization_header);
  return CRYPTO_memcmp(expected.data(), actual.data(), expected.size()) == 0;
}

std::string AccessPolicy::describe_token_file() const {
  return local_token_path_.empty() ? "security.api_token_file" : local_token_path_.string();
}

}  // namespace talvik
