#pragma once

#include <map>
#include <string>
#include <vector>

#include "calorimeter.h"

namespace dijet {

/// Simulates the regions of one source: those with `region % source_count == source`.
class Digitizer {
 public:
  /// Reads the HepMC3 ASCII file at `path`. Throws std::runtime_error if it has no event.
  Digitizer(const std::string& path, uint32_t source, uint32_t source_count);

  /// Returns the hits of collision `event % collision count`, smeared with the energy resolution.
  /// The result is a pure function of the arguments and the file.
  std::vector<Hit> digitize_event(uint32_t run, uint64_t event) const;

 private:
  std::vector<std::map<uint16_t, double>> collisions_;  // Transverse energy in GeV, by cell.
};

}  // namespace dijet
