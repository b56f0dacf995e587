#pragma once

#include <filesystem>
#include <optional>

#include "base/file_lock.h"
#include "deploy/process_handover.h"

namespace talvik {

struct WatchdogOptions {
  std::filesystem::path data_directory;
  bool stops_run = false;  ///< The launcher has the whole cluster, so the run ends with it.
  /// After this time without an outcome, the nodes end although a run needs them.
  std::optional<Duration> stall_timeout;
};

/// A child process that outlives a launcher which is killed, for as long as a run needs the
/// launcher's readouts. The nodes end when both processes have.
class Watchdog {
 public:
  /// It replaces the watchdog of `adopted`, and keeps its owner pipe.
  Watchdog(const WatchdogOptions& options, const std::optional<ProcessHandover>& adopted);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

  /// For SpawnOptions::owner_pipe.
  int get_owner_pipe() const { return owner_pipe_.first.get(); }
  /// See open_run_lock.
  const FileLock& get_run_lock() const { return run_lock_; }
  /// Call it for each child that has been reaped.
  void handle_exit(pid_t process_id);
  /// Replaces a watchdog that has ended, at a limited rate.
  void restart_if_ended();
  /// Leaves `entries` empty.
  ProcessHandover create_handover() const {
    return {{},
            {owner_pipe_.first.get(), owner_pipe_.second.get()},
            launcher_pipe_.get(),
            process_id_,
            run_lock_.get_descriptor()};
  }

 private:
  void start_process();

  WatchdogOptions options_;
  FileLock run_lock_;
  std::pair<FileDescriptor, FileDescriptor> owner_pipe_;  // The watchdog shares its write end.
  FileDescriptor launcher_pipe_;  // The write end of the watchdog's standard input.
  pid_t process_id_ = 0;          // 0 while there is none.
  Time next_start_time_;
};

/// The body of the watchdog process. It waits for the end of its standard input.
int run_watchdog(const WatchdogOptions& options, const FileLock& run_lock);

}  // namespace talvik
