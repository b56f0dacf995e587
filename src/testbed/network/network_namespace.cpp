#include "testbed/network/network_namespace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <optional>

#include "testbed/network/network_tool.h"

namespace talvik {
namespace {

std::optional<NetworkNamespace> launcher_namespace;

void write_kernel_file(const std::string& path, std::string_view text) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  check_system_call(file && write(file.get(), text.data(), text.size()) >= 0, "write " + path);
}

NetworkNamespace open_current_namespace() {
  FileDescriptor descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  check_system_call(static_cast<bool>(descriptor), "open /proc/thread-self/ns/net");
  return NetworkNamespace(std::move(descriptor));
}

/// Returns the calling thread to its present network namespace on destruction.
class NamespaceRestorer {
 public:
  NamespaceRestorer() = default;
  NamespaceRestorer(const NamespaceRestorer&) = delete;
  NamespaceRestorer& operator=(const NamespaceRestorer&) = delete;
  ~NamespaceRestorer() {
    if (setns(original_.get_descriptor(), CLONE_NEWNET) != 0) std::terminate();
  }

 private:
  NetworkNamespace original_ = open_current_namespace();
};

void enter_user_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  check_system_call(unshare(CLONE_NEWUSER) == 0,
                    "a private network needs root or unprivileged user namespaces (CONFIG_USER_NS; "
                    "see the sysctls user.max_user_namespaces and "
                    "kernel.unprivileged_userns_clone): unshare");
  write_kernel_file("/proc/self/setgroups", "deny");
  // Only user 0 keeps its capabilities across exec, which `ip`, `tc` and `nft` need.
  write_kernel_file("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_kernel_file("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

/// Moves the calling thread into a new namespace and returns that.
NetworkNamespace enter_new_namespace() {
  check_system_call(unshare(CLONE_NEWNET) == 0,
                    "a private network needs network namespaces (CONFIG_NET_NS; see the sysctl "
                    "user.max_net_namespaces): unshare");
  write_kernel_file("/proc/sys/net/ipv4/conf/all/route_localnet", "1");
  for (const std::string_view device : {"all", "default"}) {
    write_kernel_file(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", device), "0");
    write_kernel_file(fmt::format("/proc/sys/net/ipv4/conf/{}/send_redirects", device), "0");
  }
  if (std::filesystem::exists("/proc/sys/net/ipv6")) {
    write_kernel_file("/proc/sys/net/ipv6/conf/all/disable_ipv6", "1");
  }
  return open_current_namespace();
}

}  // namespace

void enter_private_network() {
  if (launcher_namespace) return;
  if (unshare(CLONE_NEWNET) != 0 && errno == EPERM) enter_user_namespace();
  launcher_namespace = enter_new_namespace();
  // The launcher checks that a port is free by binding to it, on any node's address.
  launcher_namespace->set_parameter("ipv4/ip_nonlocal_bind", "1");
}

NetworkNamespace NetworkNamespace::create() {
  const NamespaceRestorer restorer;
  return enter_new_namespace();
}

const NetworkNamespace& NetworkNamespace::get_launcher_namespace() {
  if (!launcher_namespace) throw std::logic_error("enter_private_network has not been called");
  return *launcher_namespace;
}

std::string NetworkNamespace::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get());
}

void NetworkNamespace::run_inside(const std::function<void()>& function) const {
  const NamespaceRestorer restorer;
  check_system_call(setns(descriptor_.get(), CLONE_NEWNET) == 0, "setns");
  function();
}

void NetworkNamespace::set_parameter(const std::string& name, std::string_view value) const {
  run_inside([&] { write_kernel_file("/proc/sys/net/" + name, value); });
}

std::string NetworkNamespace::run_ip(const std::string& commands, std::string_view feature) const {
  return run_network_tool(*this, {"iproute2", {"ip", "-batch", "-"}}, commands, feature);
}

std::string NetworkNamespace::run_bridge(const std::string& commands,
                                         std::string_view feature) const {
  return run_network_tool(*this, {"iproute2", {"bridge", "-batch", "-"}}, commands, feature);
}

std::string NetworkNamespace::run_tc(const std::string& commands, std::string_view feature) const {
  return run_network_tool(*this, {"iproute2", {"tc", "-json", "-statistics", "-batch", "-"}},
                          commands, feature);
}

std::string NetworkNamespace::run_nft(const std::string& commands, std::string_view feature) const {
  return run_network_tool(*this, {"nftables", {"nft", "--file", "-"}}, commands, feature);
}

}  // namespace talvik
