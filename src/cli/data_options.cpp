#include "cli/data_options.h"

#include <spdlog/sinks/stdout_sinks.h>

#include <thread>

#include "base/log.h"

#include "base/system.h"
#include "config/load.h"
#include "offline/reader/ledger.h"
#include "offline/reader/transferred/transferred_run.h"
#include "service/control/client.h"

namespace talvik {
namespace {

constexpr Duration kStatusTimeout = 1s;
constexpr Duration kArchiveTimeout = 5s;
constexpr Duration kArchivePollInterval = 20ms;

/// The selection logs its exceptions, and stdout may carry CSV or JSON.
void redirect_log() {
  if (!spdlog::get("talvik")) spdlog::set_default_logger(spdlog::stderr_logger_mt("talvik"));
}

/// The archives get a command shortly after its confirmation.
void wait_for_archives(DataSource& source, const Config& cluster) {
  try {
    const std::optional<ClusterStatus> status = ControlClient(cluster).get_status(kStatusTimeout);
    if (!status) return;
    source.last_run = status->run;
    const Time deadline = get_monotonic_time() + kArchiveTimeout;
    for (;; std::this_thread::sleep_for(kArchivePollInterval)) {
      const uint64_t sequence = Ledger(source).get_summary().position.sequence;
      if (sequence >= status->sequence) return;
      if (get_monotonic_time() < deadline) continue;
      return fmt::print(stderr,
                        "talvik: the result may be outdated: the storage nodes that answer have "
                        "archived sequence={}, but the outcome log has sequence={}\n",
                        sequence, status->sequence);
    }
  } catch (const std::runtime_error&) {
    // The command reports an unreadable ledger in its own way.
  }
}

}  // namespace

void DataOptions::add_options(CLI::App& parser) {
  CLI::Option* local =
      parser.add_option("directory", directory, "A data directory, or output of talvik transfer");
  parser.add_option("--config", cluster_file, "Read from the running nodes of this cluster file")
      ->excludes(local);
}

bool DataOptions::is_transferred() const {
  redirect_log();
  return !directory.empty() && !is_data_directory(directory);
}

DataSource DataOptions::open_source() const {
  DataSource source = open_nodes();
  if (!cluster_file.empty()) wait_for_archives(source, load_config(cluster_file));
  return source;
}

DataSource DataOptions::open_nodes() const {
  redirect_log();
  if (!cluster_file.empty()) return open_cluster_source(load_config(cluster_file));
  if (directory.empty()) throw InputError("expected a data directory or --config CLUSTER_FILE");
  return open_local_source(directory);
}

void RunOptions::add_options(CLI::App& parser) {
  data.add_options(parser);
  parser.add_option("--run", run, "The run number");
}

RunNumber RunOptions::get_run() const {
  if (run) return *run;
  if (data.is_transferred()) {
    const std::vector<RunNumber> runs = list_transferred_runs(data.directory);
    if (runs.size() == 1) return runs.front();
  }
  throw InputError("--run is required");
}

DataSource RunOptions::open_source() const {
  if (!data.is_transferred()) return data.open_source();
  return open_local_source(get_transferred_records(data.directory, get_run()));
}

RunReader RunOptions::open_run() const {
  if (data.is_transferred()) return {data.directory, get_run()};
  RunReader reader(data.open_source(), get_run());
  warn_if_open(reader.get_info());
  return reader;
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
