#include "roles/manager/restarts/upgrade_commands.h"

#include <fmt/format.h>

#include "config/syntax/node_list.h"

namespace talvik {
namespace {

using Records = std::vector<LedgerRecord>;
using Translation = std::variant<Records, std::string>;

Translation translate_restart(const Command& command, const LedgerState& ledger,
                              const ProcessDirectory& processes, const HangPredicate& is_hung,
                              Time now) {
  NodeRestart restart{.id = ledger.position.sequence + 1};
  std::vector<NodeId> absent_nodes;
  std::vector<NodeId> hung_nodes;
  for (const NodeId node : command.nodes) {
    if (processes.find_build(node, now) == nullptr) {
      absent_nodes.push_back(node);
    } else {
      (is_hung(node, now) ? hung_nodes : restart.remaining_nodes).push_back(node);
    }
  }
  std::vector<std::string> reasons;
  if (!absent_nodes.empty())
    reasons.push_back("no connection to " + format_node_selectors(absent_nodes));
  if (!hung_nodes.empty()) {
    reasons.push_back(
        fmt::format("no report from {} for {} s (a process that hangs cannot restart itself; kill "
                    "that process on its host)",
                    format_node_selectors(hung_nodes), kReportTimeout / 1s));
  }
  if (reasons.empty() || (command.force && restart.is_in_progress())) return Records{restart};
  return fmt::format("{}{}", fmt::join(reasons, "; "),
                     restart.is_in_progress() ? "; --force overrides this" : "");
}

Translation translate_finalize(const Command& command, const LedgerState& ledger,
                               const ProcessDirectory& processes, Time now) {
  std::map<uint16_t, std::vector<NodeId>> nodes_by_version;
  std::vector<NodeId> absent_nodes;
  for (const NodeId node : processes.list_processes()) {
    const Build* build = processes.find_build(node, now);
    (build != nullptr ? nodes_by_version[build->newest_version] : absent_nodes).push_back(node);
  }
  if (nodes_by_version.empty() || nodes_by_version.rbegin()->first <= ledger.version)
    return fmt::format("no node has a later cluster version than {}, which is in use",
                       ledger.version);
  const auto& [version, oldest_nodes] = *nodes_by_version.begin();
  if (nodes_by_version.size() > 1) {
    return fmt::format("the build of {} ends at cluster version {}; restart with the new one first",
                       format_node_selectors(oldest_nodes), version);
  }
  if (absent_nodes.empty() || command.force) return Records{VersionChange{version}};
  return fmt::format("the build of {} is unknown without a connection; --force overrides this",
                     format_node_selectors(absent_nodes));
}

}  // namespace

bool needs_absent_nodes(const Command& command, const ProcessDirectory& processes,
                        const HangPredicate& is_hung, Time now) {
  return !command.force &&
         std::ranges::any_of(
             command.kind == Command::kFinalize ? processes.list_processes() : command.nodes,
             [&](NodeId node) {
               return processes.find_build(node, now) == nullptr ||
                      (command.kind == Command::kRestart && is_hung(node, now));
             });
}

Translation translate_upgrade_command(const Command& command, const LedgerState& ledger,
                                      const ProcessDirectory& processes,
                                      const HangPredicate& is_hung, Time now) {
  if (command.kind == Command::kCancelRestart) {
    if (!ledger.restart.value.is_in_progress()) return "no restart is in progress";
    NodeRestart restart = ledger.restart.value;
    restart.error = "an operator has cancelled it";
    return Records{restart};
  }
  if (ledger.restart.value.is_in_progress())
    return "a restart is in progress; wait for it, or run `talvik ctl restart --cancel`";
  return command.kind == Command::kRestart
             ? translate_restart(command, ledger, processes, is_hung, now)
             : translate_finalize(command, ledger, processes, now);
}

}  // namespace talvik
