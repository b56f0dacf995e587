#pragma once

#include <ctime>

#include "base/system.h"

namespace talvik {

/// Returns the user and system time of all threads of `process_id`, without its children.
inline Duration read_cpu_time(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  check_system_call(
      clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0,
      "read a process's CPU clock");
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace talvik
