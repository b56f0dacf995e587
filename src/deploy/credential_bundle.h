// The part of a cluster's credentials that one host or one operator needs.
#pragma once

#include <filesystem>
#include <vector>

#include "http/api_tokens.h"

namespace talvik {

/// Returns the token of `role`, from the `api_token` in `directory`. Throws InputError on failure.
std::string read_role_token(const std::filesystem::path& directory, TokenRole role);

/// Copies from `directory` to `output_directory` what `roles` need, and returns the role of the
/// token among that. Each role is a node's or a TokenRole. Throws InputError, and writes nothing,
/// if a role is unknown, an input is missing or an output exists.
TokenRole write_credential_bundle(const std::filesystem::path& directory,
                                  const std::filesystem::path& output_directory,
                                  const std::vector<std::string>& roles);

}  // namespace talvik
