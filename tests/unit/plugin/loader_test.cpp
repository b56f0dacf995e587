#include "plugin/plugin_source.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "plugin/plugin_library.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

using testing::HasSubstr;

std::string get_load_error(const Config& config) {
  try {
    create_plugin_source(config, 0);
    check_selection_library(config);
    return "no error: " + describe_source_plugin(config, 0);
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
  EXPECT_THAT(get_selection_error("tests/libpathless_selection.so"),
              HasSubstr("libpathless_selection.so: path_count=0"));
  EXPECT_THAT(get_selection_error("tests"), HasSubstr("not a regular file"));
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

}  // namespace
}  // namespace talvik
