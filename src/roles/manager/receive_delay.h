#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace talvik {

/// Measures how late the manager receives its messages. Timeouts exclude that time, so that the
/// manager's own backlog makes no peer silent.
class ReceiveDelay {
 public:
  /// Call it for each message of any peer.
  void handle_message(Time now) { message_time_ = now; }
  Time get_message_time() const { return message_time_; }
  void add_round_trip(Duration time) { round_trips_.push_back(time); }
  /// Call it periodically; this call is `lateness` behind its schedule. Returns the median of the
  /// round trips since the previous call.
  std::optional<Duration> update_delay(Duration lateness, Time now);

  /// A message that was sent longer ago than this has probably been handled.
  Duration get_delay() const { return delay_; }

 private:
  std::vector<Duration> round_trips_;
  Time message_time_;
  Duration delay_{};
};

}  // namespace talvik
