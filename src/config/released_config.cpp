#include "config/released_config.h"

#include <toml++/toml.h>

#include <sstream>

namespace talvik {
namespace {

bool is_aggregator_selector(const toml::node& node) {
  const std::string_view selector = node.value_or(std::string_view());
  return selector.substr(0, selector.find(':')) == "aggregator";
}

/// Returns true if `selectors`, which is one selector or an array, selected only aggregators.
bool remove_selectors(toml::node& selectors) {
  toml::array* array = selectors.as_array();
  if (array == nullptr || array->empty()) return is_aggregator_selector(selectors);
  for (auto element = array->begin(); element != array->end();)
    element = is_aggregator_selector(*element) ? array->erase(element) : element + 1;
  return array->empty();
}

void remove_from_tables(toml::array* tables, std::string_view key) {
  if (tables == nullptr) return;
  for (auto table = tables->begin(); table != tables->end();) {
    toml::node* selectors = toml::node_view(*table)[key].node();
    table = selectors != nullptr && remove_selectors(*selectors) ? tables->erase(table) : table + 1;
  }
}

}  // namespace

std::string remove_aggregators(std::string_view text) {
  if (text.find("aggregator") == std::string_view::npos) return std::string(text);
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error&) {
    return std::string(text);
  }
  remove_from_tables(root["host"].as_array(), "nodes");
  remove_from_tables(root["node"].as_array(), "target");
  remove_from_tables(root["fault"].as_array(), "target");
  remove_from_tables(root["fault"].as_array(), "peers");
  remove_from_tables(root["network"]["cross_traffic"].as_array(), "target");
  return (std::ostringstream() << root).str();
}

}  // namespace talvik
