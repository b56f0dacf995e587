#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <string>

namespace talvik {

/// Runs a subcommand after parsing and returns its exit status. May throw InputError.
using SubcommandAction = std::function<int()>;
/// Adds the options of a subcommand to its parser and returns its action.
using SubcommandDefinition = SubcommandAction (*)(CLI::App& parser);

/// Adds a subcommand to the `talvik` program. Call it in the initializer of a namespace-scope
/// constant. An empty `description` hides the subcommand from the help text.
bool register_subcommand(const char* name, const char* description,
                         SubcommandDefinition definition) noexcept;

/// Runs the registered subcommand that `argv` names, reports any error, and returns the exit
/// status.
int run_subcommand(int argc, char** argv);

}  // namespace talvik
