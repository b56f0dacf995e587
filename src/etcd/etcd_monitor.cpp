#include "etcd/etcd_monitor.h"

#include <condition_variable>

#include "etcd/etcd_methods.h"
#include "etcd/rpc.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollTimeout = 1s;

}  // namespace

EtcdMonitor::EtcdMonitor(const Config& config)
    : config_(config), thread_(std::bind_front(&EtcdMonitor::poll_members, this)) {}

std::vector<uint16_t> EtcdMonitor::get_absent_members() const {
  const std::lock_guard lock(mutex_);
  return absent_members_;
}

void EtcdMonitor::poll_members(const std::stop_token& stop_token) {
  RpcClient client(list_member_addresses(config_, EtcdPort::kClient),
                   find_tls_files(config_, TlsIdentity::kClient),
                   [&] { return stop_token.stop_requested(); });
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    const std::vector<RpcResult> results =
        client.call_all_servers(etcd::kStatusMethod, kPollTimeout);
    std::unique_lock lock(mutex_);
    absent_members_.clear();
    for (size_t member = 0; member < results.size(); ++member) {
      const auto status = etcd::parse_message<etcd::Status>(results[member].response);
      if (!status || status->is_learner() || status->leader_id() == 0) {
        absent_members_.push_back(member);
      }
    }
    stop_condition.wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

}  // namespace talvik
