#pragma once

#include <netinet/in.h>

#include "config/config.h"
#include "testbed/network/loop_thread.h"

namespace talvik {

/// Sends the [[network.cross_traffic]] of a configuration from the launcher's namespace, as UDP
/// frames of the MTU at a constant rate. The schedule starts at construction.
class CrossTrafficSender {
 public:
  explicit CrossTrafficSender(const Config& config);

 private:
  struct Flow {
    sockaddr_in destination;
    Duration interval;
    Time next_time;
    Time end_time;
  };

  Time send_due_frames(Flow& flow, Time now);

  FileDescriptor socket_;
  Bytes payload_;
  std::vector<Flow> flows_;
  LoopThread thread_;
};

}  // namespace talvik
