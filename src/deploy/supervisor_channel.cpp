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
constexpr timeval kRequestTimeout{.tv_sec = 5};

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

/// Returns a value that is no object if the connection has ended or the message is malformed.
json receive_message(const FileDescriptor& socket) {
  std::string text(kMaxMessageSize, '\0');
  text.resize(std::max<ssize_t>(recv(socket.get(), text.data(), text.size(), 0), 0));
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
  setsockopt(client.get(), SOL_SOCKET, SO_RCVTIMEO, &kRequestTimeout, sizeof kRequestTimeout);
  const json message = receive_message(client);
  SupervisorRequest request{.kind = message.at("command") == "stop" ? SupervisorRequest::kStop
                                                                    : SupervisorRequest::kReload,
                            .force = message.at("force"),
                            .file = message.at("file").get<std::string>(),
                            .overrides = message.at("overrides")};
  if (message.contains("timeout_ns"))
    request.timeout = Duration(message["timeout_ns"].get<int64_t>());
  return SupervisorClient(std::move(client), std::move(request));
} catch (const json::exception&) {
  return std::nullopt;
}

std::optional<int> submit_request(pid_t supervisor, const SupervisorRequest& request) {
  const FileDescriptor connection(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (!use_address(connect, connection, supervisor)) return std::nullopt;
  const ucred peer = get_peer_credentials(connection);
  if (peer.pid != supervisor) return std::nullopt;
  if (geteuid() != 0 && geteuid() != peer.uid) {
    throw InputError(
        fmt::format("the supervisor accepts commands only from uid={} and root", peer.uid));
  }
  json message = {{"command", request.kind == SupervisorRequest::kStop ? "stop" : "reload"},
                  {"force", request.force},
                  {"file", request.file.string()},
                  {"overrides", request.overrides}};
  if (request.timeout) message["timeout_ns"] = request.timeout->count();
  send_message(connection, message);
  for (json reply = receive_message(connection); reply.is_object();
       reply = receive_message(connection)) {
    const int exit_status = reply.value("exit_status", -1);
    fmt::print(exit_status == 0 ? stdout : stderr, "{}{}\n", exit_status > 0 ? "talvik: " : "",
               reply.value("text", ""));
    if (exit_status >= 0) return exit_status;
  }
  throw std::runtime_error(fmt::format(
      "the supervisor (process {}) ended without a result; see logs/launcher.log", supervisor));
}

}  // namespace talvik
