// Runs the same digitization and selection in one process, without Talvik, and prints the number of
// each accepted event.
#include <iostream>

#include "digitizer.h"
#include "dijet_trigger.h"

int main(int argc, char** argv) {
  constexpr int kBadInputStatus = 2;
  if (argc != 5) {
    std::cerr << "usage: select_offline HEPMC_FILE MIN_JET_PT_GEV RUN EVENT_COUNT\n";
    return kBadInputStatus;
  }
  try {
    const dijet::Digitizer digitizer(argv[1], 0, 1);
    const dijet::DijetTrigger trigger(std::stod(argv[2]));
    const uint32_t run = std::stoul(argv[3]);
    const uint64_t event_count = std::stoull(argv[4]);
    for (uint64_t event = 0; event < event_count; ++event) {
      const std::vector<dijet::Jet> jets = trigger.find_jets(digitizer.digitize_event(run, event));
      const std::vector<uint32_t> paths = trigger.find_paths(jets);
      if (!paths.empty() && paths.front() != dijet::kSoftDijetPath) std::cout << event << '\n';
    }
  } catch (const std::exception& error) {
    std::cerr << "select_offline: " << error.what() << '\n';
    return kBadInputStatus;
  }
}
