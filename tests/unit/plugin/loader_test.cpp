#include "plugin/loader.h"
#include "plugin/plugin_source.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "config/load.h"
#include "plugin/selector.h"

namespace talvik {
namespace {

using testing::HasSubstr;

std::string get_load_error(const Config& config) {
  try {
    create_plugin_source(config, 0);
    return "no error: " + describe_plugins(config);
  } catch (const InputError& error) {
    return error.what();
  }
}

std::string get_selection_error(std::string_view library_name) {
  Config config = parse_config("");
  config.selection.plugin = get_private_file_path(library_name);
  return get_load_error(config);
}

TEST(PluginLoader, name_the_defect_of_a_library) {
  EXPECT_THAT(get_selection_error("absent.so"), HasSubstr("No such file"));
  EXPECT_THAT(get_selection_error("libsynthetic_source.so"),
              HasSubstr("does not export talvik_get_selection_plugin"));
  EXPECT_THAT(get_selection_error("tests/libfuture_abi_selection.so"),
              HasSubstr("abi_version=99, but this program requires abi_version=1"));
  EXPECT_THAT(get_selection_error("tests/libpathless_selection.so"), HasSubstr("path_count=0"));
}

TEST(PluginLoader, report_failure_in_source_create) {
  Config config = parse_config("");
  config.fragments.plugin = get_private_file_path("libsynthetic_source.so");
  EXPECT_THAT(get_load_error(config), HasSubstr("plug-in synthetic failed in create"));
}

TEST(PluginLoader, reject_unknown_path_name) {
  EXPECT_THAT(
      get_load_error(parse_config("selection.path = [{name = 'muon'}]")),
      HasSubstr("\"muon\" is not a path of plug-in calorimeter (jet, dijet, total_energy)"));
}

TEST(PluginLoader, describe_paths_in_bit_order) {
  const auto description = nlohmann::json::parse(describe_plugins(
      parse_config("selection.path = [{name = 'dijet', prescale = 4, streams = ['express']}]")));
  EXPECT_EQ(description["source"]["name"], "synthetic");
  EXPECT_EQ(description["selection"]["paths"][0]["prescale"], 1);
  EXPECT_EQ(description["selection"]["paths"][1],
            nlohmann::json::parse(R"({"name": "dijet", "prescale": 4, "streams": ["express"]})"));
}

class ScriptedSelectorTest : public testing::Test {
 protected:
  ScriptedSelectorTest() {
    config_.selection.plugin = get_private_file_path("tests/libscripted_selection.so");
    config_.selection.parameters = R"({"directory": "/dev/null"})";
    config_.selection.paths = {{"bit1", 10}, {"bit2", 0}};
  }

  static Verdict select_paths(Selector& selector, EventNumber event, uint8_t paths) {
    const std::array<uint8_t, 2> payload{0, paths};
    const talvik_fragment fragment{payload.data(), payload.size()};
    return selector.select_event({event, 0, 1, 1, &fragment});
  }

  Config config_ = parse_config("");
};

TEST_F(ScriptedSelectorTest, prescale_each_path_deterministically) {
  Selector selector(config_);
  Selector other_selector(config_);
  size_t prescaled_count = 0;
  for (EventNumber event = 0; event < 10'000; ++event) {
    const uint64_t paths = select_paths(selector, event, 0b111).paths;
    ASSERT_EQ(paths & 0b101, 0b001);
    ASSERT_EQ(select_paths(other_selector, event, 0b010).paths, paths & 0b010);
    prescaled_count += paths >> 1;
  }
  EXPECT_NEAR(prescaled_count, 1000, 120);
}

TEST_F(ScriptedSelectorTest, treat_undeclared_path_as_error) {
  Selector selector(config_);
  EXPECT_TRUE(select_paths(selector, 0, 0b10000).error);
  EXPECT_EQ(selector.get_last_error(), "select returned 0 with paths=0x10");
}

}  // namespace
}  // namespace talvik
