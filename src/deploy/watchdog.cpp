#include "deploy/watchdog.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "config/load.h"
#include "deploy/child_process.h"
#include "deploy/data_directory.h"
#include "deploy/launcher_command.h"
#include "deploy/status_monitor.h"
#include "deploy/status_text.h"
#include "deploy/supervisor_channel.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kDefaultStopTimeout = 5s;
constexpr Duration kRestartInterval = 1s;
constexpr const char* kWaitReason =
    "the launcher has ended, and the run in progress needs its readouts";

/// Keeps the nodes of a launcher that has ended, and answers `talvik down` in its stead.
class OrphanKeeper {
 public:
  OrphanKeeper(const WatchdogOptions& options, const FileLock& run_lock)
      : options_(options), run_lock_(run_lock) {}

  /// Returns false once the nodes are to end.
  bool advance() {
    if (!run_lock_.find_holder()) {
      for (const auto& [client, time] : stop_requests_) client.send_reply("stopped the nodes", 0);
      return false;
    }
    // Another launcher would find the ports in use.
    if (!lock_) lock_ = lock_data_directory(options_.data_directory);
    if (!listener_) listener_.emplace();
    if (!handle_requests()) return false;
    if (options_.stops_run) stop_run();
    return true;
  }

  bool has_stalled() const {
    return get_monotonic_time() - progress_time_ > options_.stall_timeout.value_or(Duration::max());
  }

 private:
  // Returns false if a client forces the end.
  bool handle_requests() {
    const Time now = get_monotonic_time();
    if (std::optional<SupervisorClient> client = listener_->accept_client()) {
      if (client->get_request().kind == SupervisorRequest::kStop) {
        stop_requests_.emplace_back(std::move(*client), now);
      } else {
        client->send_reply(fmt::format("cannot reload: {}", kWaitReason), 1);
      }
    }
    bool is_forced = false;
    stop_requests_.remove_if([&](const auto& entry) {
      const auto& [client, start_time] = entry;
      if (!client.is_connected()) return true;
      client.send_heartbeat();
      const SupervisorRequest& request = client.get_request();
      if (now - std::max(start_time, progress_time_) <
          request.timeout.value_or(kDefaultStopTimeout))
        return false;
      is_forced |= request.force;
      client.send_reply(
          fmt::format("{}: {}",
                      request.force ? "stopped the nodes; their undecided events become incomplete"
                                    : "the nodes keep running (--force discards their events)",
                      kWaitReason),
          1);
      return true;
    });
    return !is_forced;
  }

  void stop_run() {
    if (!config_) config_ = load_config(get_cluster_file_path(options_.data_directory));
    ControlClient client(*config_);
    const std::optional<ClusterStatus> status = client.get_status(kRequestTimeout);
    if (!status) return;
    const uint64_t decided_count = count_decided_events(*status);
    if (std::exchange(decided_count_, decided_count) != decided_count)
      progress_time_ = get_monotonic_time();
    if (status->state != RunState::kRunning && status->state != RunState::kPaused) return;
    const CommandResult result = submit_launcher_command(
        *config_, {.kind = Command::kStop, .run = status->run}, kRequestTimeout);
    if (result.status == CommandResult::kRefused) throw std::runtime_error(result.message);
  }

  const WatchdogOptions& options_;
  const FileLock& run_lock_;
  std::optional<FileLock> lock_;
  std::optional<SupervisorListener> listener_;
  std::optional<Config> config_;
  std::list<std::pair<SupervisorClient, Time>> stop_requests_;
  uint64_t decided_count_ = 0;
  Time progress_time_ = get_monotonic_time();
};

void end_watchdog(pid_t process_id) {
  // If the watchdog has been reaped, its id may belong to another process by now.
  if (process_id != 0 && waitpid(process_id, nullptr, WNOHANG) == 0) {
    kill(process_id, SIGKILL);
    waitpid(process_id, nullptr, 0);
  }
}

}  // namespace

Watchdog::Watchdog(const WatchdogOptions& options, const std::optional<ProcessHandover>& adopted)
    : options_(options),
      run_lock_(adopted ? FileLock(FileDescriptor(adopted->run_lock))
                        : open_run_lock(options.data_directory)),
      owner_pipe_(adopted ? std::pair(FileDescriptor(adopted->owner_pipe[0]),
                                      FileDescriptor(adopted->owner_pipe[1]))
                          : create_pipe()) {
  start_process();
  if (!adopted) return;
  end_watchdog(adopted->watchdog_id);
  close(adopted->watchdog_pipe);
}

Watchdog::~Watchdog() { end_watchdog(process_id_); }

void Watchdog::start_process() {
  auto [read_end, write_end] = create_pipe();
  launcher_pipe_ = std::move(write_end);
  const int run_lock = run_lock_.get_descriptor();
  SpawnOptions spawn{
      .arguments = {"watchdog", options_.data_directory, fmt::format("--run-lock={}", run_lock)},
      .log_path = "/dev/null",
      .prepare = [input = read_end.get(), owner = owner_pipe_.second.get(), run_lock] {
        return dup2(input, STDIN_FILENO) >= 0 && fcntl(owner, F_SETFD, 0) == 0 &&
               fcntl(run_lock, F_SETFD, 0) == 0;
      }};
  if (options_.stops_run) spawn.arguments.emplace_back("--stop-run");
  if (options_.stall_timeout)
    spawn.arguments.push_back(fmt::format("--timeout={}ms", *options_.stall_timeout / 1ms));
  process_id_ = spawn_talvik(spawn);
}

void Watchdog::handle_exit(pid_t process_id) {
  if (process_id == process_id_) process_id_ = 0;
}

void Watchdog::restart_if_ended() try {
  const Time now = get_monotonic_time();
  if (process_id_ != 0 || now < next_start_time_) return;
  next_start_time_ = now + kRestartInterval;
  start_process();
} catch (const std::system_error& error) {
  // An exception would end the launcher, and with it the nodes that hold fragments.
  fmt::print(stderr, "cannot restart the watchdog: {}\n", error.what());
}

int run_watchdog(const WatchdogOptions& options, const FileLock& run_lock) {
  // A signal that ends the launcher must not end the watchdog too.
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "talvik-watchdog");
  char byte = 0;
  while (read(STDIN_FILENO, &byte, 1) < 0 && errno == EINTR) {
  }
  std::string last_message;
  const auto log_message = [&](const std::string& message) {
    if (std::exchange(last_message, message) == message) return;
    std::ofstream(get_log_directory(options.data_directory) / "launcher.log", std::ios::app)
        << "watchdog: " << message << "\n";
  };
  for (OrphanKeeper keeper(options, run_lock); !keeper.has_stalled();
       std::this_thread::sleep_for(kPollInterval)) {
    try {
      if (!keeper.advance()) return 0;
      log_message(kWaitReason);
    } catch (const std::exception& error) {
      log_message(error.what());  // An exit would end the readouts.
    }
  }
  log_message("the run makes no progress; its undecided events become incomplete");
  return 1;
}

}  // namespace talvik
