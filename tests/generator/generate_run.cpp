// Writes the data directory of a 100 kHz run without taking it, to time the audit and the readers
// at sizes that the machine cannot take. It holds one copy of the kept events in memory.
#include <fmt/core.h>

#include "config/load.h"
#include "unit/audit/single_outcomes.h"

int main(int argc, char** argv) {
  using namespace talvik;
  if (argc < 4 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: {} NEW_DIRECTORY SCENARIO EVENT_COUNT [TABLE.KEY=VALUE]...\n",
               argv[0]);
    return 2;
  }
  const RunShape shape{.scenario = load_config(argv[2], {argv + 4, argv + argc}).text,
                       .event_count = std::stoull(argv[3]),
                       .trigger_period = 10us,
                       .block_size = 64,
                       .chunk_size = 1000,
                       .luminosity_block_size = 1'000'000};
  RecordedRun run(shape);
  decide_events_singly(run);
  run.write_files(argv[1]);
  return 0;
}
