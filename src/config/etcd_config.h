// The [etcd] table.
#pragma once

#include <filesystem>
#include <string>

#include "common/types.h"

namespace talvik {

struct EtcdConfig {
  std::string program = "etcd";
  Duration heartbeat_interval = 10ms;
  Duration election_timeout = 50ms;
  Duration resend_interval = 15ms;
  Duration request_timeout = 1s;
};

}  // namespace talvik
