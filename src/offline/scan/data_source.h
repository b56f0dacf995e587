#pragma once

#include <set>
#include <stop_token>

#include "config/config.h"
#include "offline/reader/node_files.h"
#include "offline/scan/manifest.h"

namespace talvik {

/// A Dataset whose storage nodes can also scan their files.
struct DataSource : Dataset {
  std::map<uint16_t, std::shared_ptr<const NodeScanner>> scanners;
  bool live = false;               ///< The nodes are running, so a run may be in progress.
  bool holds_events = true;        ///< False for the records of a transferred run.
  std::set<NodeId> retired_nodes;  ///< From `cluster.retired`, if `live`.
  RunNumber last_run = 0;  ///< According to the active manager, if it was asked and has answered.
};

/// Throws InputError if `directory` is not a data directory.
DataSource open_local_source(const std::filesystem::path& directory);

/// Reads through the DataServer of each node. Makes no request yet. `stop_token` cancels requests.
DataSource open_cluster_source(const Config& cluster, const std::stop_token& stop_token = {});

}  // namespace talvik
