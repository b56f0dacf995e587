#include "deploy/resources.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/system.h"
#include "config/load.h"
#include "config/preferred_filters.h"
#include "deploy/plugin_check.h"
#include "deploy/process_usage.h"
#include "etcd/credentials.h"
#include "etcd/supervisor/etcd_process.h"
#include "http/tls.h"
#include "plugin/selection/menu_setup.h"
#include "transport/socket_options.h"
#include "wire/pool_messages.h"

namespace talvik {
namespace {

constexpr double kBufferMemoryShare = 0.4;
constexpr double kResidentMemoryShare = 0.1;
constexpr uint64_t kSpareFileCount = 64;
/// Kernel and process memory for one end of an idle connection.
constexpr uint64_t kSocketBytes = 8'000;
/// The memory of a process without event data, indexed by Role.
constexpr std::array<uint64_t, kRoleCount> kProcessBytes = {8'000'000, 5'000'000,  30'000'000,
                                                            8'000'000, 64'000'000, 128'000'000};
/// The threads and child processes of a node, indexed by Role.
constexpr std::array<uint64_t, kRoleCount> kTaskCounts = {8, 1, 16, 2, 16, 32};
/// The stack, plug-in instance and kernel memory of one selection thread.
constexpr uint64_t kSlotBytes = 100'000;

uint64_t read_kernel_setting(const char* path) {
  uint64_t value = UINT64_MAX;
  std::ifstream file(path);
  if (file) file >> value;
  return value;
}

uint64_t count_free_process_ids() {
  const uint64_t limit = read_kernel_setting("/proc/sys/kernel/pid_max");
  uint64_t used_count = 0;
  std::ifstream load("/proc/loadavg");  // Its fourth field is "runnable/all" threads.
  load.ignore(std::numeric_limits<std::streamsize>::max(), '/') >> used_count;
  return limit - std::min(limit, used_count);
}

uint64_t count_sockets(const Config& config, NodeId node) {
  // A filter has a listener, and a connection to each other filter of its pool.
  uint64_t count =
      node.role == Role::kFilter ? std::min<uint64_t>(config.cluster.filters, kMaxPoolSize) : 0;
  for (size_t index = 0; index < kRoleCount; ++index) {
    const NodeId peer{static_cast<Role>(index), UINT16_MAX};
    if (should_dial(node, peer) || should_dial(peer, node))
      count += get_node_count(config.cluster, peer.role);
  }
  return count;
}

double to_gigabytes(uint64_t bytes) { return static_cast<double>(bytes) / 1e9; }

void check_memory(const Config& config, const std::vector<NodeId>& nodes, uint64_t limit_bytes) {
  const uint64_t buffer_bytes = sum_buffer_sizes(config, nodes);
  uint64_t filter_bytes = 0;
  uint64_t process_bytes = 0;
  for (const NodeId node : nodes) {
    if (node.role == Role::kFilter) {
      filter_bytes +=
          get_resident_memory(config, node.index) + config.nodes.at(node).slots * kSlotBytes;
    }
    process_bytes +=
        kProcessBytes[static_cast<size_t>(node.role)] + count_sockets(config, node) * kSocketBytes;
  }
  const uint64_t total_bytes = buffer_bytes + filter_bytes + process_bytes;
  if (total_bytes <= limit_bytes) return;
  throw InputError(fmt::format(
      "the cluster needs about {:.1f} GB of memory ({:.1f} GB of readout buffers, {:.1f} GB of "
      "filter memory, {:.1f} GB for {} processes and their connections), but {:.1f} GB is "
      "available",
      to_gigabytes(total_bytes), to_gigabytes(buffer_bytes), to_gigabytes(filter_bytes),
      to_gigabytes(process_bytes), nodes.size(), to_gigabytes(limit_bytes)));
}

}  // namespace

HostLimits acquire_host_limits() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  rlimit tasks{};
  getrlimit(RLIMIT_NPROC, &tasks);
  return {.memory_bytes = measure_available_bytes(),
          .files_per_process = files.rlim_cur,
          .file_count = read_kernel_setting("/proc/sys/fs/file-max"),
          .task_count = std::min<uint64_t>(geteuid() == 0 ? UINT64_MAX : tasks.rlim_cur,
                                           count_free_process_ids())};
}

uint64_t get_total_buffer_limit(const HostLimits& limits) {
  return static_cast<uint64_t>(static_cast<double>(limits.memory_bytes) * kBufferMemoryShare);
}

uint64_t get_total_resident_limit(const HostLimits& limits) {
  return static_cast<uint64_t>(static_cast<double>(limits.memory_bytes) * kResidentMemoryShare);
}

uint64_t sum_buffer_sizes(const Config& config, const std::vector<NodeId>& nodes) {
  uint64_t total_bytes = 0;
  for (const NodeId node : nodes) total_bytes += config.nodes.at(node).buffer_size;
  return total_bytes;
}

void check_resources(const Config& config, const std::vector<NodeId>& nodes,
                     const HostLimits& limits) {
  uint64_t file_count = 0;
  uint64_t task_count = 0;
  for (const NodeId node : nodes) {
    const uint64_t node_file_count = count_sockets(config, node) + kSpareFileCount;
    if (node_file_count > limits.files_per_process) {
      throw InputError(fmt::format("{} needs {} open files, but the limit (ulimit -Hn) is {}",
                                   format_node_id(node), node_file_count,
                                   limits.files_per_process));
    }
    file_count += node_file_count;
    task_count += kTaskCounts[static_cast<size_t>(node.role)];
    task_count += config.nodes.at(node).slots;
  }
  check_memory(config, nodes, limits.memory_bytes);
  if (file_count > limits.file_count) {
    throw InputError(fmt::format("the cluster needs {} open files, but fs.file-max is {}",
                                 file_count, limits.file_count));
  }
  if (task_count > limits.task_count) {
    throw InputError(fmt::format(
        "the cluster needs about {} processes and threads with selection.slots={}, but ulimit -u "
        "and kernel.pid_max leave {}",
        task_count, config.selection.slots, limits.task_count));
  }
}

void check_network_requirements(const Config& config, const std::vector<NodeId>& nodes) {
  if (nodes.empty()) return;
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  check_system_call(static_cast<bool>(probe), "socket");
  set_common_options(probe.get(), config.tcp);
  for (const NodeId node : nodes) {
    const NodeConfig& settings = config.nodes.at(node);
    if (settings.http_port != 0) create_server_context(config.security.tls_directory);
    if (node.role == Role::kManager) find_tls_files(config, TlsIdentity::kClient);
    if (node.role != Role::kEtcd) {
      check_secret(config);
    } else if (const auto files = find_tls_files(config, TlsIdentity::kMember)) {
      check_certificate(files->certificate, settings.endpoint.host);
    }
  }
}

void check_node_requirements(const Config& config, const std::vector<NodeId>& nodes) {
  check_network_requirements(config, nodes);
  const auto has_role = [&](Role role) {
    return std::ranges::count(nodes, role, &NodeId::role) > 0;
  };
  check_node_plugins(config, nodes);
  if (has_role(Role::kManager)) load_menu_request(config);
  if (has_role(Role::kFilter)) check_selection_library(config);
  if (has_role(Role::kEtcd)) find_etcd_program(config.etcd.program);
}

}  // namespace talvik
