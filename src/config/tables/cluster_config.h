// The [cluster], [security], [[host]], [[node]] and [restart] tables.
#pragma once

#include <algorithm>
#include <filesystem>

#include "config/syntax/node_selector.h"

namespace talvik {

inline constexpr uint16_t kMaxReadouts = 4096;
inline constexpr uint16_t kMaxSourcesPerProcess = 256;
inline constexpr uint16_t kMaxFilters = 8192;

struct ClusterConfig {
  uint16_t readouts = 8;  ///< One for each source.
  /// Several sources in one process share their responses, which saves CPU time. It is 1 because
  /// one crash then loses them all. Raise it on a host with many sources. See
  /// journal/sources-per-process.md.
  uint16_t sources_per_process = 1;
  uint16_t filters = 2;
  uint16_t storage_nodes = 2;
  uint16_t managers = 3;
  uint16_t etcd_members = 3;
  /// Readouts and filters fill the racks in consecutive ranges; other roles go round-robin.
  uint16_t racks = 1;
  std::string name = "talvik";  ///< Nodes refuse peers of a cluster with another name.
  std::filesystem::path data_directory = "/var/lib/talvik";  ///< The default of every host.
  uint16_t base_port = 21000;                                ///< The default of every host.
  std::string secret;  ///< Not a key: the contents of `security.secret_file`.
};

/// A non-loopback address requires all three paths.
struct SecurityConfig {
  std::filesystem::path secret_file;
  std::filesystem::path api_token_file;
  std::filesystem::path tls_directory;  ///< The certificates of etcd's members and clients.
  std::string api_token;                ///< Not a key: the contents of `api_token_file`.
};

/// One machine. Its nodes take consecutive ports from `base_port`, in the order of `nodes`.
struct HostConfig {
  std::string address = "127.0.0.1";
  bool address_per_node = false;  ///< The nodes take consecutive IPv4 addresses from `address`.
  std::filesystem::path data_directory;
  uint16_t base_port = 0;
  std::vector<NodeSelector> nodes;
};

/// What the launcher does when a node exits without being told to.
enum class RestartPolicy : uint8_t { kNever, kOnFailure };

struct RestartConfig {
  RestartPolicy policy = RestartPolicy::kOnFailure;
  uint32_t budget = 3;  ///< The most restarts of one node within `window`.
  Duration window = 60s;
  Duration delay = 100ms;
};

struct Endpoint {
  std::string host = "127.0.0.1";  ///< An IPv4 address or a name. The node binds to it.
  uint16_t port = 0;
};

/// The fragments of one source that only trigger types with `max_in_flight` can have.
struct LargeFragments {
  uint32_t threshold_size = 0;  ///< Their payloads exceed this, the maximum of the other types.
  uint32_t max_count = 0;       ///< Of those that a readout holds at a time.
};

/// The resolved settings of one node.
struct NodeConfig {
  Endpoint endpoint;       ///< The node protocol; the client port for etcd. Filters have port 0.
  uint16_t http_port = 0;  ///< Manager, storage and trigger.
  uint16_t peer_port = 0;  ///< etcd.
  uint16_t supervisor_port = 0;          ///< etcd.
  std::filesystem::path data_directory;  ///< Such as DIR/storage-1.
  SourceId first_source = 0;             ///< Readout: the lowest one of its process.
  uint32_t max_payload_size = 0;         ///< Readout.
  LargeFragments large_fragments;        ///< Readout.
  uint64_t buffer_size = 0;              ///< Readout.
  /// Readout: the end of the buffer, which backs credit. Only oversize fragments allocate it.
  uint64_t reserve_size = 0;
  uint64_t extension_size = 0;  ///< Readout: beyond `buffer_size`, and allocated only in an outage.
  uint64_t max_held_events =
      UINT32_MAX;      ///< Readout: keeps mean-size fragments out of the reserve.
  uint32_t slots = 0;  ///< Filter.
  uint16_t rack = 0;
  /// Storage: the two copies of a batch are never on nodes with the same non-zero value.
  uint16_t failure_domain = 0;
};

/// Returns the ports on which `node` listens.
std::vector<uint16_t> list_ports(const NodeConfig& node);

}  // namespace talvik
