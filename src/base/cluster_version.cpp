#include "base/cluster_version.h"

#include <fmt/core.h>

namespace talvik {

const uint16_t kNewestClusterVersion = 7;

std::string describe_build(const Build& build) {
  return build.oldest_version == build.newest_version
             ? fmt::format("build {} with cluster version {}", build.name, build.newest_version)
             : fmt::format("build {} with cluster versions {} to {}", build.name,
                           build.oldest_version, build.newest_version);
}

}  // namespace talvik
