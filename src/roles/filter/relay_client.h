#pragma once

#include <set>

#include "base/random.h"
#include "config/config.h"
#include "wire/pull_messages.h"
#include "wire/relay_buffers.h"

namespace talvik {

/// Repeats requests through a standby manager, which is a second path to each readout. All filters
/// together stay below a fixed data rate.
class RelayClient {
 public:
  /// The references must outlive the client.
  RelayClient(const Config& config, Transport& transport, uint64_t seed);

  void handle_connect(uint16_t manager) { managers_.insert(manager); }
  void handle_disconnect(uint16_t manager);
  void set_active_manager(uint16_t manager) { active_manager_ = manager; }
  RelayBuffers& get_buffers() { return buffers_; }

  /// Returns false if no standby is connected, or if the budget lacks `expected_bytes`.
  bool send_request(const RelayRequest& request, size_t expected_bytes, Time now);

 private:
  Transport& transport_;
  Random random_;
  double bytes_per_second_;
  std::set<uint16_t> managers_;
  uint16_t active_manager_ = 0;
  double used_bytes_ = 0;  // Of the burst, at `request_time_`.
  Time request_time_;
  RelayBuffers buffers_;
};

}  // namespace talvik
