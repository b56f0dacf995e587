#pragma once

#include "wire/control.h"

namespace talvik {

/// The latest status that the active manager has from one node.
template <class Status>
struct PeerState {
  Status status;
  std::optional<Time> status_time;
  bool connected = false;  ///< It has reported on its present connection.

  void update(Status new_status, Time now) {
    status = std::move(new_status);
    status_time = now;
    connected = true;
  }

  bool has_reported_within(Duration interval, Time now) const {
    return connected && now - status_time.value_or(Time{}) <= interval;
  }

  NodeReport<Status> get_report(Time now) const {
    return {connected, status_time ? std::optional(now - *status_time) : std::nullopt, status};
  }
};

}  // namespace talvik
