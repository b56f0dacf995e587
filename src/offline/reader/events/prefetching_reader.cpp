#include "offline/reader/events/prefetching_reader.h"

#include <future>

namespace talvik {
namespace {

constexpr uint64_t kMinTaskBytes = 32 << 10;
constexpr uint64_t kMaxTaskBytes = 4 << 20;
constexpr size_t kMaxTaskCount = 8;

class PrefetchingReader final : public EventReader {
 public:
  explicit PrefetchingReader(ReadPlanner planner) : planner_(std::move(planner)) {}

  std::optional<StoredEvent> read_event() override {
    while (results_.empty()) {
      start_tasks();
      if (tasks_.empty()) return std::nullopt;
      auto task = std::move(tasks_.front());
      tasks_.pop_front();
      results_ = task.get();
    }
    ReadResult result = std::move(results_.front());
    results_.pop_front();
    if (const auto* error = std::get_if<std::runtime_error>(&result)) throw *error;
    return std::get<StoredEvent>(std::move(result));
  }

 private:
  void start_tasks() {
    while (!is_exhausted_ && tasks_.size() < task_limit_) {
      ReadTask task = planner_(task_bytes_);
      is_exhausted_ = !task;
      if (task) tasks_.push_back(std::async(std::launch::async, std::move(task)));
    }
    task_limit_ = std::min(task_limit_ + 1, kMaxTaskCount);
    task_bytes_ = std::min(2 * task_bytes_, kMaxTaskBytes);
  }

  ReadPlanner planner_;
  bool is_exhausted_ = false;
  size_t task_limit_ = 1;
  uint64_t task_bytes_ = kMinTaskBytes;
  std::deque<ReadResult> results_;
  /// Last, so that its destructor waits for the threads before `planner_` is destroyed.
  std::deque<std::future<std::deque<ReadResult>>> tasks_;
};

}  // namespace

std::unique_ptr<EventReader> create_prefetching_reader(ReadPlanner planner) {
  return std::make_unique<PrefetchingReader>(std::move(planner));
}

}  // namespace talvik
