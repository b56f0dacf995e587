#include "cli/data_options.h"
#include "offline/export/hdf5/run_export.h"

namespace talvik {
namespace {

SubcommandAction define_export(CLI::App& parser) {
  const auto run = std::make_shared<RunOptions>();
  const auto options = std::make_shared<ExportOptions>();
  run->add_options(parser);
  parser.add_option("-o,--output", options->output, "The HDF5 file; it must not exist")->required();
  add_event_options(parser, options->span, options->stream);
  parser.add_flag("--outcomes-only", options->outcomes_only, "Omit the stored events");
  return [run, options] {
    const ExportCounts counts = export_run(run->open_run(), *options);
    fmt::print("Wrote {} outcomes and {} events to {}\n", counts.outcome_count, counts.event_count,
               options->output.string());
    return 0;
  };
}

const bool kRegistered = register_subcommand("export", "Write a run as HDF5", define_export);

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) { return talvik::run_subcommand(argc, argv); }
