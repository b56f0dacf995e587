// Steps the wall clock of a process. As with a real step, monotonic clocks do not move.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdarg>
#include <ctime>

#include "testbed/faults/preload/shared_state.h"

namespace talvik {
namespace {

/// A deadline above this many seconds is on the wall clock: no host has been up for 31 years.
constexpr time_t kMinWallClockSeconds = 1'000'000'000;

timespec add_nanoseconds(timespec time, int64_t offset_ns) {
  const int64_t nanoseconds =
      time.tv_nsec + offset_ns % kNanosecondsPerSecond + kNanosecondsPerSecond;
  const int64_t seconds =
      offset_ns / kNanosecondsPerSecond + nanoseconds / kNanosecondsPerSecond - 1;
  timespec result{0, nanoseconds % kNanosecondsPerSecond};
  return __builtin_add_overflow(time.tv_sec, seconds, &result.tv_sec) ? time : result;
}

/// Translates a deadline on the stepped clock to the kernel's clock.
timespec translate_deadline(timespec deadline) {
  if (deadline.tv_sec < kMinWallClockSeconds) return deadline;
  return add_nanoseconds(deadline, -get_fault_state().clock_offset_ns);
}

}  // namespace
}  // namespace talvik

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) {
  TALVIK_FIND_ORIGINAL(clock_gettime);
  const int result = original(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    *time = talvik::add_nanoseconds(*time, talvik::get_fault_state().clock_offset_ns);
  }
  return result;
}

int gettimeofday(timeval* time, void* /*time_zone*/) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  TALVIK_FIND_ORIGINAL(pthread_cond_timedwait);
  const timespec translated = talvik::translate_deadline(*deadline);
  return original(condition, mutex, &translated);
}

/// Abseil, and so gRPC, waits on futexes with deadlines on the wall clock.
long syscall(long number, ...) {  // NOLINT(cert-dcl50-cpp)
  TALVIK_FIND_ORIGINAL(syscall);
  std::array<void*, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (void*& argument : arguments) argument = va_arg(list, void*);
  va_end(list);
  timespec translated{};
  if (number == SYS_futex && arguments[3] != nullptr &&
      (reinterpret_cast<uintptr_t>(arguments[1]) & FUTEX_CLOCK_REALTIME) != 0) {
    translated = talvik::translate_deadline(*static_cast<const timespec*>(arguments[3]));
    arguments[3] = &translated;
  }
  return original(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                  arguments[5]);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
