#include "runtime/node_log.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "base/assert.h"
#include "base/log.h"
#include "base/path_alias.h"
#include "base/system.h"

namespace talvik {
namespace {

using spdlog::details::log_msg;

constexpr const char* kPattern = "%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v";
constexpr size_t kLineOverheadBytes = 64;
constexpr size_t kMaxLineBytes = 4096;
constexpr double kBurstBytes = 256 << 10;
constexpr double kBytesPerSecond = 8 << 10;
constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr size_t kMaxFileBytes = 8 << 20;
constexpr Duration kDropReportInterval = 1s;
constexpr Duration kFlushTimeout = 500ms;
// The node waits this long to learn that the log cannot be opened, and then starts without it.
constexpr Duration kOpenTimeout = 1s;

size_t get_line_size(const log_msg& line) { return line.payload.size() + kLineOverheadBytes; }

class TokenBucket {
 public:
  bool take_bytes(size_t size) {
    const Time now = get_monotonic_time();
    const double refill = to_seconds(now - std::exchange(refill_time_, now)) * kBytesPerSecond;
    available_bytes_ = std::min(kBurstBytes, available_bytes_ + refill);
    if (available_bytes_ < static_cast<double>(size)) return false;
    available_bytes_ -= static_cast<double>(size);
    return true;
  }

 private:
  double available_bytes_ = kBurstBytes;
  Time refill_time_ = get_monotonic_time();
};

/// Writes to what stderr is at its construction. Unlike spdlog's own sink, it reports a failure.
class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  StderrSink() : descriptor_(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)) {
    check_system_call(descriptor_.get() >= 0, "duplicate stderr");
  }

 private:
  void sink_it_(const log_msg& line) override {
    spdlog::memory_buf_t text;
    formatter_->format(line, text);
    if (std::cmp_not_equal(write(descriptor_.get(), text.data(), text.size()), text.size()))
      spdlog::throw_spdlog_ex("write to stderr", errno);
  }
  void flush_() override {}

  FileDescriptor descriptor_;
};

spdlog::sink_ptr open_destination(const std::filesystem::path& path) {
  try {
    if (!path.empty()) {
      spdlog::file_event_handlers handlers;
      handlers.after_open = [](const auto&, FILE* file) {
        fcntl(fileno(file), F_SETFD, FD_CLOEXEC);
      };
      return std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxFileBytes, 1, false,
                                                                    handlers);
    }
  } catch (const spdlog::spdlog_ex& error) {
    throw InputError(error.what());
  }
  return std::make_shared<StderrSink>();
}

