// The readers of the file's tables, in the order in which parse_config calls them. Each may use
// what the earlier ones have stored in `config`.
#pragma once

#include "config/config.h"
#include "config/table_reader.h"

namespace talvik {

void read_cluster(TableReader& table, Config& config);
void read_security(TableReader& table, Config& config);
void read_trigger(TableReader& table, Config& config);
void read_fragments(TableReader& table, Config& config);
void read_network(TableReader& table, Config& config);
/// Creates Config::nodes from the [[node]] and [[host]] tables of `root`.
void read_nodes(TableReader& root, Config& config);
void read_readout(TableReader& table, Config& config);
void read_manager(TableReader& table, Config& config);
void read_filter(TableReader& table, Config& config);
void read_tcp(TableReader& table, Config& config);
void read_pull(TableReader& table, Config& config);
void read_selection(TableReader& table, Config& config);
void read_storage(TableReader& table, Config& config);
void read_etcd(TableReader& table, Config& config);
void read_restart(TableReader& table, Config& config);
void read_fault(TableReader& table, Config& config);

/// Parses a selector and throws InputError unless its nodes exist in `cluster`.
NodeSelector parse_cluster_selector(std::string_view text, const ClusterConfig& cluster);
/// Also refuses "leader", "busiest" and "any".
NodeSelector parse_static_selector(std::string_view text, const ClusterConfig& cluster);
/// Throws InputError unless `text` has 1 to 253 letters, digits, '.', '_' and '-'.
std::string parse_name(std::string_view text);
void read_distribution(TableReader& table, std::string_view key, Distribution& target);
/// Fails on the key "buffer_size" of `table` unless `size` is enough for `readout`.
void check_buffer_size(const TableReader& table, uint64_t size, const NodeConfig& readout);
/// The number of consecutive ports that one node of `role` listens on.
int get_port_count(Role role);

/// Fails on the key "fraction" of `table` if the fractions of `entries` add up to more than 1.
template <class Entry>
void check_fraction_sum(const TableReader& table, const std::vector<Entry>& entries) {
  double sum = 0;
  for (const Entry& entry : entries) sum += entry.fraction;
  if (sum > 1 + 1e-9) table.fail("fraction", "the fractions add up to more than 1");
}

}  // namespace talvik
