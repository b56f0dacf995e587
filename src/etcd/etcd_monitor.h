#pragma once

#include <mutex>
#include <thread>

#include "config/config.h"

namespace talvik {

/// Polls the etcd members from its own thread, for the manager's alarms. Thread-safe.
class EtcdMonitor {
 public:
  /// `config` must outlive the monitor.
  explicit EtcdMonitor(const Config& config);

  /// The members that did not answer the last poll as a voter that has a leader.
  std::vector<uint16_t> get_absent_members() const;

 private:
  void poll_members(const std::stop_token& stop_token);

  const Config& config_;
  mutable std::mutex mutex_;
  std::vector<uint16_t> absent_members_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace talvik
