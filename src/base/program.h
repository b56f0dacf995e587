// This process's program, and other programs that it runs to their end.
#pragma once

#include <string>
#include <vector>

namespace talvik {

/// Returns the absolute path by which this process was started. Its symbolic links are not
/// resolved, so after an upgrade it leads to the new program.
const std::string& get_installed_program();

/// Returns the arguments of this process, with get_installed_program as the first.
std::vector<std::string> read_own_arguments();
/// Returns the "NAME=VALUE" entries of this process's environment.
std::vector<std::string> copy_environment();

/// Returns the null-terminated array that execve takes. It points into `strings`.
std::vector<char*> create_pointer_array(const std::vector<std::string>& strings);

struct ProgramResult {
  bool has_succeeded = false;
  std::string output;  ///< The first 4 KiB of stdout and stderr, or why it could not start.
};

/// Runs the program `arguments[0]`, and waits for its end.
ProgramResult run_program(const std::vector<std::string>& arguments,
                          const std::vector<std::string>& environment);

}  // namespace talvik
