#include "cli/subcommand.h"
#include "deploy/signals.h"
#include "testbed/bench/bench_command.h"

namespace talvik {
namespace {

SubcommandAction define_bench(CLI::App& parser) {
  auto options = std::make_shared<BenchOptions>();
  parser.add_option("scenario", options->scenario, "The scenario file")->required();
  parser.add_option("--report", options->report, "Write the confirming run's report to this file");
  parser.add_option("--set", options->overrides, "Override a key: TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  parser.add_option("--start-rate", options->start_rate, "The first rate; default: trigger.rate");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--data", options->parent_directory, "Where each run's directory is created");
  parser.add_option("--probe-duration", options->probe_duration, "The length of a probe");
  parser.add_option("--confirm-duration", options->confirm_duration,
                    "The length of each of the three confirming runs");
  parser.add_option("--precision", options->precision, "The relative step at which to stop")
      ->check(CLI::Range(0.005, 1.0));
  return [options] { return run_interruptible([&] { return search_rated_rate(*options); }); };
}

const bool kRegistered =
    register_subcommand("bench", "Search for the rated rate of a scenario", define_bench);

}  // namespace
}  // namespace talvik
