// The parser of cluster files. It knows no key of a scenario; scenario/reader.h has those.
#pragma once

#include "config/config.h"
#include "config/syntax/table_reader.h"

namespace talvik {

inline constexpr double kMaxTriggerRate = 100e6;
inline constexpr double kMaxSigma = 3;

/// The nodes of each [[node]] table, in the order of the file.
using NodeTargets = std::vector<std::vector<NodeId>>;

/// Reads the node counts, the credentials, the detector and the selection.
void read_experiment(TableReader& root, Config& config);
/// Then reads the hosts and each role's settings, and sizes their memory for Config::load.
NodeTargets read_deployment(TableReader& root, Config& config);

// The readers of the tables. Each may use what the earlier ones have stored in `config`.
void read_cluster(TableReader& table, Config& config);
void read_security(TableReader& table, Config& config);
void read_trigger(TableReader& table, Config& config);
void read_trigger_type(TableReader& table, Config& config);
void read_fragments(TableReader& table, Config& config);
void read_playback(TableReader& table, Config& config);
void read_selection(TableReader& table, Config& config);
/// Reads [selection] without the keys of the workers.
void read_selection_menu(TableReader& table, Config& config);
/// Creates Config::nodes from the [[node]] and [[host]] tables of `root`.
NodeTargets read_nodes(TableReader& root, Config& config);
void read_readout(TableReader& table, Config& config);
void read_manager(TableReader& table, Config& config);
void read_filter(TableReader& table, Config& config);
void read_tcp(TableReader& table, Config& config);
void read_pull(TableReader& table, Config& config);
void read_storage(TableReader& table, Config& config);
void read_etcd(TableReader& table, Config& config);
void read_restart(TableReader& table, Config& config);

inline TableReader::Visitor bind_config(void (*reader)(TableReader&, Config&), Config& config) {
  return [&config, reader](TableReader& table) { reader(table, config); };
}

/// Parses a selector and throws InputError unless its nodes exist in `cluster`.
NodeSelector parse_cluster_selector(std::string_view text, const ClusterConfig& cluster);
/// Also refuses "leader", "busiest" and "any".
NodeSelector parse_static_selector(std::string_view text, const ClusterConfig& cluster);
/// Throws InputError unless `text` has 1 to 253 letters, digits, '.', '_' and '-'.
std::string parse_name(std::string_view text);
/// Throws InputError unless `text` is 0 or the id of a [[trigger.type]].
TriggerType parse_trigger_type(std::string_view text, const TriggerConfig& trigger);
/// Reads the key "sources".
void read_sources(TableReader& table, const ClusterConfig& cluster, IndexList& sources);
void read_distribution(TableReader& table, std::string_view key, Distribution& target);
/// Fails on the key "buffer_size" of `table` unless `size` is enough for `readout`.
void check_buffer_size(const TableReader& table, uint64_t size, const NodeConfig& readout);
/// The number of consecutive ports that one node of `role` listens on.
int get_port_count(Role role);

}  // namespace talvik
