#include "base/assert.h"

#include <unistd.h>

#include <cstdlib>

namespace talvik {
namespace {

void print_message(const std::string& message) {
  alarm(1);  // Ends the process if stderr blocks.
  fmt::print(stderr, "talvik: {}\n", message);
}

auto* assertion_handler = print_message;

}  // namespace

void set_assertion_handler(void (*handler)(const std::string& message)) {
  assertion_handler = handler;
}

void fail_assertion(std::string_view file, int line, const char* condition,
                    const std::string& details) {
  assertion_handler(fmt::format("assertion `{}` failed at {}:{}: {}", condition,
                                file.substr(file.rfind('/') + 1), line, details));
  std::abort();
}

}  // namespace talvik
