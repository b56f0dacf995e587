#include "cli/data_options.h"

#include <spdlog/sinks/stdout_sinks.h>
#include "base/log.h"

#include "config/load.h"

namespace talvik {

void DataOptions::add_options(CLI::App& parser) {
  CLI::Option* local = parser.add_option("directory", directory, "A data directory on this host");
  parser.add_option("--config", cluster_file, "Read from the running nodes of this cluster file")
      ->excludes(local);
}

DataSource DataOptions::open_source() const {
  // The selection logs its exceptions, and stdout may carry CSV or JSON.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("talvik"));
  if (!cluster_file.empty()) return open_cluster_source(load_config(cluster_file));
  if (directory.empty()) throw InputError("expected a data directory or --config CLUSTER_FILE");
  return open_local_source(directory);
}

void RunOptions::add_options(CLI::App& parser) {
  data.add_options(parser);
  parser.add_option("--run", run, "The run number")->required();
}

void add_lost_trigger_option(CLI::App& parser, bool& allowed) {
  parser.add_flag("--allow-lost-trigger-record", allowed,
                  "Take the ledger's counts where the trigger record is missing");
}

void add_event_options(CLI::App& parser, EventSpan& span, std::optional<std::string>& stream) {
  parser.add_option("--first-event", span.first_event, "Skip the events before this one")
      ->check(CLI::NonNegativeNumber);
  parser.add_option("--end-event", span.end_event, "Stop before this event")
      ->check(CLI::NonNegativeNumber);
  parser.add_option("--stream", stream, "Only the events with this stream tag");
}

}  // namespace talvik
