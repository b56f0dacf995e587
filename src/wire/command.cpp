#include "wire/command.h"

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMaxDescribedArgumentSize = 200;

}  // namespace

std::string Command::get_target_name() const {
  return target_name.empty() ? format_node_id(target) : target_name;
}

std::vector<uint16_t> Command::get_target_indices() const {
  std::vector<uint16_t> indices = further_indices;
  indices.insert(indices.begin(), target.index);
  return indices;
}

const std::vector<CommandSpec>& get_command_specs() {
  // clang-format off
  static const std::vector<CommandSpec> specs = {
      {Command::kStart, "start", "Start the next run", RunScope::kNext},
      {Command::kPause, "pause", "Suspend triggers, without dead time", RunScope::kCurrent},
      {Command::kResume, "resume", "Continue a paused run", RunScope::kCurrent},
      {Command::kStop, "stop", "End the run and wait for its last outcome", RunScope::kCurrent},
      {Command::kMask, "mask", "Build and select events without a readout",
       RunScope::kCluster, {Role::kReadout}},
      {Command::kUnmask, "unmask", "Include a masked readout again",
       RunScope::kCluster, {Role::kReadout}},
      {Command::kDrain, "drain", "Assign no more events to a filter",
       RunScope::kCluster, {Role::kFilter}},
      {Command::kUndrain, "undrain", "Assign events to a drained or failing filter again",
       RunScope::kCluster, {Role::kFilter}},
      {Command::kPrune, "prune", "", RunScope::kStopped},
      {Command::kPruneBlocks, "prune_blocks", "", RunScope::kStopped},
      {Command::kRetireRun, "retire_run", "", RunScope::kStopped},
      {Command::kRecordNotices, "record_notices", "", RunScope::kCluster},
      {Command::kResync, "resync", "Hold triggers, drain, reset the front ends' counters and resume",
       RunScope::kCurrent},
      {Command::kConfigure, "configure", "Prepare the selection of a menu file for the next run",
       RunScope::kCluster, {}, "menu", true},
      {Command::kPrescale, "prescale", "Set prescales, as PATH=VALUE, from the next luminosity block",
       RunScope::kCluster, {}, "prescales"},
      {Command::kAddDestination, "add_destination", "", RunScope::kCluster},
      {Command::kRecordTransfer, "record_transfer", "", RunScope::kStopped},
      {Command::kApply, "apply", "Give the next run an edit of [selection], or of the selection's files",
       RunScope::kCluster},
      {Command::kRestart, "restart", "Restart nodes with the installed program, a failure domain at a time",
       RunScope::kCluster,
       {Role::kReadout, Role::kFilter, Role::kStorage, Role::kTrigger, Role::kManager, Role::kEtcd}},
      {Command::kCancelRestart, "cancel_restart", "", RunScope::kCluster},
      {Command::kFinalize, "finalize", "", RunScope::kCluster},
  };
  // clang-format on
  return specs;
}

const CommandSpec& get_command_spec(Command::Kind kind) {
  const CommandSpec& spec = get_command_specs().at(kind);
  TALVIK_ASSERT(spec.kind == kind, "command {} is at index {}", spec.name, int{kind});
  return spec;
}

std::string describe_command(const Command& command) {
  const CommandSpec& spec = get_command_spec(command.kind);
  std::string text(spec.name);
  if (spec.run_scope == RunScope::kStopped) text += fmt::format(" {}", command.run);
  if (!spec.target_roles.empty()) text += " " + command.get_target_name();
  if (!command.argument.empty() && command.argument.find('\n') == std::string::npos &&
      command.argument.size() <= kMaxDescribedArgumentSize) {
    text += " " + command.argument;
  }
  if (!command.destination.paths.empty()) {
    text += fmt::format(" {} {}", format_destination_id(command.destination.id),
                        command.destination.paths.front());
  }
  return command.force ? text + " --force" : text;
}

}  // namespace talvik
