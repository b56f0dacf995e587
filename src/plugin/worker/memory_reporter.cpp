#include "plugin/worker/memory_reporter.h"

#include <unistd.h>

#include <fstream>
#include <utility>

#include "plugin/selection/worker_protocol.h"

namespace talvik {
namespace {

constexpr Duration kMaxInterval = 60s;

uint64_t read_proportional_size(pid_t process_id) {
  std::ifstream file("/proc/" + std::to_string(process_id) + "/smaps_rollup");
  uint64_t kibibytes = 0;
  for (std::string word; file >> word;) {
    if (word == "Pss_Anon:") file >> kibibytes;
  }
  return kibibytes << 10;
}

}  // namespace

Time MemoryReporter::measure_next_process(std::span<const pid_t> workers, Time now) {
  if (now < due_time_) return due_time_;
  if (next_worker_ < workers.size()) {
    size_ += read_proportional_size(workers[next_worker_++]);
    return now;
  }
  size_ += read_proportional_size(getpid());
  send_worker_message(kSocketDescriptor,
                      {.kind = WorkerMessage::kMemory, .value = std::exchange(size_, 0)});
  next_worker_ = 0;
  interval_ = std::min(4 * interval_, kMaxInterval);
  return due_time_ = now + interval_;
}

}  // namespace talvik
