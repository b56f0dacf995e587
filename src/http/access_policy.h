#pragma once

#include <set>

#include "config/config.h"
#include "http/api_tokens.h"

namespace talvik {

/// Returns a URL such as "http://127.0.0.1:7001" for the HTTP port of `node`.
std::string get_http_origin(const Config& config, NodeId node);

/// Talvik's own clients name the cluster that they expect, because another cluster may have taken
/// over the port of a stopped one.
inline constexpr const char* kClusterHeader = "Talvik-Cluster";
std::string compute_cluster_tag(const Config& config);

/// Decides from its headers whether an HTTP request to one node may be served.
class AccessPolicy {
 public:
  /// For a manager, creates the local token if the cluster needs one, and throws InputError unless
  /// it has the admin token.
  AccessPolicy(const Config& config, NodeId node);

  /// Without `security.api_token_file`, only loopback names pass, which defeats DNS rebinding. With
  /// it, every name passes: the browser does not give the token to a page of another origin.
  bool allows_host(std::string_view host_header) const;
  /// True for a page from the requested host itself or from one of the cluster's managers.
  bool allows_origin(const std::string& origin_header, const std::string& host_header) const;
  /// Without `security.api_token_file`, GET is open and other methods need the local token.
  bool allows_authorization(std::string_view method, std::string_view authorization_header) const;
  /// Returns the role of the header's token, if that is valid.
  std::optional<TokenRole> find_role(std::string_view authorization_header) const;
  std::string describe_token_file() const;

 private:
  std::string token_;
  std::filesystem::path local_token_path_;  // Set for a manager without `token_`.
  std::string host_;
  std::set<std::string> manager_origins_;
};

}  // namespace talvik
