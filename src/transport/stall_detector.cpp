#include "transport/stall_detector.h"

#include "transport/socket_options.h"

namespace talvik {

bool StallDetector::check_socket(int socket, Time now) {
  const std::optional<Duration> silence = read_acknowledgement_silence(socket);
  needs_check_ = silence.has_value();
  wait_start_time_ = silence ? std::optional(wait_start_time_.value_or(now)) : std::nullopt;
  return silence >= kTimeout && now - wait_start_time_.value_or(now) >= kTimeout - kCheckInterval;
}

}  // namespace talvik
