#include "config/menu_file.h"

#include "config/scenario/reader.h"

namespace talvik {

Config parse_menu_file(const Config& cluster, std::string_view text, const std::string& name) {
  Config config = cluster;
  config.selection = {};
  const auto read_menu = [&](TableReader& table) {
    for (const char* key : kWorkerKeys) {
      if (table.contains(key)) table.fail(key, "belongs in the cluster file, not in a menu");
    }
    read_selection_menu(table, config);
    for (const char* key : {"parameters", "files"}) {
      if (config.selection.plugin.empty() && table.contains(key)) {
        table.fail(key, "needs selection.plugin, because the file replaces the whole menu");
      }
    }
    read_builtin_selection(table, config);
  };
  const auto read_root = [&](TableReader& root) {
    root.require_keys({"selection"});
    root.read_table("selection", read_menu);
  };
  config.text =
      TableReader::read_document(text, name, {}, TableReader::UnknownKeys::kRefuse, read_root).text;
  return config;
}

}  // namespace talvik
