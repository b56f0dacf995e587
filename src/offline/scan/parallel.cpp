#include "offline/scan/parallel.h"

#include <sched.h>

#include "base/system.h"

namespace talvik {

size_t count_usable_cpus() {
  cpu_set_t cpus;
  check_system_call(sched_getaffinity(0, sizeof cpus, &cpus) == 0, "sched_getaffinity");
  return CPU_COUNT(&cpus);
}

}  // namespace talvik
