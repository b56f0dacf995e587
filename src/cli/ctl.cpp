#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <thread>

#include "base/system.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "config/load.h"
#include "config/menu_file.h"
#include "config/syntax/units.h"
#include "plugin/selection/menu_setup.h"
#include "service/control/client.h"
#include "service/control/command_json.h"
#include "service/control/run_end.h"

namespace talvik {
namespace {

constexpr Duration kRestartPollInterval = 100ms;
constexpr Duration kWaitMessageInterval = 3s;

struct ControlOptions {
  ClusterOptions cluster;
  Command command;
  std::vector<std::string> arguments;
  std::vector<std::string> restart_targets;
  std::string from_event;
  std::string duration = "0";
  bool no_wait = false;
  bool cancels_restart = false;
};

std::string get_user_name() {
  passwd entry{};
  passwd* match = nullptr;
  std::array<char, 4096> buffer{};
  getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &match);
  return match != nullptr ? match->pw_name : fmt::format("uid {}", getuid());
}

bool is_mask_change(Command::Kind kind) {
  return kind == Command::kMask || kind == Command::kUnmask;
}

/// Returns the menu file at `path`, with absolute paths in it.
std::string read_menu(const std::string& path, const Config& config) {
  return parse_menu_file(config, read_text_file(path, "the menu"), path).text;
}

std::string describe_effect(const Command& command, const CommandResult& result) {
  if (is_mask_change(command.kind))
    return fmt::format("run {}, from event {}", result.run, result.event);
  if (command.kind == Command::kPrescale && result.event > 0)
    return fmt::format("run {}, from luminosity block {}", result.run, result.event);
  if (command.kind == Command::kFinalize) return "there is no rollback from now on";
  const bool sets_next_menu = command.kind == Command::kPrescale || command.sets_menu();
  return sets_next_menu ? fmt::format("from run {}", result.run + 1)
                        : fmt::format("run {}", result.run);
}

/// Throws InputError for a command that the API would reject as malformed.
Command create_command(const ControlOptions& options, const Config& config) {
  Command command = options.command;
  command.argument = fmt::to_string(fmt::join(options.arguments, " "));
  if (options.cancels_restart) command.kind = Command::kCancelRestart;
  if (command.kind == Command::kRestart)
    command.target_name = fmt::to_string(fmt::join(options.restart_targets, " "));
  if (command.kind == Command::kConfigure) command.argument = read_menu(command.argument, config);
  if (command.kind == Command::kApply) command.selection_hash = compute_selection_hash(config);
  if (command.kind == Command::kPrescale) check_prescale_syntax(command.argument);
  command.duration = parse_duration(options.duration);
  if (!options.from_event.empty()) command.from_event = parse_integer(options.from_event);
  return decode_command(encode_command(command), config);
}

void wait_for_stop(ControlClient& client, RunNumber run, Duration timeout) {
  const std::optional<ClusterStatus> status = wait_for_run_end(client, run, timeout);
  if (!status) {
    throw std::runtime_error(fmt::format("run {} is still draining; see `talvik status`", run));
  }
  if (status->run > run) return;
  fmt::print("run {} stopped: {} accepted, {} rejected, {} incomplete\n", run,
             status->counts.accepted, status->counts.rejected, status->counts.incomplete);
}

/// The managers carry out the restart, which goes on if this process ends.
void wait_for_restart(ControlClient& client, uint64_t id, Duration timeout) {
  Time print_time = get_monotonic_time();
  for (std::string printed_nodes;; std::this_thread::sleep_for(kRestartPollInterval)) {
    const std::optional<ClusterStatus> status = client.get_status(timeout);
    if (!status)
      throw std::runtime_error("the restart's progress is unknown: " + client.describe_failure());
    const RestartProgress& restart = status->restart;
    if (restart.id < id) continue;
    if (restart.id > id)
      throw std::runtime_error("another restart has followed; see `talvik status`");
    if (!restart.error.empty()) {
      throw std::runtime_error(fmt::format("the restart has ended before {}: {}",
                                           restart.remaining_nodes, restart.error));
    }
    if (restart.remaining_nodes.empty())
      return fmt::print("the nodes have restarted and are healthy\n");
    if (!restart.current_nodes.empty() && restart.current_nodes != printed_nodes) {
      fmt::print("restarting {}\n", printed_nodes = restart.current_nodes);
    } else if (get_monotonic_time() > print_time + kWaitMessageInterval) {
      fmt::print("waiting for {}\n", restart.wait_reason);
    } else {
      continue;
    }
    print_time = get_monotonic_time();
    std::fflush(stdout);
  }
}

int run_control(const ControlOptions& options) {
  const Config config = options.cluster.load_live_cluster();
  const Command command = create_command(options, config);
  // Workers that cannot be forked start after the first one has shown that.
  const Duration timeout = options.cluster.get_timeout() +
                           (command.sets_menu() ? 2 * config.selection.create_timeout : 0ns);
  const std::string label = describe_command(command);
  ControlClient client(config);
  const CommandResult result = client.submit_command(command, timeout);
  if (result.status != CommandResult::kCommitted) {
    throw std::runtime_error(
        fmt::format("{} {}: {}", label,
                    result.status == CommandResult::kRefused ? "was refused" : "was not confirmed",
                    result.message));
  }
  fmt::print("{}: committed ({})\n", label, describe_effect(command, result));
  if (command.kind == Command::kStop && !options.no_wait) {
    wait_for_stop(client, result.run, timeout);
  }
  if (command.kind == Command::kRestart && !options.no_wait)
    wait_for_restart(client, result.event, timeout);
  return 0;
}

void add_command(CLI::App& parser, ControlOptions& options, const CommandSpec& spec) {
  CLI::App& subparser =
      *parser.add_subcommand(std::string(spec.name), std::string(spec.description));
  subparser.callback([&options, &spec] { options.command.kind = spec.kind; });
  subparser.footer("Also accepts the options of `talvik ctl --help`.");
  if (spec.kind == Command::kRestart) {
    CLI::App& operands = *subparser.add_option_group("Nodes")->require_option(1);
    operands.add_option(
        "nodes", options.restart_targets,
        "Such as all, filter, readout:0-7,12, rack:3 or the name of a source group");
    operands.add_flag("--cancel", options.cancels_restart, "End the restart that is in progress");
    subparser.add_flag("--no-wait", options.no_wait, "Return while the restart is in progress");
  } else if (!spec.target_roles.empty()) {
    const Role role = spec.target_roles.front();
    subparser
        .add_option("nodes", options.command.target_name,
                    fmt::format("Such as 3 or {}:0-7,12{}", get_role_name(role),
                                role == Role::kReadout ? ", or the name of a source group" : ""))
        ->required();
  }
  if (!spec.argument_name.empty()) {
    subparser.add_option(std::string(spec.argument_name), options.arguments)->required();
  }
  if (is_mask_change(spec.kind)) {
    subparser.add_option(
        "--from-event", options.from_event,
        spec.kind == Command::kMask
            ? "The first masked event (default: after the fragments that the readout holds)"
            : "Unmask once the triggers have reached this event (default: now)");
  } else if (spec.kind == Command::kStart) {
    subparser.add_option("--duration", options.duration, "Such as 10h (default: until `stop`)");
  } else if (spec.kind == Command::kStop) {
    subparser.add_flag("--no-wait", options.no_wait, "Return while the run is draining");
  }
}

std::shared_ptr<ControlOptions> add_common_options(CLI::App& parser) {
  auto options = std::make_shared<ControlOptions>();
  options->cluster.add_to(parser);
  options->command.user = get_user_name();
  parser.add_option("--user", options->command.user, "For the ledger (default: the login name)");
  parser.add_option("--comment", options->command.comment, "For the ledger");
  parser
      .add_option("--run", options->command.run,
                  "The run that the command is for; it is refused in any other")
      ->check(CLI::PositiveNumber);
  parser.add_flag("--force", options->command.force, "Proceed although nodes are unhealthy");
  parser.require_subcommand(1)->fallthrough();
  return options;
}

SubcommandAction define_upgrade(CLI::App& parser) {
  const auto options = add_common_options(parser);
  options->command.kind = Command::kFinalize;
  parser
      .add_subcommand("finalize",
                      "Begin the new release's stored formats, and give up the rollback")
      ->footer("Also accepts the options of `talvik upgrade --help`.");
  return [options] { return run_control(*options); };
}

SubcommandAction define_control(CLI::App& parser) {
  const auto options = add_common_options(parser);
  for (const CommandSpec& spec : get_command_specs()) {
    if (!spec.description.empty()) add_command(parser, *options, spec);
  }
  return [options] { return run_control(*options); };
}

const bool kRegistered =
    register_subcommand("ctl", "Send a command to a running cluster", define_control) &&
    register_subcommand("upgrade", "Complete the upgrade of a running cluster", define_upgrade);

}  // namespace
}  // namespace talvik
