#pragma once

#include <functional>
#include <string>

#include "base/system.h"

namespace talvik {

/// An unnamed network namespace, which exists until its last descriptor and process are gone.
/// All methods are thread-safe.
class NetworkNamespace {
 public:
  /// Creates a namespace without IPv6, in which 127.0.0.0/8 is routable.
  static NetworkNamespace create();
  /// Returns the namespace of enter_private_network. Throws if that has not been called.
  static const NetworkNamespace& get_launcher_namespace();

  explicit NetworkNamespace(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int get_descriptor() const { return descriptor_.get(); }
  /// A path that `ip link ... netns` accepts.
  std::string get_path() const;

  /// Calls `function` with the calling thread inside the namespace.
  void run_inside(const std::function<void()>& function) const;
  /// Writes /proc/sys/net/`name`.
  void set_parameter(const std::string& name, std::string_view value) const;

  /// These pass `commands` to the program's standard input and return its output. On failure they
  /// throw std::runtime_error that names `feature`, the kernel feature that the commands use.
  std::string run_ip(const std::string& commands, std::string_view feature) const;
  std::string run_bridge(const std::string& commands, std::string_view feature) const;
  std::string run_tc(const std::string& commands, std::string_view feature) const;
  std::string run_nft(const std::string& commands, std::string_view feature) const;

 private:
  FileDescriptor descriptor_;
};

/// Moves this process into a new network namespace, through a new user namespace if it lacks the
/// privilege. The process must not have started a thread yet. Later calls do nothing.
void enter_private_network();

}  // namespace talvik
