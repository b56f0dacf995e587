#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/types.h"

namespace talvik {

/// Measures how late the manager receives its messages. Timeouts exclude that time, so that the
/// manager's own backlog makes no peer silent.
class ReceiveDelay {
 public:
  explicit ReceiveDelay(Time now) : message_time_(now), update_time_(now) {}

  /// Call it for each message of any peer.
  Time get_message_time() const { return message_time_; }
  void handle_message(Time now);
  void add_round_trip(Duration time) { round_trips_.push_back(time); }
  /// Call it periodically; this call is `lateness` behind its schedule. Returns the median of the
  /// round trips since the previous call.
  std::optional<Duration> update_delay(Duration lateness, Time now);

  /// A message that was sent longer ago than this has probably been handled.
  Duration get_delay() const { return std::max(silence_, backlog_); }

 private:
  void add_silence(Time now);

  std::vector<Duration> round_trips_;
  Time message_time_;
  Time update_time_;
  Duration silence_{};  // The last time without any message, less the time since its end.
  Duration backlog_{};
};

}  // namespace talvik
