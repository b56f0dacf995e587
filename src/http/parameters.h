#pragma once

#include <fmt/core.h>

#include <charconv>
#include <map>

#include "base/types.h"

namespace talvik {

/// The decoded query of a URL; the same type as httplib::Params.
using QueryParameters = std::multimap<std::string, std::string>;

/// Throws InputError, which names the parameter `name`, unless `text` is a decimal Number.
template <class Number>
Number parse_parameter(const std::string& text, std::string_view name) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) {
    throw InputError(fmt::format("{}='{}' must be an integer from 0 to {}", name, text,
                                 std::numeric_limits<Number>::max()));
  }
  return number;
}

}  // namespace talvik
