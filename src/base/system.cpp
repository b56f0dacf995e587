#include "base/system.h"

#include <sys/random.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace talvik {

void check_system_call(bool succeeded, std::string_view operation) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), std::string(operation));
}

uint64_t draw_system_random() {
  uint64_t value = 0;
  check_system_call(getrandom(&value, sizeof value, 0) == sizeof value, "getrandom");
  return value;
}

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

}  // namespace talvik
