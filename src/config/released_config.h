// Converts the configurations that earlier builds have recorded.
#pragma once

#include <string>
#include <string_view>

namespace talvik {

/// Returns `text` without the selectors of aggregators, and without the tables that selected only
/// aggregators. Text that is not TOML is returned unchanged.
std::string remove_aggregators(std::string_view text);

/// Quotes the keys with an apostrophe or a tab, which releases before cluster version 7 recorded
/// without quotes.
std::string quote_released_keys(std::string_view text);

}  // namespace talvik
