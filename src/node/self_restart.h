#pragma once

#include <filesystem>
#include <map>

#include "base/system.h"
#include "wire/restart_responder.h"

namespace talvik {

/// The option with which `talvik node` only checks that it could start. Every release must have it.
inline constexpr const char* kCheckVersionOption = "--check-version";

/// Replaces a node's program in place, so that a restart needs nothing of the supervisor, whichever
/// that is. The new program gets the arguments, environment and descriptors that this one got.
class SelfRestart {
 public:
  /// Construct it before the process opens or redirects a descriptor.
  SelfRestart();

  RestartResponder& get_responder() { return responder_; }
  /// Adds the variable `name` to the environment of the later checks. The responder must not be in
  /// use on another thread.
  void set_check_variable(const std::string& name, std::string value) {
    check_variables_[name] = std::move(value);
  }
  /// Opens or creates `path`, unless the process has inherited it. The descriptor stays open in a
  /// restart, if it is not closed before.
  FileDescriptor open_kept_file(const std::filesystem::path& path);
  /// Call it once the node has stopped. It returns only if no restart was accepted, and throws
  /// std::system_error if the program cannot be executed.
  void execute_if_accepted();

 private:
  std::future<std::string> start_check(uint16_t cluster_version) const;

  std::vector<std::string> arguments_;
  std::vector<std::string> environment_;
  std::map<std::string, std::string> check_variables_;
  std::vector<int> inherited_descriptors_;
  std::map<int, FileDescriptor> output_copies_;  // Of stdout and stderr.
  RestartResponder responder_;
};

}  // namespace talvik
