#pragma once

#include <functional>
#include <future>

#include "wire/restart_messages.h"

namespace talvik {

/// A process's side of `talvik ctl restart`. It never asks for a restart into a program that has
/// failed the check. Not thread-safe.
class RestartResponder {
 public:
  /// Starts to check that the installed program can run this node with `cluster_version`. The
  /// result is the reason why not, or empty.
  using ProgramCheck = std::function<std::future<std::string>(uint16_t cluster_version)>;

  RestartResponder(uint64_t started_id, Build build, ProgramCheck check)
      : report_{.started_id = started_id, .build = std::move(build)}, check_(std::move(check)) {}

  RestartReport answer_request(const RestartRequest& request);
  /// Unless this is 0, the process is to stop and to execute the installed program.
  uint64_t get_accepted_id() const { return is_stopping_ ? 0 : accepted_id_; }
  /// The process is to stop for good, whatever it has been asked or will be.
  void refuse_restarts() { is_stopping_ = true; }

 private:
  RestartReport report_;
  ProgramCheck check_;
  uint64_t checking_id_ = 0;
  std::future<std::string> check_error_;
  uint64_t accepted_id_ = 0;
  bool is_stopping_ = false;
};

}  // namespace talvik
