// Earlier builds had aggregators.
#include <gmock/gmock.h>

#include "config/load.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kFormerFile = R"(
    [cluster]
    aggregators = 2
    [[host]]
    address = "127.0.0.2"
    nodes = ["trigger", "aggregator:0", "manager", "etcd", "readout", "storage:0", "filter"]
    [[host]]
    address = "127.0.0.3"
    nodes = ["storage:1"]
    [[host]]
    address = "127.0.0.4"
    nodes = ["aggregator:1"]
    [[node]]
    target = "aggregator"
    rack = 0
    [[fault]]
    at = "1s"
    action = "kill"
    target = "aggregator:1")";

TEST(FormerAggregators, open_recorded_configuration) {
  const Config config = parse_recorded_config(kFormerFile, "recorded");
  EXPECT_EQ(config.hosts.size(), 2);
  EXPECT_EQ(config.nodes.at({Role::kStorage, 1}).endpoint.host, "127.0.0.3");
  EXPECT_EQ(parse_config(config.text).nodes.size(), config.nodes.size());
}

TEST(FormerAggregators, refuse_cluster_file_with_upgrade_step) {
  for (const char* text : {"cluster.aggregators = 0", "[[host]]\nnodes = ['aggregator:0']"}) {
    EXPECT_THAT([&] { parse_config(text); },
                ThrowsMessage<InputError>(HasSubstr("remove cluster.aggregators")));
  }
}

TEST(FormerAggregators, keep_ports_with_second_host_table) {
  const Config config = parse_config(R"(
      [[host]]
      nodes = ["trigger"]
      [[host]]
      base_port = 21003
      nodes = ["etcd", "manager", "readout", "storage", "filter"])");
  EXPECT_EQ(config.nodes.at({Role::kEtcd, 0}).endpoint.port, 21003);
}

TEST(FormerAggregators, name_node_of_recorded_notice) {
  EXPECT_EQ(format_node_id({static_cast<Role>(6), 3}), "aggregator:3");
}

}  // namespace
}  // namespace talvik
