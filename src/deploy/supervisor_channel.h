// The connection between `talvik down` or `talvik reload` and the supervisor of a host: a socket in
// the abstract namespace that carries one JSON object per message. JSON lets the commands of one
// release stop the supervisor of another.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/system.h"

namespace talvik {

struct SupervisorRequest {
  enum Kind : uint8_t { kStop, kReload };
  Kind kind = kStop;
  bool force = false;               ///< kStop: after `timeout`, discard the readout buffers.
  std::optional<Duration> timeout;  ///< The longest wait without progress.
  std::filesystem::path file;       ///< kReload: absolute. Empty means the supervisor's last file.
  std::vector<std::string> overrides;  ///< kReload: applied after the supervisor's own.
  bool accepts_heartbeats =
      false;  ///< Received only. A client of an older release would print them.
};

/// The supervisor's end of one request. Its methods do nothing once the client has gone.
class SupervisorClient {
 public:
  SupervisorClient(FileDescriptor socket, SupervisorRequest request)
      : socket_(std::move(socket)), request_(std::move(request)) {}

  const SupervisorRequest& get_request() const { return request_; }
  bool is_connected() const;
  /// The client prints `text`. With `exit_status`, it then exits with that status.
  void send_reply(const std::string& text, std::optional<int> exit_status = {}) const;
  /// Tells the client that this process works, and may be silent for a further `silent_time`.
  void send_heartbeat(Duration silent_time = {}) const;

 private:
  FileDescriptor socket_;
  SupervisorRequest request_;
};

/// Accepts the requests of this process's user and of root.
class SupervisorListener {
 public:
  SupervisorListener();
  /// Takes the descriptor of the listener of this process's previous program.
  explicit SupervisorListener(int descriptor) : socket_(descriptor) {}

  int get_descriptor() const { return socket_.get(); }
  /// Returns `std::nullopt` at once if no client is waiting.
  std::optional<SupervisorClient> accept_client() const;

 private:
  FileDescriptor socket_;
};

/// Sends `request` to the process `supervisor`, prints its replies, and returns the exit status
/// that it gives. Returns `std::nullopt` if that process has no SupervisorListener. Throws
/// std::runtime_error if it stays silent for much longer than the request's timeout.
std::optional<int> submit_request(pid_t supervisor, const SupervisorRequest& request);

}  // namespace talvik
