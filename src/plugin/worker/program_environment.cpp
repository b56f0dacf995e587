#include "plugin/worker/program_environment.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>
#include <unwind.h>

#include <filesystem>
#include <memory>

#include "base/system.h"
#include "plugin/selection/worker_protocol.h"

namespace talvik {
namespace {

// Only the pages that a thread touches are allocated.
constexpr size_t kUnlimitedStackSize = size_t{1} << 30;
constexpr size_t kMinStaticTlsSize = 4 << 10;
constexpr size_t kMaxStaticTlsSize = 64 << 20;
constexpr std::string_view kStaticTlsTunable = "glibc.rtld.optional_static_tls=";

// The reserve is taken from the stack of every thread, so it is only as large as needed.
void restart_with_more_static_tls() {
  const char* variable = std::getenv("GLIBC_TUNABLES");
  const std::string tunables = variable != nullptr ? std::string(variable) + ':' : "";
  const size_t offset = tunables.rfind(kStaticTlsTunable);
  const size_t old_size =
      offset == std::string::npos
          ? 0
          : std::strtoull(&tunables[offset + kStaticTlsTunable.size()], nullptr, 0);
  if (old_size >= kMaxStaticTlsSize) return;
  const size_t size = std::max(2 * old_size, kMinStaticTlsSize);
  setenv("GLIBC_TUNABLES", fmt::format("{}{}{}", tunables, kStaticTlsTunable, size).c_str(), 1);
  for (int descriptor = kSocketDescriptor; descriptor < kEndDescriptor; ++descriptor)
    fcntl(descriptor, F_SETFD, 0);
  check_system_call(execl("/proc/self/exe", program_invocation_name, nullptr) == 0,
                    "restart of the worker");
}

}  // namespace

void load_as_program(const std::string& path) {
  // This program's own copy of the unwinder fills its register table at its first use. It needs
  // that table to catch an exception that the selection's copy has raised.
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
  const auto fails_with = [](const char* library, std::string_view text) {
    return dlopen(library, RTLD_NOW | RTLD_GLOBAL) == nullptr &&
           std::string_view(dlerror()).find(text) != std::string_view::npos;
  };
  // `cc -shared` links neither the C++ runtime nor the math library, which that runtime loads.
  if (fails_with(path.c_str(), "undefined symbol"))
    dlopen("libstdc++.so.6", RTLD_NOW | RTLD_GLOBAL);
  if (fails_with(path.c_str(), "static TLS block")) restart_with_more_static_tls();
}

void start_slot_thread(std::function<void()> function) {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  // The default follows a finite limit, and is 2 MiB without one.
  if (limit.rlim_cur == RLIM_INFINITY) pthread_attr_setstacksize(&attributes, kUnlimitedStackSize);
  using Function = std::function<void()>;
  const auto run_function = [](void* argument) -> void* {
    (*std::unique_ptr<Function>(static_cast<Function*>(argument)))();
    return nullptr;
  };
  pthread_t thread{};
  // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the worker exits after a failure.
  errno = pthread_create(&thread, &attributes, run_function, new Function(std::move(function)));
  check_system_call(errno == 0, "creating a thread for selection.worker_threads");
  pthread_attr_destroy(&attributes);
}

std::vector<std::string> add_runtime_patterns(std::vector<std::string> patterns) {
  patterns.insert(patterns.end(), {"libm.so.*", "libstdc++.so.*", "libgcc_s.so.*", "libfmt.so.9"});
  return patterns;
}

}  // namespace talvik
