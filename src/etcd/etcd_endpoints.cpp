#include "etcd/etcd_endpoints.h"

#include <fmt/core.h>
#include <unistd.h>

#include "config/config.h"

namespace talvik {

EtcdSettings::EtcdSettings(const Config& config)
    : EtcdConfig(config.etcd),
      cluster_name(config.cluster.name),
      tls_directory(config.security.tls_directory) {
  for (const auto& [id, node] : config.nodes) {
    if (id.role != Role::kEtcd) continue;
    members.push_back({node.endpoint.host,
                       {node.endpoint.port, node.peer_port, node.supervisor_port},
                       node.data_directory});
  }
}

TlsFiles get_tls_files(const std::filesystem::path& directory, TlsIdentity identity) {
  const std::string name = identity == TlsIdentity::kMember ? "etcd" : "client";
  return {directory / "ca.crt", directory / (name + ".crt"), directory / (name + ".key")};
}

std::optional<TlsFiles> find_tls_files(const EtcdSettings& settings, TlsIdentity identity) {
  if (settings.tls_directory.empty()) return std::nullopt;
  TlsFiles files = get_tls_files(settings.tls_directory, identity);
  for (const auto& path : {files.authority, files.certificate, files.key}) {
    if (access(path.c_str(), R_OK) != 0) {
      throw InputError(fmt::format(
          "security.tls_directory: cannot read {}: {}; `talvik credentials` generates it",
          path.string(), std::generic_category().message(errno)));
    }
  }
  return files;
}

std::vector<std::string> list_member_addresses(const EtcdSettings& settings, EtcdPort port) {
  std::vector<std::string> addresses;
  addresses.reserve(settings.members.size());
  for (const EtcdMember& member : settings.members) {
    addresses.push_back(fmt::format("{}:{}", member.host, member.get_port(port)));
  }
  return addresses;
}

}  // namespace talvik
