#include "config/syntax/toml_text.h"

#include <fmt/core.h>

#include <sstream>
#include <vector>

namespace talvik {
namespace {

std::string run_formatter(const toml::table& document) {
  std::ostringstream stream;
  stream << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return stream.str();
}

/// Appends `suffix` to each key below `node` that toml++ 3.3 wrongly takes for a bare key. Returns
/// false if there is none.
bool extend_keys(toml::node& node, const std::string& suffix) {
  bool has_key = false;
  if (toml::array* array = node.as_array()) {
    for (toml::node& element : *array) has_key |= extend_keys(element, suffix);
  } else if (toml::table* table = node.as_table()) {
    std::vector<std::string> keys;
    for (auto&& [key, value] : *table) {
      has_key |= extend_keys(value, suffix);
      if (key.str().find_first_of("'\t\n") != std::string_view::npos) keys.emplace_back(key.str());
    }
    for (const std::string& key : keys) {
      table->insert(key + suffix, std::move(table->at(key)));
      table->erase(key);
      has_key = true;
    }
  }
  return has_key;
}

}  // namespace

// A suffix with "<" makes the formatter quote and escape a key, and is then removed from the text.
std::string format_toml(toml::table document) {
  std::string text = run_formatter(document);
  std::string suffix = "<>";
  for (size_t number = std::hash<std::string>()(text); text.find(suffix) != std::string::npos;)
    suffix = fmt::format("<{}>", ++number);
  if (!extend_keys(document, suffix)) return text;
  text = run_formatter(document);
  std::string result;
  size_t start = 0;
  for (size_t end = 0; (end = text.find(suffix, start)) != std::string::npos;
       start = end + suffix.size()) {
    result.append(text, start, end - start);
  }
  return result.append(text, start);
}

}  // namespace talvik
