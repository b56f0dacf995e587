#include "config/syntax/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "config/syntax/overrides.h"
#include "config/syntax/toml_depth.h"
#include "config/syntax/toml_text.h"

namespace talvik {
namespace {

/// Returns the text of a scalar, without quotes.
std::string format_scalar(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  std::ostringstream stream;
  stream << toml::node_view(node);
  return stream.str();
}

bool is_from_file(const toml::node& node) { return node.source().begin.line != 0; }

using std::filesystem::path;

path resolve_links(const path& directory, const path& relative, std::error_code& error) {
  return weakly_canonical(directory / relative, error);
}

path keep_links(const path& directory, const path& relative, std::error_code& error) {
  return weakly_canonical(directory, error) / relative.lexically_normal();
}

path keep_links_after_last_parent(const path& directory, const path& relative,
                                  std::error_code& error) {
  path prefix;
  path suffix;
  for (const path& component : relative) {
    suffix /= component;
    if (component == "..") prefix /= std::exchange(suffix, {});
  }
  return keep_links(directory / prefix, suffix, error);
}

}  // namespace

struct TableReader::State {
  toml::table& table;
  const std::string& file_name;
  UnknownKeys unknown_keys;
  Document& result;
  std::string prefix;          ///< Such as "trigger.step.".
  std::string indexed_prefix;  ///< Such as "trigger.step.0.".
  std::span<const std::string_view> reserved_paths;
  std::vector<std::string_view> known_keys;

  toml::node* take_node(std::string_view key) {
    known_keys.push_back(key);
    return table.get(key);
  }
  State create_child(toml::table& child, std::string_view key) const {
    return {child,
            file_name,
            unknown_keys,
            result,
            fmt::format("{}{}.", prefix, key),
            fmt::format("{}{}.", indexed_prefix, key),
            reserved_paths};
  }
  State create_element(toml::array& array, std::string_view key, size_t index) const {
    State child = create_child(*array.get_as<toml::table>(index), key);
    child.indexed_prefix += fmt::format("{}.", index);
    return child;
  }
  void take_reserved_keys() {
    for (const std::string_view path : reserved_paths) {
      const size_t key_offset = path.rfind('.') + 1;
      if (path.substr(0, key_offset) != prefix) continue;
      if (take_node(path.substr(key_offset)) != nullptr) result.reserved_keys.emplace(path);
    }
  }
};

TableReader::Document TableReader::read_document(std::string_view text, const std::string& name,
                                                 const std::vector<std::string>& overrides,
                                                 UnknownKeys unknown_keys, const Visitor& visitor) {
  toml::table document;
  try {
    document = parse_toml(text);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    std::istringstream lines{std::string(text)};
    std::string line;
    for (size_t index = 0; index < line_number; ++index) std::getline(lines, line);
    if (line.ends_with('\r')) line.pop_back();
    // The escapes show a stray carriage return or a no-break space.
    throw InputError(fmt::format("{}:{}: {}, in the line {:?}", name, line_number,
                                 error.description(), line.substr(0, 200)));
  }
  for (const std::string& assignment : overrides) apply_override(document, assignment);
  if (exceeds_toml_depth(document)) {
    throw InputError(
        fmt::format("{}: a key or value is nested more than {} levels deep", name, kMaxTomlDepth));
  }
  Document result;
  visit_table({document, name, unknown_keys, result}, visitor);
  result.text = format_toml(std::move(document));
  try {
    // Each run records this text, and cannot be read without it.
    if (unknown_keys == UnknownKeys::kRefuse) parse_toml(result.text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{} cannot be recorded as TOML: {}", name, error.description()));
  }
  return result;
}

void TableReader::visit_table(State state, const Visitor& visitor) {
  TableReader reader(state);
  visitor(reader);
  state.take_reserved_keys();
  for (auto entry = state.table.begin(); entry != state.table.end();) {
    if (std::ranges::count(state.known_keys, entry->first.str()) > 0) {
      ++entry;
    } else if (state.unknown_keys == UnknownKeys::kRemove) {
      entry = state.table.erase(entry);
    } else {
      reader.fail(entry->first,
                  fmt::format("unknown key; expected {}", fmt::join(state.known_keys, ", ")));
    }
  }
}

void TableReader::read_table(std::string_view key, const Visitor& visitor) {
  toml::node* node = state_.take_node(key);
  if (node != nullptr && !node->is_table()) fail(key, "expected a [table]");
  toml::table empty;
  visit_table(state_.create_child(node != nullptr ? *node->as_table() : empty, key), visitor);
}

void TableReader::inspect_table(std::string_view key, const Visitor& visitor) const {
  toml::table empty;
  toml::table* table = state_.table.get_as<toml::table>(key);
  State state = state_.create_child(table != nullptr ? *table : empty, key);
  TableReader reader(state);
  visitor(reader);
}

void TableReader::read_tables(std::string_view key, const Visitor& visitor) {
  toml::node* node = state_.take_node(key);
  if (node == nullptr) return;
  toml::array* array = node->as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    fail(key, fmt::format("expected [[{}{}]] tables", state_.prefix, key));
  }
  for (size_t index = 0; index < array->size(); ++index) {
    visit_table(state_.create_element(*array, key, index), visitor);
  }
}

void TableReader::inspect_tables(std::string_view key, const Visitor& visitor) const {
  toml::array* array = state_.table.get_as<toml::array>(key);
  for (size_t index = 0; array != nullptr && index < array->size(); ++index) {
    State state = state_.create_element(*array, key, index);
    TableReader reader(state);
    visitor(reader);
  }
}

void TableReader::reserve_keys(std::span<const std::string_view> paths) {
  state_.reserved_paths = paths;
}

bool TableReader::is_recorded() const { return state_.unknown_keys == UnknownKeys::kRemove; }

bool TableReader::contains(std::string_view key) const { return state_.table.contains(key); }

void TableReader::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!contains(key)) fail(key, "this key is required");
  }
}

