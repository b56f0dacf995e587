// The [etcd] table.
#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"

namespace talvik {

struct EtcdConfig {
  std::string program = "etcd";
  Duration heartbeat_interval = 10ms;
  Duration election_timeout = 50ms;
  Duration resend_interval =
      10ms;  ///< How often a client with an overdue request seeks the leader.
  Duration request_timeout = 1s;
  /// How long all supervisors see each other, but no quorum, before they form a new generation.
  Duration stall_timeout = 5s;
};

}  // namespace talvik
