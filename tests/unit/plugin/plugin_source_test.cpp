#include "plugin/plugin_source.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "plugin/plugin_library.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::unique_ptr<FragmentSource> create_source(std::string_view library_name) {
  Config config = parse_config("fragments.parameters.faulty = true");
  config.fragments.plugin = get_private_file_path(library_name);
  return create_plugin_source(config, 0);
}

TEST(PluginSource, use_only_the_functions_within_struct_size) {
  const auto complete = create_source("tests/libecho_source.so");
  EXPECT_TRUE(complete->get_properties().needs_triggers);
  EXPECT_EQ(complete->get_properties().max_unread_fragments, 64);
  EXPECT_EQ(complete->get_health().message, "the fan has stopped");
  const auto shorter = create_source("tests/libshort_table_source.so");
  EXPECT_FALSE(shorter->get_properties().needs_triggers);
  EXPECT_EQ(shorter->get_properties().max_unread_fragments, UINT64_MAX);
  EXPECT_EQ(shorter->get_health(), SourceHealth{});
}

TEST(PluginSource, name_the_defect_of_a_library) {
  EXPECT_THAT([] { create_source("tests/libtruncated_table_source.so"); },
              ThrowsMessage<InputError>(HasSubstr("read_fragments must not be NULL")));
  EXPECT_THAT([] { create_source("libbuiltin_selection.so"); },
              ThrowsMessage<InputError>(HasSubstr("does not export talvik_get_source_plugin_v2")));
}

TEST(SourceGroups, inherit_parameters_only_with_the_plugin) {
  const FragmentsConfig fragments = parse_config(R"(
      fragments.plugin = "/common.so"
      fragments.parameters.gain = 2
      fragments.group = [{sources = "0-2", name = "ecal"}, {sources = "3", plugin = "/muon.so"}])")
                                        .fragments;
  EXPECT_EQ(get_source_plugin(fragments, 1).library, "/common.so");
  EXPECT_THAT(get_source_plugin(fragments, 1).parameters, HasSubstr("gain"));
  EXPECT_EQ(get_source_plugin(fragments, 3).parameters, "{}");
  EXPECT_THAT(select_sources(fragments, 8, "ecal"), ElementsAre(0, 1, 2));
  EXPECT_THAT(select_sources(fragments, 8, "readout:4-5,7"), ElementsAre(4, 5, 7));
  EXPECT_THAT([&] { select_sources(fragments, 8, "hcal"); },
              ThrowsMessage<InputError>(HasSubstr("none of the groups ecal")));
  EXPECT_THAT(
      [] {
        parse_config("fragments.group = [{sources = 0, name = 'a'}, {sources = 1, name = 'a'}]");
      },
      ThrowsMessage<InputError>(HasSubstr("another group has this name")));
}

}  // namespace
}  // namespace talvik
