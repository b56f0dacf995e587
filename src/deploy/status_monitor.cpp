#include "deploy/status_monitor.h"

#include "base/system.h"

namespace talvik {
namespace {

constexpr Duration kRequestTimeout = 1s;

}  // namespace

StatusMonitor::StatusMonitor(const Config& config, Observer observer)
    : client_(config),
      observer_(std::move(observer)),
      snapshot_(std::make_shared<Snapshot>(Snapshot{.failure = "no manager has answered yet"})),
      thread_([this](const std::stop_token& stop) { poll_until_stopped(stop); }) {}

std::shared_ptr<const StatusMonitor::Snapshot> StatusMonitor::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void StatusMonitor::set_interval(Duration interval) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(interval_, interval) != interval) interval_changed_.notify_one();
}

void StatusMonitor::poll_until_stopped(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    auto snapshot = std::make_shared<Snapshot>(Snapshot{.request_time = get_monotonic_time()});
    try {
      snapshot->status = client_.get_status(kRequestTimeout, StatusDetail::kNodes);
      if (!snapshot->status) snapshot->failure = client_.describe_failure();
    } catch (const std::exception& error) {
      snapshot->failure = error.what();
    }
    if (observer_) observer_(*snapshot);
    std::unique_lock lock(mutex_);
    snapshot_ = std::move(snapshot);
    const Duration interval = interval_;
    interval_changed_.wait_for(lock, stop, interval, [&] { return interval_ != interval; });
  }
}

}  // namespace talvik
