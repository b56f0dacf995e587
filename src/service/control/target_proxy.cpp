#include "service/control/target_proxy.h"

#include <thread>

namespace talvik {
namespace {

constexpr Duration kResultTimeout = 2s;
constexpr Duration kCloseCheckInterval = 20ms;
// A status copies the report of every node, which takes 0.7 ms for 1,900 of them. The manager's
// thread gets this many times that cost for its other work before the next one.
constexpr int kStatusIntervalFactor = 100;
constexpr Duration kMaxStatusInterval = 200ms;

}  // namespace

template <class Result, class Call>
std::optional<Result> TargetProxy::call_target(Call call) const {
  // This reference keeps the promise unbroken if the target drops its callback.
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  const Time deadline = get_monotonic_time() + kResultTimeout;
  loop_.post([call, promise, deadline, closed = closed_, &target = target_](Time now) {
    if (*closed || now >= deadline) return;
    call(
        target, [promise](Result result) { promise->set_value(std::move(result)); }, now);
  });
  while (future.wait_for(kCloseCheckInterval) != std::future_status::ready) {
    if (*closed_ || get_monotonic_time() >= deadline) return std::nullopt;
  }
  return future.get();
}

std::optional<ClusterStatus> TargetProxy::get_status() const {
  const Time request_time = get_monotonic_time();
  const std::lock_guard lock(snapshot_mutex_);
  if (snapshot_.time > request_time) return snapshot_.status;
  std::this_thread::sleep_until(
      snapshot_.time +
      std::min(snapshot_.cost * (kStatusIntervalFactor + 1), snapshot_.cost + kMaxStatusInterval));
  std::optional<Snapshot> snapshot =
      call_target<Snapshot>([](ControlTarget& target, const auto& set_result, Time now) {
        set_result({target.get_cluster_status(now), now, get_monotonic_time() - now});
      });
  snapshot_ = std::move(snapshot).value_or(Snapshot{.time = get_monotonic_time()});
  return snapshot_.status;
}

std::optional<CommandResult> TargetProxy::submit_command(const Command& command) const {
  return call_target<CommandResult>(
      [command](ControlTarget& target, const auto& set_result, Time now) {
        target.submit_command(command, set_result, now);
      });
}

}  // namespace talvik
