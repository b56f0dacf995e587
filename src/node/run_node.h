#pragma once

#include "base/file_lock.h"
#include "config/config.h"
#include "wire/restart_responder.h"

namespace talvik {

struct NodePaths {
  std::filesystem::path config_file;  ///< On SIGHUP, the node takes its members from this file.
  /// Unless it is null, a readout holds it in shared mode while a run needs its buffer.
  FileLock* run_lock = nullptr;
  /// If it is set, it gets the node's configuration after each reload of `config_file`.
  std::function<void(const Config&)> on_reload;
};

/// Throws unless this build could start node `id` in a cluster of `cluster_version`.
void check_node(const Config& config, NodeId id, uint16_t cluster_version);

class FragmentSource;
using SourceWrapper = std::unique_ptr<FragmentSource> (*)(std::unique_ptr<FragmentSource>,
                                                          const Config&, SourceId);

/// Runs node `id` of the cluster on real sockets and disks until SIGINT or SIGTERM, or until
/// `responder` has accepted a restart. It first waits until its address exists. Throws InputError
/// if it cannot start. A readout reads its source through `wrap_source`, if that is set.
void run_node(const Config& config, NodeId id, const NodePaths& paths, RestartResponder& responder,
              SourceWrapper wrap_source = nullptr);

}  // namespace talvik
