// The audit and the run report, recounted from the trigger record, the ledger and the event files.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "base/types.h"

namespace talvik {

struct DataSource;

struct ReportOptions {
  std::vector<RunNumber> runs;  ///< Empty means every run.
  /// Without it, no event file is read and the report has no "audit" member.
  bool audit = true;
  /// The most rejected events per run whose verdict is recomputed, at equal intervals. The default
  /// is as many as fit in about 2 GB of generated data, and at least 2,000.
  std::optional<uint64_t> rejected_sample_size;
  /// Replaces a missing or truncated trigger record by the ledger's luminosity block, with a
  /// warning. It lets runs pass after the trigger's disk was replaced. It is off because those
  /// events then have no independent count; a scenario that replaces that disk implies it
  /// (journal/audit.md).
  bool allow_lost_trigger_record = false;
  /// Destinations of `talvik transfer`, each of which must hold every kept event of the runs.
  std::vector<std::filesystem::path> destinations;
  /// Without it, each luminosity block has null as its "paths", which can take gigabytes.
  bool has_block_paths = true;
};

/// Returns the report of docs/reference/audit.md for the nodes' directories below `data_directory`.
/// Damage is reported in `report["audit"]` as {"ok": false, "errors": [...]}. The caller adds what
/// files do not record: process_count, cpu_seconds, peak_filter_bytes and link_drops. Throws
/// InputError if `data_directory` is not a data directory or lacks one of `options.runs`.
nlohmann::json create_report(const std::filesystem::path& data_directory,
                             const ReportOptions& options);

/// Like create_report, for the runs at `destination`, from their own records and stream files.
nlohmann::json create_destination_report(const std::filesystem::path& destination,
                                         const ReportOptions& options);

nlohmann::json create_report(const DataSource& source, const ReportOptions& options);

/// Returns `report` as lines of text for a terminal, with the audit's result last.
std::string format_summary(const nlohmann::json& report);
/// Returns a table with one line for each luminosity block of `report`.
std::string format_luminosity_table(const nlohmann::json& report);

}  // namespace talvik
