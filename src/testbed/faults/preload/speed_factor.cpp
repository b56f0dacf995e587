// Slows a process down: on each tick of its CPU time, the running thread sleeps in proportion to
// the CPU time that it has used, in the kernel too. Unlike a cgroup quota, this needs no privilege.
#include <pthread.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <ctime>

#include "testbed/faults/preload/shared_state.h"

namespace talvik {
namespace {

constexpr int kTimerSignal = SIGURG;  // Unused by the nodes, and ignored by default.
constexpr int64_t kTimerIntervalNs = 1'000'000;
// A thread that runs in short bursts misses many ticks of the kernel. It sleeps for that CPU time
// in parts, because one long sleep would be a pause and not a slower processor.
constexpr int64_t kMaxAccountedTimeNs = 20'000'000;

[[gnu::tls_model("initial-exec")]] thread_local int64_t accounted_cpu_time_ns = 0;

void sleep_for_used_cpu_time(int /*signal*/) {
  const int saved_errno = errno;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const int64_t cpu_time_ns = time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
  const int64_t used_ns = std::min(cpu_time_ns - accounted_cpu_time_ns, kMaxAccountedTimeNs);
  accounted_cpu_time_ns += used_ns;
  sleep_nanoseconds(
      static_cast<int64_t>(static_cast<double>(used_ns) * (1 / get_fault_state().speed - 1)));
  errno = saved_errno;
}

void start_cpu_timer() {
  accounted_cpu_time_ns = 0;
  sigevent event{.sigev_signo = kTimerSignal, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer = nullptr;
  const itimerspec setting{{0, kTimerIntervalNs}, {0, kTimerIntervalNs}};
  if (timer_create(CLOCK_PROCESS_CPUTIME_ID, &event, &timer) == 0) {
    timer_settime(timer, 0, &setting, nullptr);
  }
}

[[gnu::constructor]] void apply_speed_factor() {
  if (get_fault_state().speed >= 1) return;
  // Resolves the interposed function now, because dlsym is not async-signal-safe.
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  struct sigaction action {};
  action.sa_handler = sleep_for_used_cpu_time;
  action.sa_flags = SA_RESTART;
  sigaction(kTimerSignal, &action, nullptr);
  start_cpu_timer();
  pthread_atfork(nullptr, nullptr, start_cpu_timer);
}

}  // namespace
}  // namespace talvik
