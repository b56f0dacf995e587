// Gives a selection what it would have as a program of its own (journal/selection-runtime.md).
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace talvik {

/// Loads the library at `path` with its dependencies into the global symbol scope, where the
/// extension modules of an interpreter expect them. If they need more static thread-local storage
/// than the loader has reserved, it restarts this program with a larger reserve and the same
/// WorkerDescriptors. Any other error is left to the next dlopen of `path`.
void load_as_program(const std::string& path);

/// Runs `function` in a detached thread whose stack is as large as the main thread's may grow.
void start_slot_thread(std::function<void()> function);

/// Returns `patterns` and those of the language runtimes, which hosts do not compare.
std::vector<std::string> add_runtime_patterns(std::vector<std::string> patterns);

}  // namespace talvik
