#include "node/running_settings.h"

#include <gmock/gmock.h>

#include "config/load.h"

namespace talvik {
namespace {

using testing::HasSubstr;

constexpr NodeId kReadout{Role::kReadout, 1};

Config create_config(const std::vector<std::string>& overrides = {}) {
  return parse_config(R"(
    cluster = {readouts = 4, managers = 1, etcd_members = 1, filters = 1, storage_nodes = 2}
    host = [{address = "127.0.0.1", nodes = ["trigger", "manager", "etcd", "readout", "filter"]},
            {address = "127.0.0.2", nodes = ["storage:0"]},
            {address = "127.0.0.3", nodes = ["storage:1"]}]
  )",
                      "test", overrides);
}

std::string find_error(
    const Config& config,
    const std::string& running_settings = format_running_settings(create_config(), kReadout)) {
  try {
    check_running_settings(config, kReadout, running_settings);
  } catch (const InputError& error) {
    return error.what();
  }
  return {};
}

TEST(RunningSettings, AcceptKeysThatOnlyTuneTheNode) {
  EXPECT_EQ(find_error(create_config({"readout.outage_time=60s", "trigger.rate=600Hz"})), "");
}

TEST(RunningSettings, RefuseKeysThatPeersCompare) {
  for (const std::string setting : {"manager.source_timeout=6s", "cluster.name=other",
                                    "cluster.sources_per_process=2", "seed=77"}) {
    EXPECT_THAT(find_error(create_config({setting})),
                HasSubstr(setting.substr(0, setting.find('=')) + " would change"));
  }
}

TEST(RunningSettings, RefuseAnotherSecretWithoutShowingIt) {
  Config config = create_config();
  config.cluster.secret = "0123456789abcdef";
  EXPECT_THAT(find_error(config), HasSubstr("the secret would change"));
  EXPECT_THAT(format_running_settings(config, kReadout),
              testing::Not(HasSubstr(config.cluster.secret)));
}

TEST(RunningSettings, RefuseAMovedNodeAndAcceptAnAddedOne) {
  Config config = create_config();
  config.nodes[{Role::kStorage, 2}].endpoint = {"127.0.0.4", 1};
  EXPECT_EQ(find_error(config), "");
  config.nodes.at({Role::kTrigger, 0}).endpoint.host = "127.0.0.4";
  EXPECT_THAT(find_error(config), HasSubstr("the address of each trigger would change"));
}

TEST(RunningSettings, CompareOnlyTheMembersAddressesForEtcd) {
  const NodeId member{Role::kEtcd, 0};
  Config config = create_config();
  const std::string settings = format_running_settings(config, member);
  config.nodes.at({Role::kManager, 0}).endpoint.host = "127.0.0.4";
  EXPECT_NO_THROW(check_running_settings(config, member, settings));
  config.nodes.at(member).endpoint.host = "127.0.0.4";
  EXPECT_THROW(check_running_settings(config, member, settings), InputError);
}

TEST(RunningSettings, IgnoreAKeyThatOnlyAnotherReleaseHas) {
  const std::string settings = format_running_settings(create_config(), kReadout) + "new.key=1\n";
  EXPECT_THAT(find_error(create_config(), settings), HasSubstr("new.key would change"));
  EXPECT_EQ(find_error(create_config(), "cluster_version=99\nnew.key=1\n"), "");
}

}  // namespace
}  // namespace talvik
