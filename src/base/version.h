// The identity of this build. Its library is talvik_version, so that a new commit relinks only the
// programs that report it.
#pragma once

#include <string_view>

#include "base/cluster_version.h"

namespace talvik {

/// Returns a text such as "0.1.0".
std::string_view get_version();

/// Returns 12 digits of the source's Git commit, followed by "-dirty" if tracked files were
/// modified. Returns "unknown" for a source tree that is neither a clone nor from `git archive`.
std::string_view get_commit();

Build get_own_build();

}  // namespace talvik
