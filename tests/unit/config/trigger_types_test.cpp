#include "config/trigger_types.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "config/shared_settings.h"

namespace talvik {
namespace {

constexpr std::string_view kText = R"(
trigger.type = [{id = 1}, {id = 2, max_in_flight = 3}]
[fragments]
mean_size = "1kB"
max_size = "2kB"
type = [{id = 2, max_size = "1MB"}]
group = [{sources = "1", trigger_types = [0, 1]}, {sources = "2", trigger_types = 2},
         {sources = "3", type = [{id = 1, mean_size = "5kB", max_size = "6kB"}]}]
)";

TEST(TriggerTypes, size_each_source_for_the_types_that_it_answers) {
  const Config config = parse_config(kText);
  const auto get_sizes = [&](SourceId source) {
    const NodeConfig& node = config.nodes.at({Role::kReadout, source});
    return std::array{static_cast<uint32_t>(get_mean_payload_size(config, source)),
                      node.large_fragments.threshold_size, node.max_payload_size,
                      node.large_fragments.max_count};
  };
  EXPECT_THAT(get_sizes(0), testing::ElementsAre(1000, 2000, 1'000'000, 3));
  EXPECT_THAT(get_sizes(1), testing::ElementsAre(1000, 2000, 2000, 0));
  EXPECT_THAT(get_sizes(2), testing::ElementsAre(0, 0, 1'000'000, 3));
  EXPECT_THAT(get_sizes(3), testing::ElementsAre(5000, 6000, 6000, 0));
}

TEST(TriggerTypes, name_the_cause_of_each_error) {
  const std::map<std::string, std::string> messages{
      {"trigger.type.0.id=2", "an earlier type has this id"},
      {"trigger.type.0.id=65535", "must be at most 65534"},
      {"trigger.type.1.id=0", "type 0 is the default type"},
      {"trigger.type=[{id = 1, fraction = 0.6}, {id = 2, fraction = 0.6}]", "more than 1"},
      {"fragments.group.0.trigger_types=[3]", "3: no [[trigger.type]] has this id"},
      {"fragments.group.0.trigger_types=[65537]", "no [[trigger.type]] has this id"},
      {"fragments.group.0.trigger_types=[]", "expected at least one type"},
      {"fragments.group.2.trigger_types=[2]", "trigger_types lacks this type"},
      {"fragments.type=[{id = 1}, {id = 1}]", "an earlier table has this id"},
      {"readout.buffer_size=9MB", "for 10 fragments of maximum size"}};
  for (const auto& entry : messages) {
    EXPECT_THAT([&] { parse_config(kText, "a.toml", {entry.first}); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(entry.second)));
  }
}

TEST(TriggerTypes, must_be_equal_on_the_nodes_that_use_them) {
  const auto is_shared = [](const std::string& assignment, Role role) {
    return list_shared_settings(parse_config(kText), Role::kReadout, role) !=
           list_shared_settings(parse_config(kText, "a.toml", {assignment}), Role::kReadout, role);
  };
  EXPECT_TRUE(is_shared("trigger.type.1.max_in_flight=4", Role::kTrigger));
  EXPECT_TRUE(is_shared("fragments.group.0.trigger_types=[1]", Role::kFilter));
}

}  // namespace
}  // namespace talvik
