// The bodies of the routes that describe the present; see docs/reference/api.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "service/control/activity_history.h"

namespace talvik {

enum class NodeDetail : uint8_t {
  kNone,
  kMap,  ///< Storage nodes in full; readouts and filters as a few columns.
  kAll,
};

nlohmann::json create_status_document(const Config& config, ClusterStatus status,
                                      const RecentActivity& activity, NodeDetail detail);

nlohmann::json create_history_document(const std::vector<ActivitySample>& samples);
nlohmann::json create_paths_document(const ClusterStatus& status, const RecentActivity& activity);
nlohmann::json create_commands_document();

}  // namespace talvik
