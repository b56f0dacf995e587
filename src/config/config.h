// The parsed scenario or cluster file. Member names are the file's keys.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "protocol/node_id.h"

namespace talvik {

struct ClusterConfig {
  uint16_t readouts = 8;
  uint16_t filters = 2;
  uint16_t storage_nodes = 2;
  uint16_t managers = 3;
  uint16_t etcd_members = 3;
  std::string name = "talvik";  ///< Nodes refuse peers of a cluster with another name.
  std::string secret;           ///< The contents of `secret_file`; required off loopback.
};

struct TriggerConfig {
  double rate = 1000;  ///< Hz.
  Duration duration = 10s;
  EventNumber first_event = 0;
  Duration luminosity_block = 10s;
  Duration tick = 10ms;
  Duration busy_delay{};  ///< The propagation delay of credits.
};

struct ReadoutConfig {
  Duration buffer_time = 2s;
  Duration gap_timeout = 100ms;  ///< A fragment is lost this long after a later one has arrived.
};

struct ManagerConfig {
  Duration source_timeout = 5s;
  std::optional<Duration> auto_mask_after;
  Duration failover_timeout = 100ms;  ///< A standby takes over after this long without a write.
  Duration commit_interval = 5ms;     ///< The shortest time between two ledger entries.
  Duration hedge_timeout = 90ms;      ///< The silence after which a filter's blocks are hedged.
  Duration flush_timeout = 20ms;      ///< The longest wait for a block to fill.
  Duration block_time = 80ms;         ///< The time that a filter should need for one block.
  uint64_t max_block_size = 64'000'000;
  uint32_t block_events = 0;  ///< A fixed block size; 0 means adaptive.
};

struct FilterConfig {
  uint64_t memory = 256 << 20;
  uint32_t blocks = 2;  ///< The blocks that a filter accepts at a time.
  bool shaping = true;
  bool straggler_mitigation = true;
};

struct SelectionConfig {
  uint32_t slots = 1;
  Duration timeout = 1s;
};

struct StorageConfig {
  Duration timeout = 10s;  ///< The silence after which a node's copies are restored elsewhere.
};

/// Options of every TCP connection between nodes.
struct TcpConfig {
  std::string congestion_control;         ///< Empty means the system default.
  Duration min_retransmission_timeout{};  ///< 0 means the system default.
};

struct Endpoint {
  std::string host = "127.0.0.1";  ///< An IPv4 address or a name. The node binds to it.
  uint16_t port = 0;
};

/// The resolved settings of one process.
struct NodeConfig {
  Endpoint endpoint;         ///< The node protocol; the client port for etcd. Filters have port 0.
  uint16_t second_port = 0;  ///< HTTP for a manager or storage node; the peer port for etcd.
  std::filesystem::path data_directory;  ///< Such as DIR/storage-1.
  uint32_t max_payload_size = 0;         ///< Readout.
  uint64_t buffer_size = 0;              ///< Readout.
};

struct Config {
  uint64_t seed = 1;
  ClusterConfig cluster;
  TriggerConfig trigger;
  ReadoutConfig readout;
  ManagerConfig manager;
  FilterConfig filter;
  SelectionConfig selection;
  StorageConfig storage;
  TcpConfig tcp;
  std::map<NodeId, NodeConfig> nodes;  ///< Every process of the cluster.
  std::string text;  ///< TOML that parses to this configuration, overrides included; no secrets.
};

}  // namespace talvik
