#include "deploy/status_monitor.h"

#include "base/system.h"

namespace talvik {
namespace {

/// What a poll may take beyond its first attempt, which may go to a paused manager.
constexpr Duration kRetryTimeout = 700ms;
constexpr Duration kMinHostInterval = 500ms;
// The manager's budget of time for one answer.
constexpr Duration kSummaryBudget = 10ms;
constexpr Duration kDetailBudget = 20ms;
constexpr Duration kNodeReportBudget = 25us;

}  // namespace

PollPlan create_host_poll_plan(const Config& config, const std::vector<NodeId>& nodes,
                               StatusDetail detail) {
  Duration budget = detail == StatusDetail::kSummary ? kSummaryBudget : kDetailBudget;
  if (detail == StatusDetail::kNodes)
    budget = std::max<Duration>(budget, std::ssize(config.nodes) * kNodeReportBudget);
  // A reload applies [selection] on the active manager's host, so those few hosts do not wait.
  const bool has_manager = std::ranges::count(nodes, Role::kManager, &NodeId::role) > 0;
  const Duration period = has_manager ? 0ns : std::ssize(config.hosts) * budget;
  return {.interval = std::max(kMinHostInterval, period / 2), .detail = detail, .spread = period};
}

StatusMonitor::StatusMonitor(const Config& config, const PollPlan& plan, Observer observer)
    : config_(config),
      client_(config),
      observer_(std::move(observer)),
      plan_(plan),
      snapshot_(std::make_shared<Snapshot>(Snapshot{.failure = "no manager has answered yet"})),
      thread_([this](const std::stop_token& stop) { poll_until_stopped(stop); }) {}

std::shared_ptr<const StatusMonitor::Snapshot> StatusMonitor::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

Time StatusMonitor::set_plan(const PollPlan& plan) {
  const std::scoped_lock lock(mutex_);
  plan_ = plan;
  is_plan_new_ = true;
  plan_changed_.notify_one();
  return get_monotonic_time();
}

void StatusMonitor::poll_until_stopped(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const PollPlan plan = plan_;
    is_plan_new_ = false;
    auto snapshot = std::make_shared<Snapshot>(Snapshot{.request_time = get_monotonic_time()});
    lock.unlock();
    client_.set_retry_interval(plan.spread);
    try {
      snapshot->status = client_.get_status(
          get_status_attempt_timeout(config_, plan.detail) + kRetryTimeout, plan.detail);
      if (!snapshot->status) snapshot->failure = client_.describe_failure();
    } catch (const std::exception& error) {
      snapshot->failure = error.what();
    }
    if (observer_) observer_(*snapshot);
    lock.lock();
    snapshot_ = std::move(snapshot);
    const Duration jitter(draw_system_random() % (plan.spread.count() + 1));
    plan_changed_.wait_for(lock, stop, plan.interval + jitter, [this] { return is_plan_new_; });
  }
}

}  // namespace talvik
