// Starts the program in src/hdf5, so that no node process loads HDF5 (journal/audit.md).
#include <unistd.h>

#include "base/system.h"
#include "cli/subcommand.h"
#include "plugin/plugin_library.h"

namespace talvik {
namespace {

int execute_exporter(const std::vector<std::string>& arguments) {
  const std::string program = get_private_file_path("talvik-export");
  std::vector<const char*> argv = {"talvik", "export"};
  for (const std::string& argument : arguments) argv.push_back(argument.c_str());
  argv.push_back(nullptr);
  check_system_call(execv(program.c_str(), const_cast<char* const*>(argv.data())) == 0,
                    "execute " + program);
  return 1;
}

SubcommandAction define_export(CLI::App& parser) {
  parser.prefix_command();
  parser.set_help_flag();
  return [&parser] { return execute_exporter(parser.remaining()); };
}

const bool kRegistered = register_subcommand("export", "Write a run as HDF5", define_export);

}  // namespace
}  // namespace talvik
