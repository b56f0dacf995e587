// Bounds the nesting of a TOML document. toml++ recurses once for each level, and does not limit
// the levels that dotted keys create.
#pragma once

#include <toml++/toml.h>

namespace talvik {

inline constexpr size_t kMaxTomlDepth = 64;

/// As toml::parse, but it also throws toml::parse_error for nesting that could overflow the stack.
toml::table parse_toml(std::string_view text);

/// True if `node` has more than `max_depth` levels of tables and arrays, itself included.
bool exceeds_toml_depth(const toml::node& node, size_t max_depth = kMaxTomlDepth);

}  // namespace talvik
