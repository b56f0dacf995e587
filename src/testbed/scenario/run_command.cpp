#include "testbed/scenario/run_command.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "config/load.h"
#include "offline/audit/report.h"
#include "testbed/scenario/report_file.h"
#include "testbed/scenario/scenario_runner.h"

namespace talvik {
namespace {

struct RunResult {
  std::vector<RunNumber> runs;
  nlohmann::json measurements = nlohmann::json::object();
  std::optional<std::string> error;
};

void refuse_disk_faults(const Config& config, const std::filesystem::path& directory) {
  for (const FaultConfig& fault : config.scenario.faults) {
    const bool is_readout =
        fault.target.kind != NodeSelector::Kind::kRack && fault.target.role == Role::kReadout;
    if (fault.disk == DiskState::kIntact || is_readout) continue;
    throw InputError(
        fmt::format("{} holds the data of earlier runs, which the fault with target=\"{}\" and "
                    "disk=\"{}\" would erase; use a new data directory",
                    directory.string(), format_node_selector(fault.target),
                    fault.disk == DiskState::kOld ? "old" : "empty"));
  }
}

/// No node is left when this returns or throws.
RunResult take_runs(const Deployment& deployment, Console& console) {
  ScenarioRunner runner(deployment, console);
  runner.start_cluster();
  RunResult result;
  try {
    runner.take_runs();
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (runner.get_runs().empty()) throw;
    result.error = error.what();
    console.print_message(error.what());
  }
  runner.stop_cluster();
  result.runs = runner.get_runs();
  runner.add_to_report(result.measurements);
  return result;
}

}  // namespace

int run_scenario(const ScenarioRunOptions& options) {
  const Config config = load_config(options.scenario, options.overrides);
  if (!options.report.empty()) check_report_path(options.report, options.data_directory);
  PlacementOptions placement{
      .check_continuation = [&] { refuse_disk_faults(config, options.data_directory); }};
  if (needs_private_network(config)) {
    enter_private_network();
    placement.get_address = get_private_address;
  }
  Console console;
  Deployment deployment = deploy_scenario(config, options.data_directory, placement, console);
  deployment.applies_fragment_faults = !config.scenario.faults.empty();
  const RunResult result = take_runs(deployment, console);

  console.print_message("auditing " + deployment.data_directory.string());
  nlohmann::json report;
  try {
    report = create_report(deployment.data_directory, {.runs = result.runs});
  } catch (const InputError& error) {
    throw std::runtime_error(error.what());  // The directory is this run's output, not user input.
  }
  report.update(result.measurements);
  if (result.error) {
    report["audit"]["ok"] = false;
    report["audit"]["errors"].push_back(*result.error);
  }
  fmt::print("{}", format_summary(report));
  if (!options.report.empty()) write_report(options.report, report);
  return report["audit"]["ok"].get<bool>() ? 0 : 1;
}

}  // namespace talvik
