#pragma once

#include <sched.h>

#include <cstddef>

namespace talvik {

/// The number of CPUs that the calling thread may use.
inline size_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails only if the machine has more CPUs than the set holds.
  return sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

}  // namespace talvik
