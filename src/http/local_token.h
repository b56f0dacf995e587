// The token that commands need in a cluster without `security.api_token_file`, which is always on
// one machine. Only the user who runs the cluster can read it.
#pragma once

#include "config/config.h"

namespace talvik {

/// Returns DIR/api_token, where DIR is the data directory of the first manager's host.
std::filesystem::path get_local_token_path(const Config& config);

/// Throws InputError if the file is unreadable or holds no token.
std::string read_local_token(const std::filesystem::path& path);

/// Creates the file with a random token, unless it exists. Concurrent callers get the same token.
std::string read_or_create_local_token(const std::filesystem::path& path);

}  // namespace talvik
