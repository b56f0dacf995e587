#include <gmock/gmock.h>

#include "config/load.h"
#include "config/shared_settings.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::vector<SourceId> list_first_sources(const std::string& text) {
  std::vector<SourceId> sources;
  for (const auto& [node, settings] : parse_config(text).nodes) {
    if (node.role == Role::kReadout) sources.push_back(settings.first_source);
  }
  return sources;
}

TEST(SourcesPerProcess, group_consecutive_sources) {
  EXPECT_THAT(list_first_sources("cluster.readouts = 3"), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_first_sources("cluster.sources_per_process = 3"),
              ElementsAre(0, 0, 0, 3, 3, 3, 6, 6));
}

TEST(SourcesPerProcess, regroup_only_the_target_of_a_node_table) {
  EXPECT_THAT(list_first_sources("cluster.sources_per_process = 6\n"
                                 "node = [{target = 'readout:1-3,7', sources_per_process = 2}]"),
              ElementsAre(0, 1, 1, 3, 4, 4, 6, 7));
}

TEST(SourcesPerProcess, keep_a_process_in_one_rack) {
  const Config config = parse_config("cluster = {racks = 2, sources_per_process = 5}");
  EXPECT_EQ(config.nodes.at({Role::kReadout, 4}).rack, 0);
  EXPECT_EQ(config.nodes.at({Role::kReadout, 5}).rack, 1);
}

TEST(SourcesPerProcess, refuse_process_on_two_hosts_and_other_roles) {
  EXPECT_THAT(
      [] {
        parse_config(R"(cluster.sources_per_process = 4
    host = [{nodes = ['trigger', 'manager', 'etcd', 'storage', 'filter', 'readout:0-4']},
            {nodes = ['readout:5-7'], base_port = 5000}])");
      },
      ThrowsMessage<InputError>(HasSubstr("readout:5 runs in the process of readout:4")));
  EXPECT_THAT([] { parse_config("node = [{target = 'filter', sources_per_process = 2}]"); },
              ThrowsMessage<InputError>(HasSubstr("applies only to readouts")));
}

TEST(SourcesPerProcess, share_the_processes_between_filters_and_readouts) {
  const auto list_settings = [](const std::string& text) {
    return list_shared_settings(parse_config(text), Role::kFilter, Role::kReadout);
  };
  const auto pairs = list_settings("cluster.sources_per_process = 2");
  EXPECT_EQ(compare_settings(pairs, list_settings("cluster.sources_per_process = 4")).size(), 1);
  EXPECT_THAT(compare_settings(
                  pairs, list_settings("node = [{target = 'readout', sources_per_process = 2}]")),
              IsEmpty());
}

}  // namespace
}  // namespace talvik
