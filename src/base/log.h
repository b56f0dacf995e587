// Include this instead of <spdlog/spdlog.h>.
#pragma once

#include <spdlog/spdlog.h>

// Instantiated once, in log.cpp. It would otherwise take a third of each file's compile time.
extern template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                                   fmt::format_args, fmt::detail::locale_ref);
