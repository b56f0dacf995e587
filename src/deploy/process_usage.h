#pragma once

#include <sys/types.h>

#include <cstdint>
#include <unordered_map>
#include <vector>

namespace talvik {

/// The host's processes at one moment. It reads all of /proc, because not every kernel lists the
/// children of a process.
class ProcessTree {
 public:
  ProcessTree();

  /// Returns the resident memory that the descendants of a process have now. Those that started
  /// after the constructor are left out.
  uint64_t measure_descendant_bytes(pid_t process_id) const;

  /// Returns the user and system time of a process and its descendants.
  double get_cpu_seconds(pid_t process_id) const;

 private:
  struct Process {
    double cpu_seconds = 0;  // Including those of the children that it has waited for.
    std::vector<pid_t> children;
  };

  /// Returns `process_id` and then its descendants; nothing if it has ended.
  std::vector<pid_t> list_subtree(pid_t process_id) const;

  std::unordered_map<pid_t, Process> processes_;
};

/// Returns the resident anonymous and shared memory of one process, or 0 if it has ended. Program
/// text is excluded, since all nodes share it.
uint64_t measure_resident_bytes(pid_t process_id);

/// Returns the memory that new processes can use: MemAvailable, or a lower cgroup limit.
uint64_t measure_available_bytes();

}  // namespace talvik
