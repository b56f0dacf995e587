#include "cli/subcommand.h"
#include "deploy/service.h"
#include "deploy/signals.h"

namespace talvik {
namespace {

std::shared_ptr<ServiceOptions> add_service_options(CLI::App& parser) {
  auto options = std::make_shared<ServiceOptions>();
  parser.add_option("file", options->file, "A scenario, or a cluster file with [[host]] tables");
  parser.add_option("--data", options->data_directory, "Replaces cluster.data_directory");
  parser.add_option("--host", options->host,
                    "The address in this machine's [[host]] table; default: any local address");
  return options;
}

SubcommandAction define_up(CLI::App& parser) {
  auto options = add_service_options(parser);
  parser.get_option("file")->required();
  parser.add_option("--set", options->overrides, "Override a key: TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  parser.add_flag("--foreground", options->foreground, "Supervise until SIGTERM or SIGINT");
  return [options] { return run_interruptible([&] { return start_service(*options); }); };
}

SubcommandAction define_down(CLI::App& parser) {
  return [options = add_service_options(parser)] { return stop_service(*options); };
}

const bool kRegistered =
    register_subcommand("up", "Start and supervise this host's nodes", define_up) &&
    register_subcommand("down", "Stop the nodes that talvik up started", define_down);

}  // namespace
}  // namespace talvik
