#pragma once

#include <mutex>

#include "etcd/rpc.h"
#include "etcd/supervisor/recovery_policy.h"

namespace talvik {

/// Returns the statuses of the supervisors that `client` has channels to, within `timeout`.
ClusterView fetch_supervisor_statuses(RpcClient& client, const EtcdSettings& settings,
                                      Duration timeout);

/// Serves this supervisor's status and fetches those of the others. The port accepts no commands.
class StatusExchange {
 public:
  StatusExchange(const EtcdSettings& settings, size_t index, const std::string& listen_address,
                 std::function<bool()> is_interrupted);

  void publish_status(SupervisorStatus status);
  /// A supervisor with another cluster name, other member addresses or no disk is unreachable.
  ClusterView fetch_view();
  /// Why the last view lacks a member; empty if it is complete.
  const std::string& get_last_error() const { return last_error_; }

 private:
  std::string encode_status();

  size_t index_;
  Duration timeout_;
  uint64_t fingerprint_;
  std::string last_error_;
  std::mutex mutex_;
  SupervisorStatus status_;  // Guarded by mutex_.
  RpcServer server_;
  RpcClient client_;
};

}  // namespace talvik
