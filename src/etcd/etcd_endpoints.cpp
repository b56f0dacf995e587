#include "etcd/etcd_endpoints.h"

#include <fmt/core.h>
#include <unistd.h>

namespace talvik {

TlsFiles get_tls_files(const std::filesystem::path& directory, TlsIdentity identity) {
  const std::string name = identity == TlsIdentity::kMember ? "etcd" : "client";
  return {directory / "ca.crt", directory / (name + ".crt"), directory / (name + ".key")};
}

std::optional<TlsFiles> find_tls_files(const Config& config, TlsIdentity identity) {
  if (config.security.tls_directory.empty()) return std::nullopt;
  TlsFiles files = get_tls_files(config.security.tls_directory, identity);
  for (const auto& path : {files.authority, files.certificate, files.key}) {
    if (access(path.c_str(), R_OK) != 0) {
      throw InputError(fmt::format(
          "security.tls_directory: cannot read {}: {}; `talvik credentials` generates it",
          path.string(), std::generic_category().message(errno)));
    }
  }
  return files;
}

const NodeConfig& get_member_config(const Config& config, size_t index) {
  return config.nodes.at({Role::kEtcd, static_cast<uint16_t>(index)});
}

uint16_t get_member_port(const NodeConfig& member, EtcdPort port) {
  if (port == EtcdPort::kClient) return member.endpoint.port;
  return port == EtcdPort::kPeer ? member.second_port : member.third_port;
}

std::vector<std::string> list_member_addresses(const Config& config, EtcdPort port) {
  std::vector<std::string> addresses;
  for (size_t index = 0; index < config.cluster.etcd_members; ++index) {
    const NodeConfig& member = get_member_config(config, index);
    addresses.push_back(fmt::format("{}:{}", member.endpoint.host, get_member_port(member, port)));
  }
  return addresses;
}

}  // namespace talvik
