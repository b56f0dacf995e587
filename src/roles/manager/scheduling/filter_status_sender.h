#pragma once

#include "roles/manager/scheduling/admission_control.h"
#include "roles/manager/scheduling/filter_table.h"
#include "roles/manager/scheduling/win_notifier.h"
#include "wire/manager_messages.h"

namespace talvik {

/// The least mean time between two statuses that tell filters of a change. All have it within
/// 150 ms, which bounds the duration of a failover.
inline Duration get_filter_status_spacing(size_t filter_count) {
  return Duration(150ms) / std::max<int64_t>(static_cast<int64_t>(filter_count), 1500);
}

/// Sends the manager's status to the filters: to each once a second, and after a change to all of
/// them at a limited rate. A burst to a whole farm, with the answers, would delay the manager's
/// writes to the outcome log beyond `manager.failover_timeout`.
class FilterStatusSender {
 public:
  FilterStatusSender(Transport& transport, WinNotifier& wins, FilterTable& filters,
                     const AdmissionControl& admission)
      : transport_(transport), wins_(wins), filters_(filters), admission_(admission) {}

  /// Replaces the status. `has_changed` means that filters depend on the difference; it must be
  /// true in the first call. `filter_count` must not decrease.
  void set_status(ManagerStatus status, bool has_changed, size_t filter_count);
  /// Call it before an assignment. Sends the status if `filter` lacks the latest change, or if that
  /// saves the packet of a periodic one.
  void update_filter(uint16_t filter, Time now);
  /// Returns the time at which the next filter is to be told of a change. The periodic statuses
  /// wait for the next call.
  Time send_due_statuses(Time now);
  /// True until the latest change has been sent to every filter.
  bool has_outdated_filters() const { return outdated_count_ > 0; }

 private:
  Duration get_period() const;
  void send_status(uint16_t filter, Time now);

  Transport& transport_;
  WinNotifier& wins_;
  FilterTable& filters_;
  const AdmissionControl& admission_;
  ManagerStatus status_;
  std::vector<bool> is_outdated_;  // By filter.
  std::vector<Time> send_times_;
  size_t outdated_count_ = 0;
  size_t change_cursor_ = 0;  // A further change does not reset it, so no filter starves.
  Time change_send_time_;
  int64_t periodic_turn_ = 0;
  Time turn_time_;  // Of `periodic_turn_`.
};

}  // namespace talvik
