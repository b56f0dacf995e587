#include "etcd/supervisor/etcd_process.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/paths.h"
#include "base/program.h"
#include "base/system.h"
#include "etcd/credentials.h"
#include "transport/local_address.h"
#include "transport/sockets.h"

namespace talvik {
namespace {

/// Each timeout level multiplies the election timeout by 2 to this power.
constexpr int kElectionBackoffShift = 2;
/// A value takes at most about this multiple of its size in etcd's database.
constexpr uint64_t kDatabaseSizeFactor = 2;
constexpr int kExecFailureStatus = 127;

/// docs/internals/outcome-log.md gives the reason for each.
constexpr std::array kFixedFlags{
    "--pre-vote=true",
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5s",
    "--snapshot-count=5000",
    "--max-snapshots=2",
    "--max-wals=2",
    "--max-request-bytes=10485760",
    "--grpc-keepalive-min-time=100ms",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=error",
};

/// etcd binds only to literal addresses.
std::string resolve_host(const std::string& host) {
  const sockaddr_in address = resolve_endpoint({host, 0});
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size());
  return text.data();
}

/// Returns the user name in `peer_url`, which also serves as etcd's member name.
std::string_view get_member_name(std::string_view peer_url) {
  const std::string_view authority = peer_url.substr(peer_url.rfind('/') + 1);
  return authority.substr(0, authority.find('@'));
}

void add_tls_flags(const TlsFiles& tls, std::vector<std::string>& arguments) {
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth=true");
    arguments.push_back(prefix + "trusted-ca-file=" + tls.authority.string());
    arguments.push_back(prefix + "cert-file=" + tls.certificate.string());
    arguments.push_back(prefix + "key-file=" + tls.key.string());
  }
  // The common name identifies a peer; its source address may be that of another interface.
  arguments.push_back(fmt::format("--peer-cert-allowed-cn={}", kMemberCommonName));
  arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
}

/// ETCD_* variables would conflict with the flags, and *_proxy ones would reroute Raft messages.
std::vector<std::string> build_environment() {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (name.starts_with("ETCD_") || name.ends_with("_proxy") || name.ends_with("_PROXY")) continue;
    variables.emplace_back(*entry);
  }
  if (std::getenv("GOMAXPROCS") == nullptr) variables.emplace_back("GOMAXPROCS=2");
  return variables;
}

}  // namespace

EtcdProgram find_etcd_program(const std::string& program) {
  const std::optional<std::string> path = find_executable(program);
  if (!path) {
    throw InputError(fmt::format(
        "etcd.program=\"{}\" is not an executable file; install the package etcd-server", program));
  }
  return {*path,
          parse_etcd_version(*path, run_program({*path, "--version"}, build_environment()).output)};
}

EtcdCommand::EtcdCommand(const EtcdSettings& settings, size_t index)
    : settings_(settings),
      member_(settings.members.at(index)),
      program_(find_etcd_program(settings.program)),
      tls_(find_tls_files(settings, TlsIdentity::kMember)),
      scheme_(tls_ ? "https" : "http"),
      listen_host_(resolve_host(member_.host)) {
  if (tls_) check_certificate(tls_->certificate, member_.host);
  if (!tls_ && !listen_host_.starts_with("127.")) {
    throw InputError(fmt::format(
        "etcd:{} listens on {}, which is not a loopback address, so security.tls_directory is "
        "required; `talvik credentials` generates it",
        index, listen_host_));
  }
}

void EtcdCommand::check_ports() const {
  for (const EtcdPort port : {EtcdPort::kClient, EtcdPort::kPeer}) {
    if (const auto cause = find_bind_error({listen_host_, member_.get_port(port)})) {
      throw InputError(fmt::format("cannot listen on {}: {}", get_listen_address(port), *cause));
    }
  }
}

