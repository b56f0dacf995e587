#pragma once

#include <toml++/toml.h>

namespace talvik {

/// Applies "TABLE.KEY=VALUE" to `document`, or throws InputError. A VALUE that is not TOML is a
/// string, and a number in the path indexes an array of tables. New nodes have no source line.
void apply_override(toml::table& document, std::string_view assignment);

}  // namespace talvik
