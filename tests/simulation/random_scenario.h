#pragma once

#include <cstdint>
#include <string>

namespace talvik::simulation {

struct SeedStatistics {
  uint64_t step_count = 0;
  uint64_t simulated_ms = 0;
  uint64_t fault_count = 0;
  uint64_t run_count = 0;
  uint64_t event_count = 0;
  uint64_t incomplete_count = 0;
  uint64_t epoch_count = 0;
  uint64_t relocation_count = 0;
  uint64_t recovery_count = 0;  ///< Automatic masks, unmasks and resyncs.
  uint64_t guest_count = 0;     ///< Events that a builder sent to another filter of its pool.
};

struct SeedResult {
  std::string failure;  ///< The first violation; empty if there was none.
  uint64_t digest = 0;  ///< A hash of every message and commit, with its time.
  SeedStatistics statistics;
};

/// The seeds from this one on take their runs with reduced streams.
inline constexpr uint64_t kFirstReducedSeed = 1'000'000'000;

/// Draws a configuration, a workload and faults from `seed`, and checks safety and progress.
SeedResult run_seed(uint64_t seed, bool is_tracing = false);

}  // namespace talvik::simulation
