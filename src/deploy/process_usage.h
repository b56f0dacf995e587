#pragma once

#include <sys/types.h>

#include <cstdint>

namespace talvik {

/// Returns the resident anonymous and shared memory of a process, plus the anonymous memory of its
/// children, which map the same shared memory. Program text is excluded, since all nodes share it.
uint64_t measure_resident_bytes(pid_t process_id);

/// Returns the user and system time so far of a process and its children.
double measure_cpu_seconds(pid_t process_id);

/// Returns the memory that new processes can use: MemAvailable, or a lower cgroup limit.
uint64_t measure_available_bytes();

}  // namespace talvik