void TableReader::fail(std::string_view key, std::string_view message) const {
  const toml::node* node = state_.table.get(key);
  const toml::node& located = node != nullptr ? *node : state_.table;
  std::string location = state_.file_name;
  if (is_from_file(located)) {
    location += fmt::format(":{}", located.source().begin.line);
  } else if (node != nullptr) {
    location += " (--set)";
  }
  const std::string value = node != nullptr && node->is_value() ? " = " + format_scalar(*node) : "";
  throw InputError(fmt::format("{}: {}{}{}: {}", location, state_.prefix, key, value, message));
}

void TableReader::record_value(std::string_view key, std::string value) {
  state_.result.resolved_keys[state_.indexed_prefix + std::string(key)] = std::move(value);
}

void TableReader::visit_scalars(std::string_view key, bool allow_array,
                                const std::function<void(std::string_view)>& visitor) {
  const toml::node* node = state_.take_node(key);
  if (node == nullptr) return;
  record_value(key, format_scalar(*node));
  const auto visit_scalar = [&](const toml::node& scalar) {
    if (!scalar.is_value()) fail(key, "expected a value, not a table or an array");
    const std::string text = format_scalar(scalar);
    try {
      visitor(text);
    } catch (const InputError& error) {
      fail(key, node->is_array() ? fmt::format("{}: {}", text, error.what()) : error.what());
    }
  };
  if (allow_array && node->is_array()) {
    for (const toml::node& element : *node->as_array()) visit_scalar(element);
  } else {
    visit_scalar(*node);
  }
}

void TableReader::read_rate(std::string_view key, double& target, double min, double max) {
  read_bounded(key, target, parse_rate, format_rate, min, max);
}

void TableReader::read_boolean(std::string_view key, bool& target) {
  read_enum(key, target, {"false", "true"});
}

void TableReader::read_text(std::string_view key, std::string& target) {
  read_value(key, target, std::identity());
}

// Also replaces the value, or element `index` of the array, in the document.
std::filesystem::path TableReader::resolve_path(std::string_view key, size_t index,
                                                std::string_view text, PathResolver resolver) {
  toml::node& value = *state_.table.get(key);
  toml::node& node = value.is_array() ? value.as_array()->at(index) : value;
  if (!node.is_string()) throw InputError("expected a path in quotes");
  std::filesystem::path path(text);
  if (path.empty() || path.is_absolute()) return path;
  const std::filesystem::path directory =
      std::filesystem::absolute(".") /
      (is_from_file(node) ? std::filesystem::path(state_.file_name).parent_path() : "");
  std::error_code error;
  path = resolver(directory, path, error);
  if (error) throw InputError("cannot resolve the path: " + error.message());
  *node.as_string() = path.string();
  return path;
}

void TableReader::read_path(std::string_view key, std::filesystem::path& target) {
  read_value(key, target,
             [&](std::string_view text) { return resolve_path(key, 0, text, resolve_links); });
  record_value(key, target.filename());
}

void TableReader::read_link_path(std::string_view key, std::filesystem::path& target) {
  read_value(key, target, [&](std::string_view text) {
    return resolve_path(key, 0, text, keep_links_after_last_parent);
  });
  record_value(key, target.filename());
}

void TableReader::read_paths(std::string_view key, std::vector<std::string>& target) {
  size_t index = 0;
  read_list(key, target,
            [&](std::string_view text) { return resolve_path(key, index++, text, keep_links); });
}

void TableReader::read_json(std::string_view key, std::string& target) {
  if (const toml::node* node = state_.take_node(key)) {
    if (!node->is_table()) fail(key, "expected a [table]");
    std::ostringstream stream;
    stream << toml::json_formatter(*node);
    target = stream.str();
  }
  record_value(key, target);
}

std::string TableReader::format_integer(uint64_t value) { return fmt::to_string(value); }

std::string TableReader::format_number(double value) { return fmt::to_string(value); }

size_t TableReader::find_name(std::string_view text, const std::vector<std::string_view>& names) {
  const auto name = std::ranges::find(names, text);
  if (name == names.end()) throw InputError(fmt::format("expected {}", fmt::join(names, ", ")));
  return name - names.begin();
}

}  // namespace talvik
