// Sources and triggers of earlier releases, and the values that they give outside the data path.
// tests/simulation/corrupt_field_test.cpp corrupts the others.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "config/load.h"
#include "plugin/plugin_library.h"
#include "plugin/plugin_source.h"
#include "plugin/trigger/loader.h"

namespace talvik {
namespace {

Config create_config(std::string_view corrupt_call = "none", size_t bit = 0) {
  Config config = parse_config("");
  config.fragments.plugin = config.trigger.plugin =
      get_private_file_path("tests/libreleased_detector.so");
  config.fragments.parameters = config.trigger.parameters =
      fmt::format(R"({{"bit":{},"call":"{}"}})", bit, corrupt_call);
  return config;
}

TEST(DetectorAbi, call_source_built_against_first_release) {
  Config config = parse_config("");
  config.fragments.plugin = get_private_file_path("tests/libmodulo0_plugins.so");
  const auto source = create_plugin_source(config, 0);
  source->add_triggers(std::array{talvik_trigger{7, 1000, 3}}, {});
  std::array<FragmentHeader, 8> fragment{};
  ASSERT_TRUE(source->read_fragment(fragment.data(), {}));
  EXPECT_EQ(std::tuple(fragment[0].event, fragment[0].trigger_time_ns, fragment[0].run),
            std::tuple(7U, 1000, 3U));
}

TEST(DetectorAbi, call_source_built_against_second_release) {
  const auto source = create_plugin_source(create_config(), 0);
  EXPECT_EQ(source->get_properties().max_unread_fragments, 64);
  EXPECT_EQ(source->apply_transition({.run = 3}, {}).status, TransitionResult::kDone);
  FragmentHeader fragment{};
  ASSERT_TRUE(
      read_one_fragment(*source, {.reference_event = 7, .run_time_ns = 1000}, &fragment, {}));
  EXPECT_EQ(std::tuple(fragment.event, fragment.trigger_time_ns, fragment.run),
            std::tuple(7U, 1000, 3U));
}

TEST(DetectorAbi, call_trigger_built_against_second_release) {
  const auto device = load_trigger_device(create_config());
  const talvik_trigger_counters initial{.next_event = 7};
  std::string error;
  EXPECT_EQ(device->apply_transition({.counters = &initial}, {}, error), TALVIK_OK);
  talvik_trigger_counters counters{};
  ASSERT_EQ(device->read_counters(counters, Time{} + 5ns), TALVIK_OK);
  EXPECT_EQ(counters.next_event, 7);
  EXPECT_EQ(counters.clock_ns, 5);
  device->set_credit_limit(9, {});
  std::array<talvik_trigger_record, 2> records{};
  ASSERT_EQ(device->read_records(records), 2);
  EXPECT_EQ(records[1].event, 8);
  EXPECT_FALSE(device->is_software());
}

TEST(DetectorAbi, refuse_or_tolerate_each_corrupt_property) {
  size_t refusal_count = 0;
  for (size_t bit = 0; bit < sizeof(talvik_source_properties) * 8; ++bit) {
    SCOPED_TRACE(bit);
    try {
      const SourceProperties properties =
          create_plugin_source(create_config("get_properties", bit), 0)->get_properties();
      EXPECT_LT(properties.descriptor, 0);
      EXPECT_GT(properties.max_unread_fragments, 0);
      EXPECT_TRUE(properties.buffer_count >= 1 && properties.buffer_count <= 8);
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::ContainsRegex("descriptor=|buffer_count="));
      ++refusal_count;
    }
  }
  EXPECT_EQ(refusal_count, 31);
}

TEST(DetectorAbi, bound_each_corrupt_health_report) {
  constexpr size_t kWarningBit = offsetof(talvik_health, level) * 8;
  for (size_t bit = 0; bit < sizeof(talvik_health) * 8; bit += bit < 72 ? 1 : 7) {
    SCOPED_TRACE(bit);
    const Config config = create_config("get_health", bit);
    const SourceHealth health = create_plugin_source(config, 0)->get_health();
    EXPECT_LE(health.level, SourceHealth::kError);
    for (const std::string& message :
         {health.message, load_trigger_device(config)->check_health({})}) {
      EXPECT_EQ(message.empty(), bit == kWarningBit);
      EXPECT_LE(message.size(), sizeof(talvik_health::message));
    }
  }
}

}  // namespace
}  // namespace talvik
