#include "base/buffer_flag.h"

#include <unistd.h>

#include "base/system.h"

namespace talvik {

bool read_buffer_flag(int descriptor) {
  uint8_t flag = 0;
  return pread(descriptor, &flag, 1, lseek(descriptor, 0, SEEK_END) - 1) == 1 && flag != 0;
}

void write_buffer_flag(int descriptor, bool is_needed) {
  const uint8_t flag = is_needed ? 1 : 0;
  check_system_call(pwrite(descriptor, &flag, 1, lseek(descriptor, 0, SEEK_END) - 1) == 1,
                    "pwrite to the fragment buffer");
}

}  // namespace talvik
