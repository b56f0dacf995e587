#include "config/released_config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cctype>

#include "config/syntax/toml_depth.h"
#include "config/syntax/toml_text.h"

namespace talvik {
namespace {

bool is_valid_toml(std::string_view text) try {
  parse_toml(text);
  return true;
} catch (const toml::parse_error&) {
  return false;
}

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
  return format_toml(std::move(root));
}

// Such a text has only single-line strings in double quotes, no comments, and no other tabs.
std::string quote_released_keys(std::string_view text) {
  if (text.find_first_of("'\t") == std::string_view::npos || is_valid_toml(text))
    return std::string(text);
  const auto is_key_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("_-'\t").find(static_cast<char>(character)) != std::string_view::npos;
  };
  std::string result;
  while (!text.empty()) {
    size_t size = std::ranges::find_if_not(text, is_key_character) - text.begin();
    const bool needs_quotes = text.substr(0, size).find_first_of("'\t") != std::string_view::npos;
    if (text.front() == '"') {
      for (size = 1; size < text.size() && text[size] != '"';) size += text[size] == '\\' ? 2 : 1;
      ++size;
    }
    const std::string token(text.substr(0, std::max<size_t>(size, 1)));
    result += needs_quotes ? '"' + token + '"' : token;
    text.remove_prefix(token.size());
  }
  return result;
}

}  // namespace talvik
