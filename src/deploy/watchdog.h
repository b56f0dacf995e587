#pragma once

#include <filesystem>
#include <optional>

#include "base/system.h"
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
  /// Leaves `entries` empty.
  ProcessHandover create_handover() const {
    return {
        {}, {owner_pipe_.first.get(), owner_pipe_.second.get()}, launcher_pipe_.get(), process_id_};
  }

 private:
  std::pair<FileDescriptor, FileDescriptor> owner_pipe_;  // The watchdog shares its write end.
  FileDescriptor launcher_pipe_;  // The write end of the watchdog's standard input.
  pid_t process_id_ = 0;
};

/// The body of the watchdog process. It waits for the end of its standard input.
int run_watchdog(const WatchdogOptions& options);

}  // namespace talvik
