#include <fmt/core.h>

#include "cli/data_options.h"
#include "config/syntax/units.h"
#include "offline/export/playback_sample.h"

namespace talvik {
namespace {

SubcommandAction define_playback(CLI::App& parser) {
  const auto run = std::make_shared<RunOptions>();
  const auto options = std::make_shared<SampleOptions>();
  CLI::App& prepare = *parser.require_subcommand(1)->add_subcommand(
      "prepare", "Write one file for each source, and print the [playback] table for them");
  run->add_options(prepare);
  add_event_options(prepare, options->span, options->stream);
  prepare.add_option("--to", options->directory, "A new directory for the files")->required();
  return [run, options] {
    const PreparedSample sample = prepare_sample(run->open_run(), *options);
    fmt::print(stderr, "{} events with {} in {} luminosity blocks; {} skipped\n",
               sample.event_count, format_size(sample.payload_bytes), sample.playback.blocks.size(),
               sample.skipped_count);
    fmt::print("{}", format_playback_table(sample.playback));
    return 0;
  };
}

const bool kRegistered = register_subcommand(
    "playback", "Prepare recorded events as the input of a cluster", define_playback);

}  // namespace
}  // namespace talvik
