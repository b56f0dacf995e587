#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"

namespace talvik {

/// Returns the body that GET /v1/runs/RUN/events/EVENT would have, from the files of a cluster
/// that is not running. Throws std::runtime_error if the files in `data_directory` do not tell.
std::string query_event_offline(const std::filesystem::path& data_directory, RunNumber run,
                                EventNumber event);

}  // namespace talvik
