#include "deploy/supervisor_channel.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace talvik {
namespace {

using nlohmann::json;

constexpr size_t kMaxMessageSize = 64 << 10;
constexpr int kListenBacklog = 16;
constexpr Duration kRequestTimeout = 5s;
/// A supervisor that waits reports every 3 s, and one of its steps may take 10 s.
constexpr Duration kSilenceMargin = 15s;
/// For a request without a timeout. A supervisor accepts none while its cluster starts.
constexpr Duration kDefaultSilenceTimeout = 120s;

/// Bounds connect and recv.
void set_socket_timeout(const FileDescriptor& socket, Duration timeout) {
  const timeval value{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value);
}

/// Calls bind or connect with the address of the process `supervisor`.
bool use_address(decltype(&connect) function, const FileDescriptor& socket, pid_t supervisor) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "talvik-supervisor-{}", supervisor);
  return function(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

ucred get_peer_credentials(const FileDescriptor& socket) {
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof credentials;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials;
}

void send_message(const FileDescriptor& socket, const json& message) {
  const std::string text = message.dump(-1, ' ', false, json::error_handler_t::replace);
  send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

/// Returns null after the socket's timeout, and another value that is no object if the connection
/// has ended or the message is malformed.
json receive_message(const FileDescriptor& socket) {
  std::string text(kMaxMessageSize, '\0');
  // With a timeout, recv is interrupted even by Ctrl-Z.
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.get(), text.data(), text.size(), 0));
  if (size < 0 && errno == EAGAIN) return nullptr;
  text.resize(std::max<ssize_t>(size, 0));
  return json::parse(text, nullptr, /*allow_exceptions=*/false);
}

}  // namespace

bool SupervisorClient::is_connected() const {
  char byte = 0;
  return recv(socket_.get(), &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;
}

void SupervisorClient::send_reply(const std::string& text, std::optional<int> exit_status) const {
  json reply = {{"text", text}};
  if (exit_status) reply["exit_status"] = *exit_status;
  send_message(socket_, reply);
}

void SupervisorClient::send_heartbeat(Duration silent_time) const {
  if (request_.accepts_heartbeats) send_message(socket_, {{"silent_time_ns", silent_time.count()}});
}

SupervisorListener::SupervisorListener()
    : socket_(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  check_system_call(
      use_address(bind, socket_, getpid()) && listen(socket_.get(), kListenBacklog) == 0,
      "listen on the supervisor's socket");
}

std::optional<SupervisorClient> SupervisorListener::accept_client() const try {
  FileDescriptor client(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!client) return std::nullopt;
  if (const uid_t user = get_peer_credentials(client).uid; user != 0 && user != geteuid())
    return std::nullopt;
  set_socket_timeout(client, kRequestTimeout);
  const json message = receive_message(client);
  SupervisorRequest request{.kind = message.at("command") == "stop" ? SupervisorRequest::kStop
                                                                    : SupervisorRequest::kReload,
                            .force = message.at("force"),
                            .file = message.at("file").get<std::string>(),
                            .overrides = message.at("overrides"),
                            .accepts_heartbeats = message.value("accepts_heartbeats", false)};
  if (message.contains("timeout_ns"))
    request.timeout = Duration(message["timeout_ns"].get<int64_t>());
  return SupervisorClient(std::move(client), std::move(request));
} catch (const json::exception&) {
  return std::nullopt;
}

std::optional<int> submit_request(pid_t supervisor, const SupervisorRequest& request) {
  const FileDescriptor connection(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const Duration silence_timeout =
      std::min<Duration>(request.timeout.value_or(kDefaultSilenceTimeout), 24h) + kSilenceMargin;
  const auto create_silence_error = [&] {
    return std::runtime_error(fmt::format(
        "the supervisor (process {}) has not answered for {} s, and its nodes may still run; it is "
        "paused, blocked on a disk, or still starting them",
        supervisor, to_seconds(silence_timeout)));
  };
  set_socket_timeout(connection, silence_timeout);
  if (!use_address(connect, connection, supervisor)) {
    if (errno == EAGAIN) throw create_silence_error();
    return std::nullopt;
  }
  const ucred peer = get_peer_credentials(connection);
  if (peer.pid != supervisor) return std::nullopt;
  if (geteuid() != 0 && geteuid() != peer.uid) {
    throw InputError(
        fmt::format("the supervisor accepts commands only from uid={} and root", peer.uid));
  }
  json message = {{"command", request.kind == SupervisorRequest::kStop ? "stop" : "reload"},
                  {"force", request.force},
                  {"file", request.file.string()},
                  {"overrides", request.overrides},
                  {"accepts_heartbeats", true}};
  if (request.timeout) message["timeout_ns"] = request.timeout->count();
  send_message(connection, message);
  json reply = receive_message(connection);
  for (; reply.is_object(); reply = receive_message(connection)) {
    if (reply.contains("silent_time_ns")) {
      set_socket_timeout(connection,
                         silence_timeout + Duration(reply["silent_time_ns"].get<int64_t>()));
      continue;
    }
    const int exit_status = reply.value("exit_status", -1);
    fmt::print(exit_status == 0 ? stdout : stderr, "{}{}\n", exit_status > 0 ? "talvik: " : "",
               reply.value("text", ""));
    if (exit_status >= 0) return exit_status;
  }
  if (reply.is_null()) throw create_silence_error();
  throw std::runtime_error(fmt::format(
      "the supervisor (process {}) ended without a result; see logs/launcher.log", supervisor));
}

}  // namespace talvik
