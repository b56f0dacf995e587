#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "plugin/interface/selection_pool.h"

namespace talvik {

struct SubmittedJob {
  SelectionJob request;
  SelectionPool::Callback callback;
  SelectionPool::JobId id = 0;
  std::vector<EventResult> results;  ///< Not delivered yet.
};

/// Holds results until it is safe to run the callbacks of their jobs.
class ResultQueue {
 public:
  void add_result(const std::shared_ptr<SubmittedJob>& job, EventResult result) {
    if (job->results.empty()) {
      jobs_.push_back(job);
      job->results.swap(spare_results_);
    }
    job->results.push_back(std::move(result));
  }

  bool is_empty() const { return jobs_.empty(); }

  /// Also delivers the results that the callbacks add.
  void deliver_results(Time now) {
    while (!jobs_.empty()) {
      const std::shared_ptr<SubmittedJob> job = std::move(jobs_.front());
      jobs_.pop_front();
      std::vector<EventResult> results = std::exchange(job->results, {});
      job->callback(results, now);
      results.clear();
      spare_results_ = std::move(results);
    }
  }

 private:
  std::deque<std::shared_ptr<SubmittedJob>> jobs_;
  std::vector<EventResult> spare_results_;  // Empty. It keeps its capacity for the next job.
};

}  // namespace talvik
