#include "plugin/worker/exit_guard.h"

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>

namespace talvik {
namespace {

pid_t guarded_process_id = 0;

// `exit` destroys the thread-local objects before the static ones.
struct ThreadExitGuard {
  ~ThreadExitGuard() {
    if (getpid() == guarded_process_id) _exit(EXIT_FAILURE);
  }
};

}  // namespace

void guard_exit() { guarded_process_id = getpid(); }

void guard_thread_exit() { thread_local const ThreadExitGuard guard; }

}  // namespace talvik

// The program's definition takes precedence in each library. An `atexit` handler would run only
// after those that the selection registers later.
extern "C" [[gnu::visibility("default")]] void exit(int status) noexcept {
  if (getpid() != talvik::guarded_process_id)
    reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, "exit"))(status);
  _exit(status);
}
