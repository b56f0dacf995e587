#pragma once

#include <fmt/core.h>

/// Stops the process with a message unless `condition` holds, in every build type. The further
/// arguments are a format string and its values. Use it for invariants of this process only: bad
/// input from a peer, a file or a user is an error.
#define TALVIK_ASSERT(condition, ...)                \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::talvik::fail_assertion(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))

namespace talvik {

/// Replaces the default handler, which writes `message` to stderr. The process aborts if `handler`
/// returns; the simulator's throws.
void set_assertion_handler(void (*handler)(const std::string& message));

[[noreturn, gnu::cold]] void fail_assertion(std::string_view file, int line, const char* condition,
                                            const std::string& details);

}  // namespace talvik
