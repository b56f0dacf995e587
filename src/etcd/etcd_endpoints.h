// Where the etcd members listen, and the TLS files with which to reach them.
#pragma once

#include <array>
#include <optional>

#include "config/tables/etcd_config.h"

namespace talvik {

struct Config;

enum class EtcdPort : uint8_t { kClient, kPeer, kSupervisor };

struct EtcdMember {
  std::string host;
  std::array<uint16_t, 3> ports{};  ///< Indexed by EtcdPort.
  std::filesystem::path data_directory;

  uint16_t get_port(EtcdPort port) const { return ports.at(static_cast<size_t>(port)); }
};

/// What the members of the outcome log and their clients need of the cluster file.
struct EtcdSettings : EtcdConfig {
  EtcdSettings(const Config& config);

  std::string cluster_name;
  std::filesystem::path tls_directory;
  std::vector<EtcdMember> members;
};

struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

/// A client may read and write the log. A member may also take part in Raft.
enum class TlsIdentity : uint8_t { kClient, kMember };

/// The common name in the certificate of TlsIdentity::kMember.
inline constexpr const char* kMemberCommonName = "talvik-etcd";

TlsFiles get_tls_files(const std::filesystem::path& directory, TlsIdentity identity);

/// Returns `std::nullopt` if `security.tls_directory` is not set. Throws InputError if a file is
/// unreadable.
std::optional<TlsFiles> find_tls_files(const EtcdSettings& settings, TlsIdentity identity);

/// Returns "host:port" of each member, by index.
std::vector<std::string> list_member_addresses(const EtcdSettings& settings, EtcdPort port);

}  // namespace talvik
