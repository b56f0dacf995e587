#pragma once

#include <sys/types.h>

#include <string>

#include "base/system.h"

namespace talvik {

struct WorkerExit {
  /// Ended by a signal that usually comes from another process, such as SIGKILL.
  bool external = false;
  std::string description;
};

/// A child process that runs talvik-selection-worker. It dies with the thread that created it.
class WorkerProcess {
 public:
  enum class Condition : uint8_t { kRunning, kStopped, kExited };

  WorkerProcess(int event_memory_descriptor, int control_memory_descriptor);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess();

  /// Becomes readable on each notification and when the process exits.
  int get_descriptor() const { return socket_.get(); }
  /// Consumes pending notifications. Returns false if the process has exited.
  [[nodiscard]] bool read_notifications();
  /// True once a notification has been read.
  bool is_ready() const { return ready_; }
  Condition get_condition() const;
  /// Sends SIGKILL without waiting.
  void kill_process() const;
  /// Kills the process if it still runs, and waits for its exit. Call it at most once.
  WorkerExit reap_process();

 private:
  FileDescriptor socket_;
  pid_t process_id_ = 0;  // 0 after reap_process.
  bool ready_ = false;
};

}  // namespace talvik
