#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/data_options.h"
#include "offline/export/run_comparison.h"

namespace talvik {
namespace {

struct CompareOptions {
  RunOptions run;
  std::optional<RunNumber> reference;
  std::filesystem::path reference_directory;
  bool is_json = false;
};

ComparedRun open_compared_run(const RunOptions& options) {
  return {options.open_source(), options.get_run(),
          options.data.is_transferred() ? options.data.directory : std::filesystem::path()};
}

/// Each cluster has its own run numbers. `is_named` means that the user has given the directory.
void check_original(const ComparedRun& run, const ComparedRun& original, bool is_named) {
  if (!is_playback_of(run, original)) {
    throw InputError(fmt::format(
        "run={} is a playback of another cluster's run={}; give the directory of that with "
        "--reference-data",
        run.index.start.run, original.index.start.run));
  }
  if (is_named || (run.playback && run.playback->run_unix_time_ns)) return;
  throw InputError(fmt::format(
      "run={} has no playback.run_unix_time_ns that identifies its original; give --reference or "
      "--reference-data",
      run.index.start.run));
}

int print_comparison(const CompareOptions& options) {
  const ComparedRun run = open_compared_run(options.run);
  RunOptions reference{options.run.data, options.reference};
  if (!reference.run && run.playback) reference.run = run.playback->run;
  if (!reference.run) {
    throw InputError(
        fmt::format("--reference is required, because run={} is no playback", run.index.start.run));
  }
  if (!options.reference_directory.empty()) reference.data = {options.reference_directory};
  const ComparedRun reference_run = open_compared_run(reference);
  if (!options.reference) check_original(run, reference_run, !options.reference_directory.empty());
  const nlohmann::json comparison = compare_runs(run, reference_run);
  fmt::print("{}",
             options.is_json
                 ? comparison.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                 : format_comparison(comparison));
  return 0;
}

SubcommandAction define_compare(CLI::App& parser) {
  const auto options = std::make_shared<CompareOptions>();
  options->run.add_options(parser);
  parser.add_option("--reference", options->reference,
                    "The run to compare with. Default: the one that --run has played back");
  parser.add_option("--reference-data", options->reference_directory,
                    "The directory that has the reference, if that is another one");
  parser.add_flag("--json", options->is_json, "Print one line of JSON");
  return [options] { return print_comparison(*options); };
}

const bool kRegistered = register_subcommand(
    "compare", "Compare the rate, bytes and CPU time of each path in two runs", define_compare);

}  // namespace
}  // namespace talvik
