// Config::text, which each run records.
#include <gmock/gmock.h>

#include <fstream>

#include "base/random.h"
#include "base/system.h"
#include "config/load.h"
#include "config/membership.h"
#include "config/menu_file.h"

namespace talvik {
namespace {

TEST(RecordedText, keep_every_parameter_key) {
  const Config config = parse_config(R"(
[selection.parameters]
"Z'_mass" = 1
"'quoted'" = "<> it's"
"a\tb" = [1, {"c\nd" = 2}]
"W'" = {"<>" = 3, "x'" = [{"y'" = 4}]}
)");
  EXPECT_EQ(parse_config(config.text).selection.parameters, config.selection.parameters);
}

TEST(RecordedText, read_unquoted_keys_of_an_earlier_release) {
  const Config recorded = parse_recorded_config(
      "[selection.parameters]\nZ'_mass = \"it's \\\" a'b\"\n\n[selection.parameters.W']\na\tb = "
      "1\n",
      "run");
  const Config expected = parse_config(R"(
[selection.parameters]
"Z'_mass" = "it's \" a'b"
"W'" = {"a\tb" = 1}
)");
  EXPECT_EQ(recorded.selection.parameters, expected.selection.parameters);
}

TEST(RecordedText, take_only_the_members_and_the_menu_of_a_reloaded_file) {
  Config config = parse_config(R"(
cluster.filters = 2
trigger.first_event = 5
selection = {slots = 2, files = ["/old"], parameters = {threshold = 1}}
)");
  const Config next = parse_config(R"(
cluster.filters = 3
trigger.first_event = 6
selection = {slots = 4, parameters = {threshold = 2}, path = [{name = "jet"}]}
)");
  adopt_members(config, next);
  const Config recorded = parse_config(config.text);
  EXPECT_EQ(recorded.cluster.filters, 3);
  EXPECT_EQ(recorded.selection.parameters, next.selection.parameters);
  EXPECT_EQ(recorded.selection.paths.size(), 1);
  EXPECT_TRUE(recorded.selection.files.empty());
  EXPECT_EQ(recorded.selection.slots, 2);
  EXPECT_EQ(recorded.trigger.first_event, 5);
}

TEST(RecordedText, keep_symbolic_links_in_a_relative_selection_plugin) {
  namespace fs = std::filesystem;
  const fs::path directory =
      canonical(fs::temp_directory_path()) / ("talvik-" + std::to_string(draw_system_random()));
  create_directories(directory / "releases/v1");
  std::ofstream(directory / "releases/v1/libmenu.so.1").put('\n');
  create_symlink("libmenu.so.1", directory / "releases/v1/libmenu.so");
  create_symlink("releases/v1", directory / "current");
  const auto read_plugin = [&](const std::string& path) {
    const Config config = parse_config("selection.plugin = '" + path + "'", directory / "a.toml");
    return parse_config(config.text).selection.plugin;
  };
  EXPECT_EQ(read_plugin("./current/libmenu.so"), directory / "current/libmenu.so");
  EXPECT_EQ(read_plugin("current/../v1/libmenu.so"), directory / "releases/v1/libmenu.so");
  remove_all(directory);
}

TEST(MenuFile, refuse_parameters_without_a_plugin) {
  EXPECT_THAT([] { parse_menu_file(parse_config(""), "selection.parameters.cut = 1", "menu"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("needs selection.plugin")));
}

}  // namespace
}  // namespace talvik
