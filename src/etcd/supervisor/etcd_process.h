#pragma once

#include <sys/types.h>

#include "etcd/etcd_endpoints.h"
#include "etcd/supervisor/etcd_version.h"

namespace talvik {

/// etcd refuses writes once its database has grown by this much since the cold start.
inline constexpr uint64_t kEtcdQuotaBytes = uint64_t{8} << 30;

struct EtcdProgram {
  std::string path;
  EtcdVersion version;
};

/// Throws InputError if `program` is missing or of an unsupported version.
EtcdProgram find_etcd_program(const std::string& program);

/// What differs between two starts of one member.
struct EtcdLaunch {
  std::filesystem::path data_directory;
  std::vector<std::string> peer_urls;  ///< Of all current members, this one included.
  std::string own_peer_url;
  bool joins_existing_cluster = false;
  uint8_t timeout_level = 0;
  uint64_t seed_size_bytes = 0;  ///< See GenerationPlan.
};

/// Builds the command line of etcd member `index`.
class EtcdCommand {
 public:
  /// Throws InputError if `etcd.program` is missing, if the host does not resolve, or if it is not
  /// a loopback address and there are no certificates.
  EtcdCommand(const EtcdSettings& settings, size_t index);

  /// Throws InputError if the client port or the peer port cannot be bound.
  void check_ports() const;
  /// True if the peer ports of most members accept a connection from this member's host.
  bool can_reach_majority() const;
  /// Returns "IPv4 address:port".
  std::string get_listen_address(EtcdPort port) const;
  /// Returns a peer URL of `member` whose user name is unique to `incarnation`. etcd derives a
  /// member's id from this URL, and a joining etcd looks its id up by it. With equal URLs, a stale
  /// member list would give an empty disk the id, and the vote, of its predecessor.
  std::string format_peer_url(size_t member, uint64_t incarnation) const;
  /// Returns `peer_url` with an address on which nothing can listen.
  static std::string disable_peer_url(std::string_view peer_url);
  /// True if `peer_url` is a result of format_peer_url for `member`.
  static bool is_peer_url_of(std::string_view peer_url, size_t member);
  std::vector<std::string> build_arguments(const EtcdLaunch& launch) const;

 private:
  EtcdSettings settings_;
  EtcdMember member_;
  EtcdProgram program_;
  std::optional<TlsFiles> tls_;
  std::string scheme_;
  std::string listen_host_;
};

/// A child process that is killed on destruction, and when the creating thread ends.
class EtcdProcess {
 public:
  EtcdProcess(const std::vector<std::string>& arguments, int inherited_descriptor);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  bool has_exited() const;

 private:
  pid_t process_id_ = -1;
};

}  // namespace talvik
