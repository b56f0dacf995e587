#include <fmt/core.h>
#include <pwd.h>
#include <unistd.h>

#include <thread>

#include "base/system.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "config/units.h"
#include "service/control/client.h"
#include "service/control/command_json.h"
#include "service/control/status_json.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 50ms;

struct ControlOptions {
  ClusterOptions cluster;
  Command command;
  std::string target;
  std::string from_event;
  std::string duration = "0";
  bool no_wait = false;
};

std::string get_user_name() {
  passwd entry{};
  passwd* match = nullptr;
  std::array<char, 4096> buffer{};
  getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &match);
  return match != nullptr ? match->pw_name : fmt::format("uid {}", getuid());
}

/// Throws InputError for a command that the API would reject as malformed.
Command create_command(const ControlOptions& options, const Config& config) {
  Command command = options.command;
  command.duration = parse_duration(options.duration);
  if (!options.from_event.empty()) command.from_event = parse_integer(options.from_event);
  if (const std::optional<Role> role = get_target_role(command.kind)) {
    const bool has_role = options.target.find(':') != std::string::npos;
    command.target = parse_node_name(
        has_role ? options.target : fmt::format("{}:{}", get_role_name(*role), options.target));
  }
  return decode_command(encode_command(command), config);
}

void wait_for_stop(ControlClient& client, RunNumber run, Time deadline) {
  while (get_monotonic_time() < deadline) {
    const auto status = client.get_status(deadline - get_monotonic_time());
    if (status && status->run > run) return;
    if (status && !is_run_in_progress(*status)) {
      fmt::print("run {} stopped: {} accepted, {} rejected, {} incomplete\n", run,
                 status->counts.accepted, status->counts.rejected, status->counts.incomplete);
      return;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  throw std::runtime_error(fmt::format("run {} is still draining; see `talvik status`", run));
}

int run_control(const ControlOptions& options) {
  const Config config = options.cluster.load_cluster();
  const Command command = create_command(options, config);
  const Duration timeout = options.cluster.get_timeout();
  const std::optional<Role> role = get_target_role(command.kind);
  const std::string label = fmt::format("{}{}", get_command_name(command.kind),
                                        role ? " " + format_node_id(command.target) : "");
  ControlClient client(config);
  const CommandResult result = client.submit_command(command, timeout);
  if (result.status != CommandResult::kCommitted) {
    throw std::runtime_error(
        fmt::format("{} {}: {}", label,
                    result.status == CommandResult::kRefused ? "was refused" : "was not confirmed",
                    result.message));
  }
  fmt::print("{}: committed (run {}{})\n", label, result.run,
             role == Role::kReadout ? fmt::format(", from event {}", result.event) : "");
  if (command.kind == Command::kStop && !options.no_wait) {
    wait_for_stop(client, result.run, get_monotonic_time() + timeout);
  }
  return 0;
}

CLI::App& add_command(CLI::App& parser, ControlOptions& options, Command::Kind kind,
                      const char* description) {
  CLI::App& subparser = *parser.add_subcommand(std::string(get_command_name(kind)), description);
  subparser.callback([&options, kind] { options.command.kind = kind; });
  subparser.footer("Also accepts the options of `talvik ctl --help`.");
  if (const std::optional<Role> role = get_target_role(kind)) {
    subparser
        .add_option("node", options.target, fmt::format("Such as 3 or {}:3", get_role_name(*role)))
        ->required();
    if (role == Role::kReadout) {
      subparser.add_option("--from-event", options.from_event,
                           "The first event affected (default: the next unassigned one)");
    }
  }
  return subparser;
}

SubcommandAction define_control(CLI::App& parser) {
  const auto options = std::make_shared<ControlOptions>();
  options->cluster.add_to(parser);
  options->command.user = get_user_name();
  parser.add_option("--user", options->command.user, "For the ledger (default: the login name)");
  parser.add_option("--comment", options->command.comment, "For the ledger");
  parser.require_subcommand(1)->fallthrough();
  add_command(parser, *options, Command::kStart, "Start the next run")
      .add_option("--duration", options->duration, "Such as 10h (default: until `stop`)");
  add_command(parser, *options, Command::kPause, "Suspend triggers, without dead time");
  add_command(parser, *options, Command::kResume, "Continue a paused run");
  add_command(parser, *options, Command::kStop, "End the run and wait for its last outcome")
      .add_flag("--no-wait", options->no_wait, "Return while the run is draining");
  add_command(parser, *options, Command::kMask, "Build and select events without a readout");
  add_command(parser, *options, Command::kUnmask, "Include a masked readout again");
  add_command(parser, *options, Command::kDrain, "Assign no more events to a filter");
  add_command(parser, *options, Command::kUndrain, "Assign events to a drained filter again");
  return [options] { return run_control(*options); };
}

const bool kRegistered =
    register_subcommand("ctl", "Send a command to a running cluster", define_control);

}  // namespace
}  // namespace talvik
