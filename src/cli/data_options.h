#pragma once

#include "cli/subcommand.h"
#include "offline/audit/data_source.h"
#include "talvik/reader.h"

namespace talvik {

/// The arguments that say where a subcommand reads data: DIRECTORY or --config FILE.
struct DataOptions {
  std::filesystem::path directory;
  std::filesystem::path cluster_file;

  /// This object must outlive the parsing.
  void add_options(CLI::App& parser);
  /// Throws InputError if neither argument was given.
  DataSource open_source() const;
};

/// DataOptions and a required --run.
struct RunOptions {
  DataOptions data;
  RunNumber run = 0;

  void add_options(CLI::App& parser);
  DataSource open_source() const { return data.open_source(); }
  RunReader open_run() const { return {open_source(), run}; }
};

void add_lost_trigger_option(CLI::App& parser, bool& allowed);

/// Adds --first-event, --end-event and --stream.
void add_event_options(CLI::App& parser, EventSpan& span, std::optional<std::string>& stream);

}  // namespace talvik
