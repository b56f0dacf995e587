#pragma once

#include <sys/types.h>

#include "base/types.h"

namespace talvik {

/// Tells the filter how much anonymous memory this process and its forked workers use, with each
/// shared page counted once. The kernel walks a process's page tables for that, so each call
/// measures one process, and the interval grows once start-up is over. A change of the resident
/// size, which is cheap to read, ends the interval early.
class MemoryReporter {
 public:
  /// Returns the time of the next call. An element of `workers` may be 0.
  Time measure_next_process(std::span<const pid_t> workers, Time now);

 private:
  size_t next_worker_ = 0;
  uint64_t size_ = 0;
  uint64_t resident_page_count_ = 0;  // At the start of the last measurement.
  Duration interval_ = 1s;
  Time due_time_;
  Time check_time_;
};

}  // namespace talvik
