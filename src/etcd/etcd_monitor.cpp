#include "etcd/etcd_monitor.h"

#include <cmath>
#include <condition_variable>

#include "base/system.h"
#include "etcd/etcd_methods.h"
#include "etcd/etcd_process.h"
#include "etcd/rpc.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kOverdueTime = 100ms;
constexpr Duration kPollTimeout = 1s;

// Every member lacks a leader during an election, so one is absent only if it stays behind for two
// polls. `lagging_members` holds those of the previous poll, and gets those of this one.
EtcdHealth assess_members(const std::vector<RpcResult>& results,
                          std::vector<uint16_t>& lagging_members) {
  EtcdHealth health;
  std::vector<uint16_t> leaderless_members;
  std::optional<uint16_t> leader;
  for (size_t member = 0; member < results.size(); ++member) {
    const auto status = etcd::parse_message<etcd::Status>(results[member].response);
    if (!status || status->is_learner()) {
      health.absent_members.push_back(member);
      continue;
    }
    if (status->leader_id() == 0) leaderless_members.push_back(member);
    if (etcd::is_leader(*status)) leader = member;
    health.quota_fraction = std::max(
        health.quota_fraction,
        std::floor(100 * static_cast<double>(status->used_bytes()) / kEtcdQuotaBytes) / 100);
    for (const std::string& error : status->errors()) {
      health.is_full |= error.find("NOSPACE") != std::string::npos;
    }
  }
  std::vector<uint16_t>& absent = health.absent_members;
  health.has_quorum = 2 * (absent.size() + leaderless_members.size()) < results.size();
  if (!leader) leaderless_members.clear();
  std::ranges::set_intersection(leaderless_members, lagging_members, std::back_inserter(absent));
  lagging_members = std::move(leaderless_members);
  if (absent.size() > 1 && absent.size() == results.size()) absent.clear();
  if (!absent.empty() && !(health.has_quorum && leader)) health.limiting_member = absent.front();
  std::ranges::sort(absent);
  return health;
}

}  // namespace

EtcdMonitor::EtcdMonitor(const EtcdSettings& settings,
                         std::function<void(const EtcdHealth&)> on_change)
    : settings_(settings),
      on_change_(std::move(on_change)),
      thread_(std::bind_front(&EtcdMonitor::poll_members, this)) {}

void EtcdMonitor::poll_members(const std::stop_token& stop_token) {
  RpcClient client(list_member_addresses(settings_, EtcdPort::kClient),
                   find_tls_files(settings_, TlsIdentity::kClient),
                   [&] { return stop_token.stop_requested(); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  std::vector<uint16_t> lagging_members;
  while (!stop_token.stop_requested()) {
    // Dead time is charged as it passes, so its cause cannot wait for kPollTimeout.
    const auto update_limiting_member = [&, start = get_monotonic_time()](const auto& results) {
      if (get_monotonic_time() - start < kOverdueTime) return false;
      EtcdHealth health = health_;
      std::vector<uint16_t> previous_members = lagging_members;
      health.limiting_member = assess_members(results, previous_members).limiting_member;
      publish_health(health);
      return false;
    };
    publish_health(assess_members(
        client.call_all_servers(etcd::kStatusMethod, kPollTimeout, update_limiting_member),
        lagging_members));
    stop_condition.wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

void EtcdMonitor::publish_health(const EtcdHealth& health) {
  if (std::exchange(health_, health) != health) on_change_(health);
}

}  // namespace talvik
