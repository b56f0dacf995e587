#pragma once

#include <functional>
#include <thread>

#include "etcd/etcd_endpoints.h"
#include "wire/etcd_health.h"

namespace talvik {

/// Polls the etcd members from its own thread, for the manager's diagnosis.
class EtcdMonitor {
 public:
  /// Calls `on_change` on the monitor's thread.
  EtcdMonitor(const EtcdSettings& settings, std::function<void(const EtcdHealth&)> on_change);

 private:
  void poll_members(const std::stop_token& stop_token);
  void publish_health(const EtcdHealth& health);

  EtcdSettings settings_;
  std::function<void(const EtcdHealth&)> on_change_;
  EtcdHealth health_;
  std::jthread thread_;
};

}  // namespace talvik
