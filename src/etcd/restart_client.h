#pragma once

#include <atomic>

#include "etcd/rpc.h"
#include "wire/restart_messages.h"

namespace talvik {

/// Sends a manager's RestartRequest to the etcd supervisors. It never blocks.
class EtcdRestartClient {
 public:
  using ReportHandler = std::function<void(uint16_t member, RestartReport)>;

  /// Calls `on_report` on the client's own thread.
  EtcdRestartClient(const EtcdSettings& settings, ReportHandler on_report);

  /// Drops `request` while a recent one awaits its answer.
  void send_request(uint16_t member, const RestartRequest& request, Time now);

 private:
  struct Call {
    RpcClient::CallHandle handle;
    std::shared_ptr<std::atomic<bool>> has_ended;
    Time deadline;
  };

  ReportHandler on_report_;
  RpcClient client_;
  std::vector<Call> calls_;  // The latest, by member.
};

}  // namespace talvik
