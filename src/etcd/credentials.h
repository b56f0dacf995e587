#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace talvik {

inline constexpr const char* kSecretFileName = "secret";
inline constexpr const char* kApiTokenFileName = "api_token";

/// Writes a cluster secret, an API token and the TLS files of etcd_endpoints.h to `directory`.
/// The member certificate is valid for `etcd_hosts`, which are IPv4 addresses or names. The key of
/// the certificate authority is discarded. Throws InputError, and writes nothing, if a host is
/// malformed or one of the files exists.
void generate_credentials(const std::filesystem::path& directory,
                          const std::vector<std::string>& etcd_hosts);

/// Throws InputError unless the certificate at `path` is valid now and for `host`.
void check_certificate(const std::filesystem::path& path, const std::string& host);

}  // namespace talvik
