#pragma once

#include <sys/types.h>

#include "plugin/selection/sealed_library.h"
#include "plugin/selection/task_scheduler.h"
#include "plugin/selection/worker_protocol.h"

namespace talvik {

WorkerExit describe_wait_status(int status);

/// Returns a descriptor of talvik-selection-worker as it was at the first call. All workers run
/// that file, because the one that an upgrade installs may have another protocol.
int open_worker_program();

/// A child process that runs talvik-selection-worker. It dies with the thread that created it.
class WorkerProcess {
 public:
  enum class Condition : uint8_t { kRunning, kStopped, kExited };

  /// `descriptors` are those from kEventMemoryDescriptor on. Throws std::system_error.
  WorkerProcess(const SealedLibrary& library, WorkerSetup setup, std::vector<int> descriptors);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess();

  /// Becomes readable with each message, and when the process exits.
  int get_descriptor() const { return socket_.get(); }
  /// Appends the pending messages. Returns false if the process has exited.
  [[nodiscard]] bool read_messages(std::vector<WorkerMessage>& messages);
  /// Returns false if the worker cannot take the message now.
  bool send_message(const WorkerMessage& message) const {
    return send_worker_message(socket_.get(), message);
  }
  /// Call it after the message kStartReport.
  StartReport read_start_report() const;
  /// Blocks until the start report of the library `path`. Throws InputError if it has an error, or
  /// after `timeout`.
  StartReport wait_for_report(const std::filesystem::path& path, Duration timeout);
  Condition get_condition() const;
  /// True from a fatal signal or a call of `_exit` on. A core dump, or the release of much memory,
  /// delays Condition::kExited by seconds.
  bool is_exiting() const;
  /// Sends SIGKILL without waiting.
  void kill_process() const;
  /// Closes the socket, upon which a parent of forked workers ends them. Waits up to `timeout`.
  void request_exit(std::chrono::milliseconds timeout) const;
  /// Kills the process if it still runs, and waits for its exit. Call it at most once.
  WorkerExit reap_process();

 private:
  FileDescriptor socket_;
  FileDescriptor setup_file_;
  pid_t process_id_ = 0;  // 0 after reap_process.
};

/// Loads the library in a worker process, without calling `create`, and returns
/// SelectionPlugin::description. Throws InputError on any defect, or after `timeout`.
SelectionDescription inspect_selection_library(const std::filesystem::path& path, Duration timeout);

}  // namespace talvik
