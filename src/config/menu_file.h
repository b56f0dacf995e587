// A menu file has only the [selection] table, without the keys that describe a filter's workers.
#pragma once

#include "config/config.h"

namespace talvik {

/// Returns `cluster` with the selection of the menu file `text`. Config::text is then that of the
/// menu, with absolute paths. See parse_config for `name`. Throws InputError on bad input.
Config parse_menu_file(const Config& cluster, std::string_view text, const std::string& name);

}  // namespace talvik
