#include "http/access_policy.h"

#include <fmt/core.h>

#include "base/checksum.h"
#include "config/syntax/ipv4.h"
#include "http/local_token.h"

namespace talvik {
namespace {

const char* get_scheme(const Config& config) {
  return config.security.tls_directory.empty() ? "http" : "https";
}

/// A browser writes the host of an Origin header in lower case.
std::string convert_to_lower_case(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  return text;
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
    : token_(decode_token(config.security.api_token)), host_(config.nodes.at(node).endpoint.host) {
  if (const TokenRole role = get_claimed_role(token_);
      node.role == Role::kManager && role != TokenRole::kAdmin) {
    throw InputError(
        fmt::format("a manager needs the admin token, but security.api_token_file has a {} token; "
                    "use `talvik credentials bundle --role manager`",
                    get_token_role_name(role)));
  }
  if (token_.empty() && node.role == Role::kManager) {
    local_token_path_ = get_local_token_path(config);
    read_or_create_local_token(local_token_path_);
  }
  for (uint16_t index = 0; index < config.cluster.managers; ++index) {
    const NodeId manager{Role::kManager, index};
    manager_origins_.insert(convert_to_lower_case(get_http_origin(config, manager)));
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
  return !token_.empty() || convert_to_lower_case(name) == convert_to_lower_case(host_) ||
         name == "[::1]" || is_loopback_host(name);
}

bool AccessPolicy::allows_origin(const std::string& origin_header,
                                 const std::string& host_header) const {
  return origin_header == "http://" + host_header || origin_header == "https://" + host_header ||
         manager_origins_.contains(convert_to_lower_case(origin_header));
}

bool AccessPolicy::allows_authorization(std::string_view method,
                                        std::string_view authorization_header) const {
  return (token_.empty() && method == "GET") || find_role(authorization_header);
}

std::optional<TokenRole> AccessPolicy::find_role(std::string_view authorization_header) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (token_.empty() && local_token_path_.empty()) return std::nullopt;
  // Reading the file each time keeps the managers in agreement if it is removed or replaced.
  const std::string token = token_.empty() ? read_or_create_local_token(local_token_path_) : token_;
  if (!authorization_header.starts_with(kScheme)) return std::nullopt;
  return verify_token(std::string(authorization_header.substr(kScheme.size())), token);
}

std::string AccessPolicy::describe_token_file() const {
  return local_token_path_.empty() ? "security.api_token_file" : local_token_path_.string();
}

}  // namespace talvik
