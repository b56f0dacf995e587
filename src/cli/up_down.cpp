#include "cli/subcommand.h"
#include "config/syntax/units.h"
#include "deploy/service.h"
#include "deploy/signals.h"
#include "deploy/watchdog.h"
#include "testbed/faults/testbed.h"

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

int start_cluster(ServiceOptions options) {
  options.create_environment = [](const Config& cluster) {
    return std::bind_front(&Testbed::get_process_environment, std::make_shared<Testbed>(cluster));
  };
  if (const std::optional<int> exit_status = resume_service(options)) return *exit_status;
  const Config config = load_service_config(options);
  if (needs_private_network(config)) {
    throw InputError(
        "[network], partition and throttle need a private network, which no operator could reach; "
        "use talvik run");
  }
  if (!config.scenario.faults.empty() && !config.hosts.empty()) {
    throw InputError("[[fault]] belongs to a scenario, not to a cluster file with [[host]] tables");
  }
  options.applies_fragment_faults = !config.scenario.faults.empty();
  if (options.applies_fragment_faults)
    std::cerr << "only the fragment faults of [[fault]] apply; the rest need talvik run\n";
  return start_service(config, options);
}

void add_override_option(CLI::App& parser, ServiceOptions& options) {
  parser.add_option("--set", options.overrides, "Override a key: TABLE.KEY=VALUE")
      ->allow_extra_args(false);
}

void add_timeout_option(CLI::App& parser, ServiceOptions& options) {
  parser.add_option_function<std::string>(
      "--timeout", [&options](const std::string& text) { options.timeout = parse_duration(text); },
      "The longest wait without progress");
}

SubcommandAction define_up(CLI::App& parser) {
  auto options = add_service_options(parser);
  parser.get_option("file")->required();
  add_override_option(parser, *options);
  CLI::Option* foreground =
      parser.add_flag("--foreground", options->foreground, "Supervise until SIGTERM or SIGINT");
  // A service that formatted at each start would take a missing mount for a new disk.
  parser.add_flag("--init", options->formats_disks, "First format this host's new disks")
      ->excludes(foreground);
  return [options] { return run_interruptible([&] { return start_cluster(*options); }); };
}

SubcommandAction define_reload(CLI::App& parser) {
  auto options = add_service_options(parser);
  add_override_option(parser, *options);
  add_timeout_option(parser, *options);
  return [options] { return reload_service(*options); };
}

SubcommandAction define_down(CLI::App& parser) {
  auto options = add_service_options(parser);
  add_timeout_option(parser, *options);
  parser.add_flag("--force", options->force,
                  "After the timeout, discard the undecided events and stop");
  return [options] { return stop_service(*options); };
}

SubcommandAction define_watchdog(CLI::App& parser) {
  auto options = std::make_shared<WatchdogOptions>();
  parser.add_option("directory", options->data_directory)->required();
  parser.add_flag("--stop-run", options->stops_run);
  parser.add_option_function<std::string>("--timeout", [options](const std::string& text) {
    options->stall_timeout = parse_duration(text);
  });
  auto run_lock = std::make_shared<int>();
  parser.add_option("--run-lock", *run_lock, "An inherited descriptor")->required();
  return
      [options, run_lock] { return run_watchdog(*options, FileLock(FileDescriptor(*run_lock))); };
}

const bool kRegistered =
    register_subcommand("watchdog", "", define_watchdog) &&
    register_subcommand("up", "Start and supervise this host's nodes", define_up) &&
    register_subcommand("reload", "Add or retire filters and storage nodes, or apply [selection]",
                        define_reload) &&
    register_subcommand("down", "Stop the nodes that talvik up started", define_down);

}  // namespace
}  // namespace talvik
