#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/credential_files.h"

namespace talvik {

struct CredentialFile {
  std::filesystem::path path;
  std::string contents;
  bool is_private = true;  ///< Only its owner may read it.
};

/// Writes `files`, which are in `directory`. Throws InputError, and writes nothing, if one exists.
void write_credentials(const std::filesystem::path& directory,
                       const std::vector<CredentialFile>& files);

/// Writes a cluster secret, an API token, the API certificate and the TLS files of etcd_endpoints.h
/// to `directory`. The member and API certificates are valid for `hosts`, which are IPv4 addresses
/// or names. The key of the certificate authority is discarded. Throws InputError, and writes
/// nothing, if a host is malformed or one of the files exists.
void generate_credentials(const std::filesystem::path& directory,
                          const std::vector<std::string>& hosts);

/// Throws InputError unless the certificate at `path` is valid now and for `host`.
void check_certificate(const std::filesystem::path& path, const std::string& host);

}  // namespace talvik
