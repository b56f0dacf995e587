#pragma once

#include <string>

#include "base/log.h"
#include "base/types.h"

namespace talvik {

/// Keeps the latest reason for which a value of the trigger plug-in was discarded or corrected, for
/// long enough that the shift sees its alarm.
class ReadingErrors {
 public:
  /// Ignores an empty `message`.
  void add_error(std::string message, Time now) {
    if (message.empty()) return;
    if (now >= next_log_time_) {
      spdlog::warn("invalid reading of the trigger: {}", message);
      next_log_time_ = now + kLogInterval;
    }
    message_ = std::move(message);
    expiry_time_ = now + kAlarmTime;
  }

  std::string get_error(Time now) const { return now < expiry_time_ ? message_ : ""; }

 private:
  static constexpr Duration kAlarmTime = 30s;
  static constexpr Duration kLogInterval = 1s;

  std::string message_;
  Time expiry_time_;
  Time next_log_time_;
};

}  // namespace talvik
