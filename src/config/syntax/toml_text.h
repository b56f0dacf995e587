#pragma once

#include <toml++/toml.h>

#include <string>

namespace talvik {

/// Returns `document` as TOML. Unlike toml::toml_formatter, it quotes every key that needs quotes.
std::string format_toml(toml::table document);

}  // namespace talvik
