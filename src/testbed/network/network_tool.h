// Runs `ip`, `bridge`, `tc` and `nft`.
#pragma once

#include "testbed/network/network_namespace.h"

namespace talvik {

struct NetworkTool {
  std::string package;  ///< The Debian package that installs the program.
  std::vector<std::string> arguments;
};

/// Runs `tool` inside `network_namespace` with `input` on its standard input, and returns its
/// output. Throws std::runtime_error that names the package if the program is missing, or
/// `feature` if it fails.
std::string run_network_tool(const NetworkNamespace& network_namespace, NetworkTool tool,
                             const std::string& input, std::string_view feature);

}  // namespace talvik