void start_thread(auto function) {
  // The node's main thread must receive every signal.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(std::move(function)).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

/// Never destroyed: its writer thread may be blocked when the process ends.
class NodeLog final : public spdlog::sinks::sink {
 public:
  NodeLog(const std::string& node_name, std::shared_future<spdlog::sink_ptr> destination, int pipe)
      : name_(node_name),
        output_name_(node_name + " output"),
        destination_(std::move(destination)),
        pipe_(pipe) {
    start_thread([this] { write_lines(); });
    start_thread([this] { capture_output(); });
  }

  void log(const log_msg& message) override { enqueue_line(message, &message_budget_); }
  void flush() override {}
  void set_pattern(const std::string& /*pattern*/) override {}
  void set_formatter(std::unique_ptr<spdlog::formatter> /*formatter*/) override {}

  /// False in a forked child, which lacks the threads.
  bool is_running() const { return getpid() == process_id_; }

  void log_fatal_error(std::string message) {
    // The launcher reports the last line.
    std::ranges::replace(message, '\n', ' ');
    wait_until_written();
    enqueue_line({name_, spdlog::level::critical, message}, nullptr);
  }

  /// Returns false after a timeout. Async-signal-safe.
  bool wait_until_written() const {
    if (!is_running()) return true;
    const Time deadline = get_monotonic_time() + kFlushTimeout;
    while (get_monotonic_time() < deadline) {
      int unread_bytes = 0;
      ioctl(pipe_, FIONREAD, &unread_bytes);
      if (unread_bytes == 0 && !is_capturing_ && queued_bytes_ == 0) return true;
      poll(nullptr, 0, 1);
    }
    return false;
  }

 private:
  void enqueue_line(log_msg line, TokenBucket* budget) {
    const std::string text =
        resolve_path_alias({line.payload.data(), std::min(line.payload.size(), kMaxLineBytes)});
    line.payload = text;
    const std::lock_guard lock(mutex_);
    if (budget != nullptr &&
        (queued_bytes_ > kMaxQueuedBytes || !budget->take_bytes(get_line_size(line)))) {
      if (dropped_count_++ > 0) return;
    } else {
      queued_bytes_ += get_line_size(line);
      lines_.emplace_back(line);
    }
    condition_.notify_one();
  }

  void capture_output() {
    std::array<char, 64 << 10> buffer;
    for (pollfd entry{pipe_, POLLIN, 0};; is_capturing_ = false) {
      if (poll(&entry, 1, -1) <= 0) continue;
      is_capturing_ = true;
      const ssize_t size = read(pipe_, buffer.data(), buffer.size());
      if (size <= 0) break;
      for (std::string_view text(buffer.data(), size); !text.empty();) {
        const std::string_view line = text.substr(0, text.find('\n'));
        if (!line.empty()) enqueue_line({output_name_, spdlog::level::info, line}, &output_budget_);
        text.remove_prefix(std::min(line.size() + 1, text.size()));
      }
    }
    is_capturing_ = false;
  }

  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    for (Time report_time;;) {
      if (dropped_count_ > 0 && get_monotonic_time() >= report_time) {
        report_time = get_monotonic_time() + kDropReportInterval;
        const uint64_t count = dropped_count_;
        const std::string text = fmt::format(
            "dropped {} lines that exceeded the limits of the log, or could not be written", count);
        const log_msg report(name_, spdlog::level::warn, text);
        queued_bytes_ += get_line_size(report);
        if (write_line(report, lock)) dropped_count_ -= count;
      }
      if (!lines_.empty()) {
        // Appending to a deque moves no element.
        if (!write_line(lines_.front(), lock)) ++dropped_count_;
        lines_.pop_front();
      } else if (dropped_count_ > 0) {
        condition_.wait_until(lock, report_time);
      } else {
        condition_.wait(lock);
      }
    }
  }

  /// Releases `lock` during the write. Returns false if the line is lost, as on a full disk.
  bool write_line(const log_msg& line, std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    bool is_written = true;
    try {
      destination_.get()->log(line);
      destination_.get()->flush();
    } catch (const std::exception&) {
      is_written = false;
    }
    lock.lock();
    queued_bytes_ -= get_line_size(line);
    return is_written;
  }

  const std::string name_;
  const std::string output_name_;
  const std::shared_future<spdlog::sink_ptr> destination_;
  const int pipe_;
  const pid_t process_id_ = getpid();
  std::atomic<bool> is_capturing_ = false;
  std::atomic<size_t> queued_bytes_ = 0;  // Includes the line that is being written.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::deque<spdlog::details::log_msg_buffer> lines_;
  TokenBucket message_budget_;
  TokenBucket output_budget_;
  uint64_t dropped_count_ = 0;
};

NodeLog* node_log = nullptr;

/// The C and C++ runtimes print the cause of an abort to stderr, which is now the pipe.
void flush_on_exit_and_crash() {
  const auto flush_log = [](int status, void* /*argument*/) {
    std::fflush(stdout);
    // The C library would otherwise flush the blocked stream too.
    if (!node_log->wait_until_written()) _exit(status);
  };
  on_exit(flush_log, nullptr);
  struct sigaction action = {};
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  action.sa_handler = [](int signal_number) {
    node_log->wait_until_written();
    raise(signal_number);
  };
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
    struct sigaction previous = {};
    sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler == SIG_DFL) sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

void start_node_log(const std::string& node_name, const std::filesystem::path& path) {
  std::packaged_task<spdlog::sink_ptr()> open_task([path] {
    spdlog::sink_ptr sink = open_destination(path);
    sink->set_formatter(
        std::make_unique<spdlog::pattern_formatter>(kPattern, spdlog::pattern_time_type::utc));
    return sink;
  });
  std::shared_future<spdlog::sink_ptr> destination = open_task.get_future();
  // stderr is replaced below, so its duplicate must exist by then.
  path.empty() ? open_task() : start_thread(std::move(open_task));
  if (destination.wait_for(kOpenTimeout) == std::future_status::ready) destination.get();
  std::array<int, 2> pipe_ends{};
  check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC) == 0, "pipe2");
  const FileDescriptor write_end(pipe_ends[1]);
  node_log = new NodeLog(node_name, std::move(destination), pipe_ends[0]);
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(node_name, spdlog::sink_ptr(node_log, [](auto*) {})));
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    check_system_call(dup2(write_end.get(), descriptor) >= 0, "dup2");
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  set_assertion_handler(report_fatal_error);
  flush_on_exit_and_crash();
}

void flush_node_log() {
  std::fflush(stdout);
  if (node_log != nullptr) node_log->wait_until_written();
}

void report_fatal_error(const std::string& message) {
  if (node_log != nullptr && node_log->is_running()) return node_log->log_fatal_error(message);
  std::fputs(fmt::format("talvik: {}\n", message).c_str(), stderr);
}

}  // namespace talvik
