#include "plugin/worker/memory_reporter.h"

#include <unistd.h>

#include <fstream>
#include <utility>

#include "plugin/selection/worker_protocol.h"

namespace talvik {
namespace {

constexpr Duration kMaxInterval = 60s;
constexpr Duration kCheckInterval = 2s;

// Without the event memory: its pages do not count in the result, but make a measurement slow.
uint64_t count_anonymous_pages(pid_t process_id) {
  uint64_t mapped_count = 0;
  uint64_t resident_count = 0;
  uint64_t shared_count = 0;
  std::ifstream("/proc/" + std::to_string(process_id) + "/statm") >> mapped_count >>
      resident_count >> shared_count;
  return resident_count - shared_count;
}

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
  if (next_worker_ == 0) {
    if (now < check_time_) return check_time_;
    check_time_ = now + kCheckInterval;
    uint64_t page_count = count_anonymous_pages(getpid());
    for (const pid_t worker : workers) page_count += count_anonymous_pages(worker);
    const auto [smaller, larger] = std::minmax({page_count, resident_page_count_});
    if (now < due_time_ && larger - smaller < smaller / 16) return check_time_;
    resident_page_count_ = page_count;
  }
  if (next_worker_ < workers.size()) {
    size_ += read_proportional_size(workers[next_worker_++]);
    return now;
  }
  size_ += read_proportional_size(getpid());
  send_worker_message(kSocketDescriptor,
                      {.kind = WorkerMessage::kMemory, .value = std::exchange(size_, 0)});
  next_worker_ = 0;
  interval_ = std::min(4 * interval_, kMaxInterval);
  due_time_ = now + interval_;
  return check_time_;
}

}  // namespace talvik
