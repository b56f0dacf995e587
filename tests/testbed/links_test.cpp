// Times are checked against lower bounds only, which a loaded machine cannot break.
#include <gmock/gmock.h>

#include "config/load.h"
#include "fixture.h"
#include "testbed/network/network_namespace.h"
#include "testbed/network/topology.h"

namespace talvik {
namespace {

using LinkTest = TestbedTest;

TEST(TopologyTest, need_nothing_without_links_or_faults) {
  const Config config = parse_config("");
  EXPECT_FALSE(needs_private_network(config));
  const ProcessEnvironment environment = Testbed(config).get_process_environment(get_readout(0));
  EXPECT_EQ(environment.network_namespace, -1);
  EXPECT_TRUE(environment.variables.empty());
}

TEST(TopologyTest, share_one_host_among_nodes_without_links) {
  const Topology topology = plan_topology(parse_config("network.filter_link_rate = '1Gbit'"));
  const auto& hosts = topology.node_vertices;
  EXPECT_EQ(hosts.at(get_readout(0)), hosts.at(kTriggerId));
  EXPECT_NE(hosts.at(get_filter(0)), hosts.at(kTriggerId));
  EXPECT_NE(hosts.at(get_filter(0)), hosts.at(get_filter(1)));
}

TEST_F(LinkTest, limit_rate_in_both_directions) {
  create_testbed("network.filter_link_rate = '80Mbit'");
  const Connection connection = connect_nodes(get_filter(0), get_readout(3));
  EXPECT_GT(measure_transfer(connection.server, connection.client, 1'000'000), 95ms);
  EXPECT_GT(measure_transfer(connection.client, connection.server, 1'000'000), 95ms);
}

TEST_F(LinkTest, drop_and_count_what_exceeds_port_queue) {
  create_testbed("network = {filter_link_rate = '2Mbit', port_queue = '10kB', mtu = 1500}");
  const size_t delivered_count = count_delivered(get_readout(0), get_filter(0), 1000, 1000);
  EXPECT_LT(delivered_count, 500);
  EXPECT_EQ(testbed->count_link_drops(), 1000 - delivered_count);
}

TEST_F(LinkTest, recover_tcp_stream_from_drops) {
  create_testbed("network = {filter_link_rate = '200Mbit', port_queue = '30kB'}");
  const Connection connection = connect_nodes(get_filter(0), get_readout(0));
  measure_transfer(connection.server, connection.client, 300'000);
  EXPECT_GT(testbed->count_link_drops(), 0);
}

TEST_F(LinkTest, limit_only_traffic_that_leaves_rack) {
  create_testbed(R"(
    cluster.racks = 2
    network = {rack_uplink_rate = '2Mbit', port_queue = '10kB', filter_link_rate = '100Gbit'})");
  EXPECT_EQ(count_delivered(get_readout(0), get_filter(0), 5, 1000), 5);
  EXPECT_EQ(testbed->count_link_drops(), 0);
  EXPECT_GT(count_delivered(get_readout(0), get_filter(1), 1000, 1000), 0);
  EXPECT_GT(testbed->count_link_drops(), 500);
}

TEST_F(LinkTest, delay_both_directions) {
  create_testbed("network.delay = '30ms'");
  const Connection connection = connect_nodes(get_filter(1), get_readout(0));
  EXPECT_GE(measure_transfer(connection.client, connection.server, 1), 30ms);
  EXPECT_GE(measure_transfer(connection.server, connection.client, 200'000), 30ms);
}

TEST_F(LinkTest, lose_fraction_of_packets) {
  create_testbed("network.loss = 0.5");
  for (const auto& [sender, receiver] :
       {std::pair(get_readout(0), get_filter(0)), std::pair(get_filter(0), get_readout(0))}) {
    EXPECT_NEAR(count_delivered(sender, receiver, 200), 100, 50);  // 7 standard deviations.
  }
  EXPECT_EQ(count_delivered(get_readout(0), kTriggerId, 100), 100);
}

TEST_F(LinkTest, throttle_and_restore_link) {
  create_testbed(R"(fault = [
    {action = 'throttle', at = '0s', target = 'readout:2', rate = '2Mbit', queue = '10kB'},
    {action = 'throttle', at = '0s', target = 'readout:2', loss = 1.0}])");
  const Testbed::FaultHandle rate_limit = begin_fault(0);
  EXPECT_LT(count_delivered(get_filter(0), get_readout(2), 500, 1000), 250);
  const uint64_t drop_count = testbed->count_link_drops();
  EXPECT_GT(drop_count, 250);
  begin_fault(1);
  testbed->end_fault(rate_limit);
  EXPECT_EQ(count_delivered(get_filter(0), get_readout(2)), 0);
  testbed->end_run();
  EXPECT_EQ(count_delivered(get_filter(0), get_readout(2), 50, 1000), 50);
  EXPECT_EQ(testbed->count_link_drops(), drop_count);
}

TEST_F(LinkTest, throttle_rack_uplink) {
  create_testbed(R"(
    cluster.racks = 2
    fault = [{action = 'throttle', at = '0s', target = 'rack:1', uplink = true, delay = '30ms'}])");
  const Connection connection = connect_nodes(get_filter(1), get_readout(0));
  begin_fault(0);
  EXPECT_GE(measure_transfer(connection.client, connection.server, 1), 30ms);
}

TEST_F(LinkTest, send_cross_traffic_during_run) {
  create_testbed("network.cross_traffic = [{target = 'filter:1', rate = '50Mbit'}]");
  const FileDescriptor receiver = open_socket(get_filter(1), SOCK_DGRAM, 9);
  Bytes buffer(config.scenario.network.mtu);
  EXPECT_EQ(recv(receiver.get(), buffer.data(), buffer.size(), MSG_DONTWAIT), -1);
  testbed->begin_run();
  EXPECT_EQ(recv(receiver.get(), buffer.data(), buffer.size(), 0),
            config.scenario.network.mtu - 28);
}

TEST_F(LinkTest, connect_400_readouts_with_own_links) {
  create_testbed(
      "cluster = {readouts = 400, racks = 4}\n"
      "network = {link_rate = '1Gbit', rack_uplink_rate = '4Gbit'}");
  for (uint16_t index = 0; index < 400; ++index) {
    ASSERT_EQ(count_delivered(get_readout(index), get_filter(index % 2)), 1) << index;
  }
}

TEST_F(LinkTest, name_missing_kernel_feature) {
  EXPECT_THAT(
      [] { NetworkNamespace::create().run_ip("link add a type absent\n", "CONFIG_ABSENT"); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("needs CONFIG_ABSENT")));
}

TEST_F(LinkTest, partition_node_from_all_others) {
  create_testbed("fault = [{action = 'partition', at = '0s', target = 'readout:1'}]");
  const NodeId manager{Role::kManager, 0};
  const Testbed::FaultHandle handle = begin_fault(0);
  EXPECT_EQ(count_delivered(get_readout(1), get_filter(0)), 0);
  EXPECT_EQ(count_delivered(manager, get_readout(1)), 0);
  EXPECT_EQ(count_delivered(get_readout(0), manager), 1);
  testbed->end_fault(handle);
  EXPECT_EQ(count_delivered(get_readout(1), get_filter(0)), 1);
  EXPECT_EQ(count_delivered(manager, get_readout(1)), 1);
}

TEST_F(LinkTest, partition_one_direction_between_two_nodes) {
  create_testbed(R"(fault = [
    {action = 'partition', at = '0s', target = 'etcd:0', peers = ['etcd:1'], one_way = true}])");
  begin_fault(0);
  EXPECT_EQ(count_delivered({Role::kEtcd, 0}, {Role::kEtcd, 1}), 0);
  EXPECT_EQ(count_delivered({Role::kEtcd, 1}, {Role::kEtcd, 0}), 1);
  EXPECT_EQ(count_delivered({Role::kEtcd, 0}, {Role::kEtcd, 2}), 1);
}

}  // namespace
}  // namespace talvik
