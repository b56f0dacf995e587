#pragma once

#include "service/control/diagnosis.h"

namespace talvik {

/// Turns the alarms of periodic statuses into the notices that the ledger keeps: one when an alarm
/// begins or changes, and one when it has stayed away for a few seconds.
class AlarmLog {
 public:
  struct OpenAlarm {
    Notice notice;                ///< The latest one about it.
    int64_t absent_since_ns = 0;  ///< Unix time; 0 while it is present.
    TALVIK_FIELDS(notice, absent_since_ns)
  };
  /// What a standby needs to continue the log after a failover.
  struct State {
    std::vector<OpenAlarm> open_alarms;
    std::vector<Notice> pending_notices;  ///< Not known to be committed.
    TALVIK_FIELDS(open_alarms, pending_notices)
  };

  void update_alarms(const std::vector<Finding>& alarms, Duration unix_time);
  /// Drops `notice` if thousands are pending already.
  void add_notice(Notice notice);
  /// Removes the first `count` pending notices.
  void confirm_notices(size_t count);
  /// Takes over the open alarms of the previous active manager, and adds its pending notices.
  void adopt_state(State state);
  const State& get_state() const { return state_; }

 private:
  State state_;
};

}  // namespace talvik
