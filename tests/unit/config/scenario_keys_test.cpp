#include <gmock/gmock.h>

#include "config/describe.h"
#include "config/load.h"
#include "config/scenario/reader.h"

namespace talvik {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

/// Returns an override that sets `path` to a value that no key accepts.
std::string make_invalid_override(std::string_view path) {
  std::string assignment = std::string(path) + "=[[]]";
  if (path.starts_with("node.") || std::ranges::count(path, '.') > 1)
    assignment.insert(path.rfind('.'), ".0");
  return assignment;
}

constexpr std::string_view kText = "node = [{target = 'filter:0'}]\ntrigger.type = [{id = 1}]";

TEST(ScenarioKeys, are_unknown_to_the_cluster_parser) {
  for (const std::string_view path : kScenarioKeys) {
    const auto parse_cluster_keys = [&] {
      TableReader::read_document(kText, "a.toml", {make_invalid_override(path)},
                                 TableReader::UnknownKeys::kRefuse, [](TableReader& root) {
                                   Config config;
                                   read_experiment(root, config);
                                   read_deployment(root, config);
                                 });
    };
    EXPECT_THAT(parse_cluster_keys,
                ThrowsMessage<InputError>(HasSubstr(std::string(path) + ": unknown key")));
  }
}

TEST(ScenarioKeys, are_all_read_by_the_scenario_parser) {
  for (const std::string_view path : kScenarioKeys) {
    EXPECT_THAT([&] { parse_config(kText, "a.toml", {make_invalid_override(path)}); },
                ThrowsMessage<InputError>(HasSubstr(std::string(path) + ": expected")));
  }
}

TEST(ScenarioKeys, are_listed_in_the_description) {
  EXPECT_THAT(describe_config(parse_config("trigger.rate = '5kHz'")),
              AllOf(HasSubstr("scenario keys    none\n"), Not(HasSubstr("seed"))));
  EXPECT_THAT(describe_config(parse_config(kText, "a.toml", {"node.0.speed=2", "trigger.runs=2"})),
              HasSubstr("scenario keys    node.speed, trigger.runs\n"));
}

}  // namespace
}  // namespace talvik
