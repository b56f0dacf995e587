#include "cli/subcommand.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <map>
#include <regex>

#include "base/system.h"
#include "base/types.h"
#include "base/version.h"
#include "runtime/node_log.h"

namespace talvik {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kBadInputStatus = 2;

struct Subcommand {
  std::string description;
  SubcommandDefinition definition;
};

std::map<std::string, Subcommand>& get_subcommands() {
  static std::map<std::string, Subcommand> subcommands;
  return subcommands;
}

/// A URL is also a valid relative path, which would be created below the working directory.
void refuse_urls_as_paths(CLI::App& parser) {
  const auto check_path = [](const std::string& text) -> std::string {
    if (!std::regex_search(text, std::regex("^[A-Za-z][A-Za-z0-9+.-]*://"))) return {};
    return text +
           " is a URL, but only the destinations of a transfer may be one, with root:// or "
           "roots://; mount that storage and give its path";
  };
  for (const char* name : {"directory", "--to", "--data", "--report", "--output"}) {
    if (CLI::Option* option = parser.get_option_no_throw(name)) option->check(check_path);
  }
  for (const char* name : {"destination", "--destination"}) {
    if (CLI::Option* option = parser.get_option_no_throw(name)) {
      option->check([=](const std::string& text) {
        return std::regex_search(text, std::regex("^roots?://")) ? "" : check_path(text);
      });
    }
  }
}

/// CLI11 takes a leading zero for an octal prefix, but the names of runs and blocks have such
/// zeros.
void parse_integers_as_decimal(CLI::App& parser) {
  for (CLI::Option* option : parser.get_options()) {
    const std::string type = option->get_type_name();
    if (!type.starts_with("UINT") && !type.starts_with("INT")) continue;
    option->transform([](const std::string& text) {
      return std::regex_replace(text, std::regex("^( *[+-]?)0+([0-9])"), "$1$2");
    });
  }
  for (CLI::App* subparser : parser.get_subcommands({})) parse_integers_as_decimal(*subparser);
}

int parse_and_run(int argc, char** argv) {
  CLI::App parser("Talvik event builder and filter farm", "talvik");
  parser.set_version_flag("--version", fmt::format("{} (commit {})", get_version(), get_commit()));
  parser.require_subcommand(1);
  std::map<const CLI::App*, SubcommandAction> actions;
  for (const auto& [name, subcommand] : get_subcommands()) {
    CLI::App* subparser = parser.add_subcommand(name, subcommand.description);
    if (subcommand.description.empty()) subparser->group("");
    actions[subparser] = subcommand.definition(*subparser);
    refuse_urls_as_paths(*subparser);
  }
  parse_integers_as_decimal(parser);
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : kBadInputStatus;
  }
  return actions.at(parser.get_subcommands().front())();
}

/// Throws if any write to stdout has failed.
void finish_output() {
  check_system_call(std::fflush(stdout) == 0, "write to standard output");
  if (std::ferror(stdout) != 0) throw std::runtime_error("a write to standard output failed");
  // A network file system may report an error only when a descriptor is closed.
  const int descriptor = dup(STDOUT_FILENO);
  check_system_call(descriptor < 0 || close(descriptor) == 0, "write to standard output");
}

}  // namespace

bool register_subcommand(const char* name, const char* description,
                         SubcommandDefinition definition) noexcept {
  return get_subcommands().emplace(name, Subcommand{description, definition}).second;
}

int run_subcommand(int argc, char** argv) {
  try {
    const int status = parse_and_run(argc, argv);
    finish_output();
    return status;
  } catch (const InputError& error) {
    report_fatal_error(error.what());
    return kBadInputStatus;
  } catch (const std::exception& error) {
    report_fatal_error(error.what());
    return kFailureStatus;
  }
}

}  // namespace talvik
