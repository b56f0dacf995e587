#include "cli/data_options.h"
#include "offline/audit/outcome_csv.h"

namespace talvik {
namespace {

SubcommandAction define_outcomes(CLI::App& parser) {
  const auto options = std::make_shared<RunOptions>();
  options->add_options(parser);
  return [options] {
    const ErrorList errors = write_outcome_csv(options->open_source(), options->get_run(), stdout);
    for (const std::string& message : errors.messages) fmt::print(stderr, "talvik: {}\n", message);
    return errors.count == 0 ? 0 : 1;
  };
}

const bool kRegistered =
    register_subcommand("outcomes", "Print the outcome of each event as CSV", define_outcomes);

}  // namespace
}  // namespace talvik
