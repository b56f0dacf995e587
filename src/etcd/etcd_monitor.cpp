#include "etcd/etcd_monitor.h"

#include <condition_variable>

#include "base/system.h"
#include "etcd/member_assessor.h"
#include "etcd/rpc.h"
#include "etcd/supervisor/status_exchange.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kOverdueTime = 100ms;
constexpr Duration kPollTimeout = 1s;

EtcdHealth assess_results(const std::vector<RpcResult>& results, MemberAssessor& assessor) {
  std::vector<std::optional<etcd::Status>> statuses(results.size());
  std::ranges::transform(results, statuses.begin(), [](const RpcResult& result) {
    return etcd::parse_message<etcd::Status>(result.response);
  });
  return assessor.assess_poll(statuses, get_monotonic_time());
}

}  // namespace

EtcdMonitor::EtcdMonitor(const EtcdSettings& settings,
                         std::function<void(const EtcdHealth&)> on_change)
    : settings_(settings),
      on_change_(std::move(on_change)),
      thread_(std::bind_front(&EtcdMonitor::poll_members, this)) {}

void EtcdMonitor::poll_members(const std::stop_token& stop_token) {
  const auto create_client = [&](EtcdPort port) {
    return RpcClient(list_member_addresses(settings_, port),
                     find_tls_files(settings_, TlsIdentity::kClient),
                     [&stop_token] { return stop_token.stop_requested(); });
  };
  RpcClient client = create_client(EtcdPort::kClient);
  RpcClient supervisor_client = create_client(EtcdPort::kSupervisor);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  MemberAssessor assessor;
  while (!stop_token.stop_requested()) {
    // Dead time is charged as it passes, so its cause cannot wait for kPollTimeout.
    const auto update_limiting_member = [&, start = get_monotonic_time()](const auto& results) {
      if (get_monotonic_time() - start < kOverdueTime) return false;
      EtcdHealth health = health_;
      MemberAssessor preview = assessor;
      health.limiting_member = assess_results(results, preview).limiting_member;
      publish_health(health);
      return false;
    };
    const std::vector<RpcResult> results =
        client.call_all_servers(etcd::kStatusMethod, kPollTimeout, update_limiting_member);
    EtcdHealth health = assess_results(results, assessor);
    if (!health.has_quorum || !health.absent_members.empty()) {
      health.cold_start_refusal = health_.cold_start_refusal;
      publish_health(health);  // A silent supervisor delays the next call.
      health.cold_start_refusal = find_cold_start_refusal(
          fetch_supervisor_statuses(supervisor_client, settings_, kPollInterval));
    }
    publish_health(health);
    stop_condition.wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

void EtcdMonitor::publish_health(const EtcdHealth& health) {
  if (std::exchange(health_, health) != health) on_change_(health);
}

}  // namespace talvik
