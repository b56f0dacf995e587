#pragma once

#include <cstdio>

#include "talvik/reader.h"

namespace talvik {

struct DumpOptions {
  EventSpan span;
  std::optional<std::string> stream;
  uint64_t max_event_count = UINT64_MAX;
  bool list_fragments = false;
  size_t payload_byte_count = 16;  ///< Printed in hexadecimal for each listed fragment.
};

/// Prints one line for each stored event. Returns the number of events.
uint64_t dump_events(const RunReader& run, const DumpOptions& options, std::FILE* output);
/// Prints one line for each raw fragment, up to `options.max_event_count`.
void dump_raw_fragments(const RunReader& run, const DumpOptions& options, std::FILE* output);

}  // namespace talvik
