#include "testbed/scenario/run_command.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "config/load.h"
#include "deploy/cluster_driver.h"
#include "offline/audit/report.h"
#include "testbed/scenario/report_file.h"

namespace talvik {
namespace {

struct RunResult {
  std::vector<RunNumber> runs;
  nlohmann::json measurements = nlohmann::json::object();
  std::optional<std::string> error;
};

/// No node is left when this returns or throws.
RunResult take_runs(const Deployment& deployment, Console& console) {
  SignalReceiver signals;
  ClusterDriver driver(deployment, signals, console);
  driver.start_nodes(find_joining_nodes(deployment.config));
  driver.wait_for_cluster();
  RunResult result;
  try {
    driver.take_runs();
  } catch (const Interrupted&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (driver.get_runs().empty()) throw;
    result.error = error.what();
    console.print_message(error.what());
  }
  driver.stop_cluster();
  result.runs = driver.get_runs();
  driver.add_to_report(result.measurements);
  return result;
}

}  // namespace

int run_scenario(const RunOptions& options) {
  const Config scenario = load_config(options.scenario, options.overrides);
  if (!options.report.empty()) check_report_path(options.report, options.data_directory);
  Console console;
  const Deployment deployment =
      deploy_scenario(scenario, options.data_directory, PortChoice::kAny, console);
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
