#include "service/control/target_proxy.h"

namespace talvik {
namespace {

constexpr Duration kResultTimeout = 2s;
constexpr Duration kCloseCheckInterval = 20ms;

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
  return call_target<ClusterStatus>([](ControlTarget& target, const auto& set_result, Time now) {
    set_result(target.get_cluster_status(now));
  });
}

std::optional<CommandResult> TargetProxy::submit_command(const Command& command) const {
  return call_target<CommandResult>(
      [command](ControlTarget& target, const auto& set_result, Time now) {
        target.submit_command(command, set_result, now);
      });
}

}  // namespace talvik