bool EtcdCommand::can_reach_majority() const {
  const auto is_reachable = [this](const EtcdMember& member) {
    try {
      const FileDescriptor socket =
          start_connection(resolve_endpoint({listen_host_, 0}),
                           resolve_endpoint({member.host, member.get_port(EtcdPort::kPeer)}), {});
      pollfd request{.fd = socket.get(), .events = POLLOUT};
      return socket && poll(&request, 1, static_cast<int>(settings_.request_timeout / 1ms)) > 0 &&
             is_connected(socket.get());
    } catch (const std::runtime_error&) {
      return false;  // The name does not resolve.
    }
  };
  return 2 * std::ranges::count_if(settings_.members, is_reachable) > std::ssize(settings_.members);
}

std::string EtcdCommand::get_listen_address(EtcdPort port) const {
  return fmt::format("{}:{}", listen_host_, member_.get_port(port));
}

std::string EtcdCommand::format_peer_url(size_t member, uint64_t incarnation) const {
  return fmt::format("{}://etcd-{}-{:016x}@{}", scheme_, member, incarnation,
                     list_member_addresses(settings_, EtcdPort::kPeer).at(member));
}

std::string EtcdCommand::disable_peer_url(std::string_view peer_url) {
  return fmt::format("{}@127.0.0.1:0", peer_url.substr(0, peer_url.find('@')));
}

bool EtcdCommand::is_peer_url_of(std::string_view peer_url, size_t member) {
  return get_member_name(peer_url).starts_with(fmt::format("etcd-{}-", member));
}

std::vector<std::string> EtcdCommand::build_arguments(const EtcdLaunch& launch) const {
  std::vector<std::string> members;
  members.reserve(launch.peer_urls.size());
  for (const std::string& url : launch.peer_urls) {
    members.push_back(fmt::format("{}={}", get_member_name(url), url));
  }
  std::vector<std::string> arguments{
      program_.path,
      fmt::format("--name={}", get_member_name(launch.own_peer_url)),
      "--data-dir=" + launch.data_directory.string(),
      fmt::format("--listen-client-urls={}://{}", scheme_, get_listen_address(EtcdPort::kClient)),
      fmt::format("--listen-peer-urls={}://{}", scheme_, get_listen_address(EtcdPort::kPeer)),
      fmt::format("--advertise-client-urls={}://{}:{}", scheme_, member_.host,
                  member_.get_port(EtcdPort::kClient)),
      "--initial-advertise-peer-urls=" + launch.own_peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", launch.joins_existing_cluster ? "existing" : "new"),
      fmt::format("--quota-backend-bytes={}",
                  kEtcdQuotaBytes + kDatabaseSizeFactor * launch.seed_size_bytes),
      fmt::format("--heartbeat-interval={}", settings_.heartbeat_interval / 1ms),
      fmt::format("--election-timeout={}", (settings_.election_timeout / 1ms)
                                               << (kElectionBackoffShift * launch.timeout_level)),
  };
  arguments.insert(arguments.end(), kFixedFlags.begin(), kFixedFlags.end());
  // From 3.5 on this is the default, and the flag has another name.
  if (program_.version < EtcdVersion{3, 5, 0})
    arguments.emplace_back("--experimental-backend-bbolt-freelist-type=map");
  if (tls_) add_tls_flags(*tls_, arguments);
  return arguments;
}

EtcdProcess::EtcdProcess(const std::vector<std::string>& arguments, int inherited_descriptor) {
  const std::vector<std::string> variables = build_environment();
  const std::vector<char*> environment = create_pointer_array(variables);
  const std::vector<char*> pointers = create_pointer_array(arguments);
  const pid_t parent_id = getpid();
  process_id_ = fork();
  check_system_call(process_id_ >= 0, "fork");
  if (process_id_ > 0) return;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id &&
      fcntl(inherited_descriptor, F_SETFD, 0) == 0) {
    execve(pointers.front(), pointers.data(), environment.data());
  }
  _exit(kExecFailureStatus);
}

EtcdProcess::~EtcdProcess() {
  kill(process_id_, SIGKILL);
  while (waitpid(process_id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool EtcdProcess::has_exited() const {
  siginfo_t information{};
  waitid(P_PID, process_id_, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid != 0;
}

}  // namespace talvik
