#include "config/sections.h"

namespace talvik {

void read_experiment(TableReader& root, Config& config) {
  root.read_table("cluster", bind_config(read_cluster, config));
  root.read_table("security", bind_config(read_security, config));
  root.read_table("trigger", bind_config(read_trigger, config));
  root.read_table("fragments", bind_config(read_fragments, config));
  root.read_table("playback", bind_config(read_playback, config));
  root.read_table("selection", bind_config(read_selection, config));
}

NodeTargets read_deployment(TableReader& root, Config& config) {
  NodeTargets node_targets = read_nodes(root, config);
  root.read_table("readout", bind_config(read_readout, config));
  root.read_table("manager", bind_config(read_manager, config));
  root.read_table("filter", bind_config(read_filter, config));
  root.read_table("tcp", bind_config(read_tcp, config));
  root.read_table("pull", bind_config(read_pull, config));
  root.read_table("storage", bind_config(read_storage, config));
  root.read_table("etcd", bind_config(read_etcd, config));
  root.read_table("restart", bind_config(read_restart, config));
  return node_targets;
}

}  // namespace talvik
