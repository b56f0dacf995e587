// Common to the parts of the library that the launcher preloads into a node with planned faults.
#pragma once

#include <dlfcn.h>

#include <atomic>

#include "testbed/faults/process_fault_state.h"

namespace talvik {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

/// Returns a state without faults if the environment names none.
const ProcessFaultState& get_fault_state();

/// Sleeps through signals. Async-signal-safe.
void sleep_nanoseconds(int64_t duration_ns);

}  // namespace talvik

/// Declares `original`, the definition of the function `name` that this library hides. The static
/// has no guard: a contended guard calls syscall(), which would recurse until the stack overflows.
#define TALVIK_FIND_ORIGINAL(name)                                             \
  static constinit std::atomic<void*> original_address = nullptr;              \
  if (original_address == nullptr) original_address = dlsym(RTLD_NEXT, #name); \
  const auto original = reinterpret_cast<decltype(&(name))>(original_address.load())
