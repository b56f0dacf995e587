#pragma once

#include "config/config.h"

namespace talvik {

struct NodePaths {
  std::filesystem::path config_file;  ///< On SIGHUP, the node takes its members from this file.
  /// Unless it is empty, a readout holds a shared lock on this file while a run needs its buffer.
  std::filesystem::path run_lock;
};

class FragmentSource;
using SourceWrapper = std::unique_ptr<FragmentSource> (*)(std::unique_ptr<FragmentSource>,
                                                          const Config&, SourceId);

/// Runs node `id` of the cluster on real sockets and disks until SIGINT or SIGTERM, and returns
/// its exit status. It first waits until its address exists. Throws InputError if it cannot start.
/// A readout reads its source through `wrap_source`, if that is set.
int run_node(const Config& config, NodeId id, const NodePaths& paths,
             SourceWrapper wrap_source = nullptr);

}  // namespace talvik
