#include "offline/export/replay.h"

#include "cli/data_options.h"

namespace talvik {
namespace {

SubcommandAction define_replay(CLI::App& parser) {
  const auto run = std::make_shared<RunOptions>();
  const auto options = std::make_shared<ReplayOptions>();
  run->add_options(parser);
  add_event_options(parser, options->span, options->stream);
  parser.add_option("--plugin", options->plugin, "A selection plug-in. Default: that of the run");
  parser.add_option("--set", options->overrides, "Override TABLE.KEY=VALUE of the run's settings")
      ->allow_extra_args(false);
  parser.add_flag("--include-errors", options->include_errors,
                  "Also replay the events with selection_error, which may hang the plug-in");
  return [run, options] {
    const ReplayCounts counts = replay_run(run->open_run(), *options, stdout);
    std::fflush(stdout);
    fmt::print(stderr, "{} events replayed, {} with a different verdict, {} skipped\n",
               counts.replayed, counts.different, counts.skipped);
    if (counts.different_conditions > 0) {
      fmt::print(stderr, "{} events with different conditions: {}\n", counts.different_conditions,
                 counts.first_conditions_difference);
    }
    const bool has_skipped_all = counts.replayed == 0 && counts.skipped > 0;
    return counts.different + counts.different_conditions == 0 && !has_skipped_all ? 0 : 1;
  };
}

const bool kRegistered = register_subcommand(
    "replay", "Run a selection on stored events and compare the verdicts", define_replay);

}  // namespace
}  // namespace talvik
