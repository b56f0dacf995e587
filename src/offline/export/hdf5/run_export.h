#pragma once

#include "talvik/reader.h"

namespace talvik {

struct ExportOptions {
  std::filesystem::path output;
  EventSpan span;
  std::optional<std::string> stream;  ///< Restricts the events, but not the outcomes.
  bool outcomes_only = false;
};

struct ExportCounts {
  uint64_t outcome_count = 0;
  uint64_t event_count = 0;
};

/// Writes the HDF5 layout of docs/reference/data-access.md. `options.output` appears only when it
/// is complete. Throws InputError if it exists or cannot be created.
ExportCounts export_run(const RunReader& run, const ExportOptions& options);

}  // namespace talvik
