#pragma once

#include "base/log.h"
#include "roles/storage/context.h"

namespace talvik::storage {

/// Postpones an expired `deadline` while a payload moves between this node and `peer`, however
/// slowly. Otherwise closes that connection, sets `deadline` to kNever, and returns true.
inline bool close_stalled_transfer(Transport& transport, NodeId peer, std::string_view description,
                                   Time& deadline, Time now) {
  if (now < deadline) return false;
  deadline = transport.get_payload_progress_time(peer, now) + get_transfer_timeout(0);
  if (now < deadline) return false;
  deadline = kNever;
  transport.disconnect_with_warning(peer,
                                    fmt::format("{} has made no progress for {} s", description,
                                                to_seconds(get_transfer_timeout(0))));
  return true;
}

}  // namespace talvik::storage
