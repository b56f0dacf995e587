// What a scenario adds to a cluster file: a workload, emulated hardware and faults. Only the
// testbed, the built-in plug-ins and the audit of their runs read it; tests/structure checks that.
#pragma once

#include <map>
#include <set>

#include "config/scenario/fault_config.h"
#include "config/scenario/workload.h"

namespace talvik {

/// [[network.cross_traffic]]: unrelated traffic into the ports of `target`.
struct CrossTraffic {
  NodeSelector target;
  double rate = 0;
  Duration at{};
  std::optional<Duration> length;  ///< The key is `for`. Absent means until the end of the run.
};

/// The [network] table. Rates are in bits per second; 0 means unlimited.
struct NetworkConfig {
  bool enabled = false;  ///< Defaults to true if the file has a [network] table.
  double link_rate = 0;  ///< The default of the next three. See EmulatedNode::link_rate.
  double readout_link_rate = 0;
  double filter_link_rate = 0;
  double storage_link_rate = 0;
  double rack_uplink_rate = 0;
  uint64_t port_queue = 1'000'000;
  uint32_t mtu = 9000;
  Duration delay{};  ///< One way.
  double loss = 0;   ///< The fraction of packets.
  std::vector<CrossTraffic> cross_traffic;
};

struct EmulatedNode {
  double speed = 1;      ///< 0.5 means half as fast.
  double link_rate = 0;  ///< Bits per second, from [network] and [[node]]; 0 means unlimited.
};

struct Scenario {
  uint64_t seed = 1;
  Duration run_duration = 10s;  ///< `trigger.duration`
  uint32_t run_count = 1;       ///< `trigger.runs`
  GeneratorConfig generator;
  SyntheticFragmentsConfig fragments;
  BuiltinSelectionConfig selection;
  NetworkConfig network;
  std::map<NodeId, EmulatedNode> nodes;
  std::vector<FaultConfig> faults;
  std::set<std::string> keys;  ///< Those of kScenarioKeys that the file sets.
};

}  // namespace talvik
