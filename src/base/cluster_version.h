// One number versions all messages and stored formats of a cluster
// (docs/internals/changing-formats.md).
#pragma once

#include "base/codec.h"

namespace talvik {

/// The oldest version that this build can send and write: that of the previous release, unless the
/// upgrade from it needs a full stop. It reads older stored data too.
inline constexpr uint16_t kOldestClusterVersion = 7;
/// The version of this build's structs. Two nodes use it once both have it, and stored data from
/// `talvik upgrade finalize` on.
extern const uint16_t kNewestClusterVersion;

/// The program that a node runs.
struct Build {
  std::string name;  ///< Such as "0.1.0 (commit 0123456789ab)".
  uint16_t oldest_version = kOldestClusterVersion;
  uint16_t newest_version = kNewestClusterVersion;
  TALVIK_FIELDS(name, oldest_version, newest_version)
  auto operator<=>(const Build&) const = default;

  bool supports(uint16_t version) const {
    return oldest_version <= version && version <= newest_version;
  }
};

/// Returns a text such as "build 0.1.0 (commit 0123456789ab) with cluster versions 6 to 7".
std::string describe_build(const Build& build);

}  // namespace talvik
