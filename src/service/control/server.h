#pragma once

#include <memory>

#include "config/config.h"
#include "runtime/event_loop.h"
#include "wire/control.h"

namespace talvik {

/// Serves the HTTP API, the console and the metrics of one manager on its `http_port`, from its
/// own threads. It calls `target` only in tasks that it posts to `loop`. The arguments must outlive
/// it. Destroy it on the thread of `loop`, or after `loop` has stopped.
class ControlServer {
 public:
  /// Throws InputError if the port cannot be bound, or if it is off loopback without a token.
  ControlServer(const Config& config, uint16_t manager, EventLoop& loop, ControlTarget& target);
  ~ControlServer();

  /// Call it after a reload, before the target's status lists an added node.
  void set_members(const Config& members);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace talvik
