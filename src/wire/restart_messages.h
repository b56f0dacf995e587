// The messages of `talvik ctl restart`. An etcd supervisor gets them through its RPC port.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// Active manager to any node, repeatedly. A RestartReport answers each.
struct RestartRequest {
  static constexpr MessageType kType = MessageType::kRestartRequest;
  enum Action : uint8_t {
    kQuery,
    kCheck,    ///< Finds out, once for `id`, whether the installed program can take over.
    kRestart,  ///< Likewise, and then restarts, unless the process was started for `id`.
  };
  uint64_t id = 0;  ///< NodeRestart::id.
  Action action = kQuery;
  uint16_t cluster_version = 0;  ///< The installed program must support it.
  TALVIK_FIELDS(id, action, cluster_version)
};

struct RestartReport {
  static constexpr MessageType kType = MessageType::kRestartReport;
  uint64_t started_id = 0;  ///< The restart that has started this process, or 0.
  uint64_t checked_id = 0;  ///< The restart of the latest check, once that has finished.
  std::string check_error;  ///< Empty if the check has passed.
  bool is_ready = true;     ///< A manager could take over; an etcd member votes.
  Build build;
  TALVIK_FIELDS(started_id, checked_id, check_error, is_ready, build)
};

}  // namespace talvik
