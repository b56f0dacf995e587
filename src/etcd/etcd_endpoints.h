// Where the etcd members listen, and the TLS files with which to reach them.
#pragma once

#include "config/config.h"

namespace talvik {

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
std::optional<TlsFiles> find_tls_files(const Config& config, TlsIdentity identity);

enum class EtcdPort : uint8_t { kClient, kPeer, kSupervisor };

const NodeConfig& get_member_config(const Config& config, size_t index);
uint16_t get_member_port(const NodeConfig& member, EtcdPort port);

/// Returns "host:port" of each member, by index.
std::vector<std::string> list_member_addresses(const Config& config, EtcdPort port);

}  // namespace talvik
