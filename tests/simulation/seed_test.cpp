#include <gtest/gtest.h>

#include "base/assert.h"
#include "simulation/random_scenario.h"
#include "simulation/simulator.h"

namespace talvik::simulation {
namespace {

TEST(Seed, ReplayExactly) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const SeedResult first = run_seed(seed);
    const SeedResult second = run_seed(seed);
    EXPECT_EQ(first.digest, second.digest) << "seed=" << seed;
    EXPECT_EQ(first.statistics.step_count, second.statistics.step_count) << "seed=" << seed;
    EXPECT_NE(first.digest, run_seed(seed + 1).digest) << "seed=" << seed;
  }
}

TEST(Seed, FailWithMessageOfAssertion) {
  Simulator simulator(0, false);
  simulator.schedule(1ms, [&] { TALVIK_ASSERT(simulator.has_failed(), "event={}", 42); });
  simulator.run_for(2ms);
  EXPECT_TRUE(simulator.get_failure().starts_with("assertion:"));
  EXPECT_NE(simulator.get_failure().find("event=42"), std::string::npos);
}

// Each of these once failed (journal/simulator.md).
TEST(Seed, PassRegressionSeeds) {
  for (const uint64_t seed :
       {2,     11,    125,   258,  1312, 1495, 1574, 1625, 1697,  1873,  6171,  14152,
        14368, 14922, 25103, 2020, 2268, 3147, 5813, 7131, 10333, 19665, 77981, 20738}) {
    EXPECT_EQ(run_seed(seed).failure, "") << "seed=" << seed;
  }
}

}  // namespace
}  // namespace talvik::simulation
