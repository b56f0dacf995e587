#include "testbed/faults/preload/shared_state.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

namespace talvik {
namespace {

const ProcessFaultState& map_fault_state() {
  static constinit const ProcessFaultState kNoFaults;
  const char* path = std::getenv(kFaultStateVariable);
  const int file = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return kNoFaults;
  const void* memory = mmap(nullptr, sizeof kNoFaults, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  return memory != MAP_FAILED ? *static_cast<const ProcessFaultState*>(memory) : kNoFaults;
}

}  // namespace

const ProcessFaultState& get_fault_state() {
  static const ProcessFaultState& state = map_fault_state();
  return state;
}

void sleep_nanoseconds(int64_t duration_ns) {
  timespec remaining{duration_ns / kNanosecondsPerSecond, duration_ns % kNanosecondsPerSecond};
  while (clock_nanosleep(CLOCK_MONOTONIC, 0, &remaining, &remaining) == EINTR) {
  }
}

}  // namespace talvik
