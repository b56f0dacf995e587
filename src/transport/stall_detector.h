#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Finds out that the peer of a connection acknowledges nothing, as TCP_USER_TIMEOUT does, but
/// leaves the connection open: the acknowledgements may only be queued on a slow link.
class StallDetector {
 public:
  static constexpr Duration kTimeout = 1500ms;
  static constexpr Duration kCheckInterval = 250ms;

  void handle_send(bool expects_answer) {
    needs_check_ = true;
    awaits_answer_ |= expects_answer;
  }
  void handle_frame() { *this = {}; }
  /// False if nothing has been sent since the last frame or the last complete acknowledgement.
  bool needs_check() const { return needs_check_; }
  bool awaits_answer() const { return awaits_answer_; }
  /// Returns true if `socket` has had unacknowledged data, and received nothing, for kTimeout.
  /// Call it every kCheckInterval while needs_check().
  bool check_socket(int socket, Time now);

 private:
  bool needs_check_ = false;
  bool awaits_answer_ = false;
  std::optional<Time> wait_start_time_;  // Since then, each check has found unacknowledged data.
};

}  // namespace talvik
