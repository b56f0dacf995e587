#include "deploy/handover.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/program.h"
#include "deploy/data_directory.h"
#include "plugin/selection/worker_protocol.h"

namespace talvik {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeId, role, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessHandover::Entry, node, process_id,
                                                buffer_descriptor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessHandover, entries, owner_pipe, watchdog_pipe,
                                                watchdog_id, run_lock)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SupervisorHandover, file, overrides, source_text,
                                                listener_descriptor, processes)

namespace {

using nlohmann::json;

/// The number of the descriptor from which the next program reads the state.
constexpr const char* kHandoverVariable = "TALVIK_SUPERVISOR_HANDOVER";

std::vector<int> list_locks(const Deployment& deployment) {
  std::vector<int> locks;
  if (deployment.lock) locks.push_back(deployment.lock->get_descriptor());
  for (const FileDescriptor& lock :
       deployment.ports ? deployment.ports->get_locks() : deployment.adopted_locks)
    locks.push_back(lock.get());
  return locks;
}

void set_inheritance(std::vector<int> descriptors, const SupervisorHandover& handover,
                     bool is_inherited) {
  const ProcessHandover& processes = handover.processes;
  descriptors.insert(descriptors.end(),
                     {handover.listener_descriptor, processes.owner_pipe[0],
                      processes.owner_pipe[1], processes.watchdog_pipe, processes.run_lock});
  for (const ProcessHandover::Entry& entry : processes.entries)
    descriptors.push_back(entry.buffer_descriptor);
  for (const int descriptor : descriptors)
    fcntl(descriptor, F_SETFD, is_inherited ? 0 : FD_CLOEXEC);
}

json encode_deployment(const Deployment& deployment) {
  json object = {{"nodes", deployment.nodes},
                 {"data_directory", deployment.data_directory.string()},
                 {"addresses", deployment.addresses},
                 {"locks", list_locks(deployment)},
                 {"applies_fragment_faults", deployment.applies_fragment_faults}};
  if (const std::optional<LocalDeployment>& placement = deployment.placement) {
    object["total_buffer_limit"] = placement->total_buffer_limit.value();
    object["total_resident_limit"] = placement->total_resident_limit;
  }
  return object;
}

Deployment decode_deployment(const json& object) {
  const std::filesystem::path directory = object.at("data_directory").get<std::string>();
  Deployment deployment{.config = load_config(get_cluster_file_path(directory)),
                        .nodes = object.at("nodes"),
                        .data_directory = directory,
                        .applies_fragment_faults = object.at("applies_fragment_faults"),
                        .is_service = true,
                        .addresses = object.at("addresses")};
  for (const int lock : object.at("locks")) deployment.adopted_locks.emplace_back(lock);
  if (object.contains("total_buffer_limit")) {
    deployment.placement = {.data_directory = directory,
                            .cluster_name = deployment.config.cluster.name,
                            .base_port = deployment.config.cluster.base_port,
                            .total_buffer_limit = object["total_buffer_limit"].get<uint64_t>(),
                            .total_resident_limit = object.at("total_resident_limit")};
  }
  return deployment;
}

}  // namespace

bool has_upgraded_nodes(const ProcessHandover& processes) {
  std::vector<pid_t> process_ids;
  for (const ProcessHandover::Entry& entry : processes.entries) {
    if (entry.process_id != 0) process_ids.push_back(entry.process_id);
  }
  const auto runs_installed_program = [](pid_t process_id) {
    std::error_code ignored_error;
    return std::filesystem::equivalent(get_installed_program(),
                                       fmt::format("/proc/{}/exe", process_id), ignored_error);
  };
  return !process_ids.empty() && !runs_installed_program(getpid()) &&
         std::ranges::all_of(process_ids, runs_installed_program);
}

void execute_supervisor(const Deployment& deployment, const SupervisorHandover& handover) {
  const FileDescriptor file(memfd_create("talvik-handover", 0));
  check_system_call(static_cast<bool>(file), "memfd_create");
  // Unlike JSON text, MessagePack takes a path that is not UTF-8.
  replace_memory_file(file.get(), json::to_msgpack({{"deployment", encode_deployment(deployment)},
                                                    {"supervisor", handover}}));
  const std::vector<std::string> arguments = read_own_arguments();
  std::vector<std::string> environment = copy_environment();
  environment.push_back(fmt::format("{}={}", kHandoverVariable, file.get()));
  set_inheritance(list_locks(deployment), handover, true);
  execve(arguments.front().c_str(), create_pointer_array(arguments).data(),
         create_pointer_array(environment).data());
  const int error = errno;
  set_inheritance(list_locks(deployment), handover, false);
  throw std::system_error(error, std::generic_category(), "execve " + arguments.front());
}

std::optional<std::pair<Deployment, SupervisorHandover>> take_handover() {
  const char* variable = std::getenv(kHandoverVariable);
  if (variable == nullptr) return std::nullopt;
  const FileDescriptor file(std::stoi(variable));
  unsetenv(kHandoverVariable);
  const json state = json::from_msgpack(read_memory_file(file.get()));
  std::pair result(decode_deployment(state.at("deployment")),
                   state.at("supervisor").get<SupervisorHandover>());
  result.first.adopted_processes = result.second.processes;
  set_inheritance(list_locks(result.first), result.second, false);
  return result;
}

}  // namespace talvik
