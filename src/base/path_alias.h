// A node reaches its data directory through /proc/self/fd, but its messages name the user's path.
#pragma once

#include <string>

namespace talvik {

/// Makes resolve_path_alias replace `alias` by `path`, instead of the previous pair. Thread-safe.
void set_path_alias(std::string alias, std::string path);

/// Returns `message` with the path in place of each occurrence of the alias. Thread-safe.
std::string resolve_path_alias(std::string message);

}  // namespace talvik
