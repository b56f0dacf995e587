#pragma once

#include <atomic>
#include <mutex>

#include "etcd/rpc.h"
#include "etcd/supervisor/recovery_policy.h"
#include "wire/restart_responder.h"

namespace talvik {

/// Takes a RestartRequest, and returns a RestartReport.
inline constexpr const char* kRestartMethod = "/talvik.EtcdSupervisor/Restart";

/// Returns the statuses of the supervisors that `client` has channels to, within `timeout`.
ClusterView fetch_supervisor_statuses(RpcClient& client, const EtcdSettings& settings,
                                      Duration timeout);

/// Serves this supervisor's status and fetches those of the others. The only command of the port is
/// kRestartMethod.
class StatusExchange {
 public:
  StatusExchange(const EtcdSettings& settings, size_t index, const std::string& listen_address,
                 RestartResponder& responder, std::function<bool()> is_interrupted);

  bool has_accepted_restart() const { return has_accepted_restart_; }
  void publish_status(SupervisorStatus status);
  /// A supervisor with another cluster name, other member addresses or no disk is unreachable.
  ClusterView fetch_view();
  /// Why the last view lacks a member; empty if it is complete.
  const std::string& get_last_error() const { return last_error_; }

 private:
  std::string encode_status();
  std::string answer_call(std::string_view method, std::string_view body);

  size_t index_;
  Duration timeout_;
  uint64_t fingerprint_;
  std::string last_error_;
  std::mutex mutex_;
  SupervisorStatus status_;      // Guarded by mutex_.
  RestartResponder& responder_;  // Only the thread of `server_` uses it.
  std::atomic<bool> has_accepted_restart_ = false;
  RpcServer server_;
  RpcClient client_;
};

}  // namespace talvik
