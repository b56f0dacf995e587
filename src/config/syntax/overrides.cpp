#include "config/syntax/overrides.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/syntax/toml_depth.h"
#include "config/syntax/units.h"

namespace talvik {
namespace {

toml::node& find_child(toml::node& parent, std::string_view key) {
  if (toml::table* table = parent.as_table()) {
    return table->emplace<toml::table>(key).first->second;
  }
  toml::array* array = parent.as_array();
  const bool is_index = key.find_first_not_of("0123456789") == std::string_view::npos;
  toml::node* element = array != nullptr && is_index ? array->get(parse_integer(key)) : nullptr;
  if (element == nullptr) throw InputError(fmt::format("there is no table or index {}", key));
  return *element;
}

void assign_value(toml::table& table, std::string_view key, std::string_view value) {
  try {
    // Copying a node, unlike moving it, drops its source position.
    const toml::table parsed = parse_toml(fmt::format("value = [{}]", value));
    const toml::array* values = parsed["value"].as_array();
    if (parsed.size() == 1 && values->size() == 1) {
      table.insert_or_assign(key, values->front());
      return;
    }
  } catch (const toml::parse_error&) {
    // An unquoted string, such as 8kHz.
  }
  table.insert_or_assign(key, value);
}

}  // namespace

void apply_override(toml::table& document, std::string_view assignment) try {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) throw InputError("expected TABLE.KEY=VALUE");
  std::string_view path = assignment.substr(0, equals);
  if (std::cmp_greater_equal(std::ranges::count(path, '.'), kMaxTomlDepth))
    throw InputError(fmt::format("the key is nested more than {} levels deep", kMaxTomlDepth));
  toml::node* parent = &document;
  for (size_t dot = path.find('.'); dot != std::string_view::npos; dot = path.find('.')) {
    parent = &find_child(*parent, path.substr(0, dot));
    path.remove_prefix(dot + 1);
  }
  if (!parent->is_table()) {
    throw InputError("the key is not in a table; an array of tables needs an index: fault.0.at");
  }
  assign_value(*parent->as_table(), path, assignment.substr(equals + 1));
} catch (const InputError& error) {
  throw InputError(fmt::format("--set {}: {}", assignment, error.what()));
}

}  // namespace talvik
