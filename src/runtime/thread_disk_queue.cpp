#include "base/log.h"

#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/posix_disk.h"

namespace talvik {
namespace {

class ThreadDiskQueue final : public DiskQueue {
 public:
  ThreadDiskQueue(std::unique_ptr<FileSystem> file_system, EventLoop& loop)
      : file_system_(std::move(file_system)),
        loop_(loop),
        thread_([this](const std::stop_token& stop) { run_jobs(stop); }) {}

  void submit(Job job, Completion completion) override {
    completions_->push_back(std::move(completion));
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(std::move(job));
    }
    job_added_.notify_one();
  }

 private:
  Job wait_for_job(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    job_added_.wait(lock, stop, [this] { return !jobs_.empty(); });
    if (stop.stop_requested()) return nullptr;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  void run_jobs(const std::stop_token& stop) {
    while (Job job = wait_for_job(stop)) {
      std::error_code error;
      try {
        job(*file_system_);
      } catch (const std::system_error& exception) {
        spdlog::warn("disk operation failed: {}", exception.what());
        error = exception.code();
      }
      job = nullptr;  // Its captures are released before the completion runs.
      loop_.post([error, weak_completions = std::weak_ptr(completions_)](Time now) {
        const auto completions = weak_completions.lock();
        if (!completions) return;
        const Completion completion = std::move(completions->front());
        completions->pop_front();
        if (completion) completion(error, now);
      });
    }
  }

  std::unique_ptr<FileSystem> file_system_;
  EventLoop& loop_;
  // The deque is used only on the loop's thread.
  const std::shared_ptr<std::deque<Completion>> completions_ =
      std::make_shared<std::deque<Completion>>();
  std::mutex mutex_;
  std::condition_variable_any job_added_;
  std::deque<Job> jobs_;  // Guarded by mutex_.
  std::jthread thread_;   // Last, so that it is joined first.
};

}  // namespace

std::unique_ptr<DiskQueue> create_disk_queue(const std::filesystem::path& directory,
                                             EventLoop& loop) {
  return std::make_unique<ThreadDiskQueue>(create_file_system(directory), loop);
}

}  // namespace talvik
