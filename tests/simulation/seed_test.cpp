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

}  // namespace
}  // namespace talvik::simulation
