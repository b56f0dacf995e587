#include "config/syntax/toml_depth.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

namespace talvik {
namespace {

/// The scan also counts the brackets of a header and a decimal point, so it needs a margin.
constexpr size_t kMaxScannedDepth = 2 * kMaxTomlDepth;

/// Returns the offset of the last character of the string that begins at `offset`.
size_t find_string_end(std::string_view text, size_t offset) {
  const char quote = text[offset];
  const std::string triple_quote(3, quote);
  const bool is_multiline = text.substr(offset).starts_with(triple_quote);
  for (offset += is_multiline ? 3 : 1; offset < text.size(); ++offset) {
    if (quote == '"' && text[offset] == '\\') {
      ++offset;
    } else if (!is_multiline && text[offset] == quote) {
      return offset;
    } else if (is_multiline && text.substr(offset).starts_with(triple_quote)) {
      return std::min(text.find_first_not_of(quote, offset), text.size()) - 1;
    }
  }
  return text.size();
}

/// Returns the offset at which the dots and open brackets of a key or value exceed the limit.
std::optional<size_t> find_excessive_depth(std::string_view text) {
  std::vector<size_t> bracket_depths = {0};
  size_t depth = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"' || character == '\'') offset = find_string_end(text, offset);
    if (character == '#') offset = std::min(text.find('\n', offset), text.size()) - 1;
    if (character == '.') ++depth;
    if (character == '[' || character == '{') bracket_depths.push_back(++depth);
    if ((character == ']' || character == '}') && bracket_depths.size() > 1)
      bracket_depths.pop_back();
    if (character == ',' || character == '\n') depth = bracket_depths.back();
    if (depth > kMaxScannedDepth) return offset;
  }
  return std::nullopt;
}

}  // namespace

toml::table parse_toml(std::string_view text) {
  const std::optional<size_t> offset = find_excessive_depth(text);
  if (!offset) return toml::parse(text);
  const auto line = 1 + std::ranges::count(text.substr(0, *offset), '\n');
  throw toml::parse_error(
      fmt::format("a key or value is nested more than {} levels deep", kMaxTomlDepth).c_str(),
      toml::source_position{static_cast<toml::source_index>(line), 1});
}

bool exceeds_toml_depth(const toml::node& node, size_t max_depth) {
  if (node.is_value()) return false;
  if (max_depth == 0) return true;
  if (const toml::array* array = node.as_array()) {
    return std::any_of(array->begin(), array->end(), [&](const toml::node& element) {
      return exceeds_toml_depth(element, max_depth - 1);
    });
  }
  const toml::table& table = *node.as_table();
  return std::any_of(table.begin(), table.end(), [&](const auto& entry) {
    return exceeds_toml_depth(entry.second, max_depth - 1);
  });
}

}  // namespace talvik
