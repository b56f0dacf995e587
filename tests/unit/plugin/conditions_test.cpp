#include "talvik/selection.hpp"
#include "unit/plugin/worker_pool_fixture.h"

namespace talvik {
namespace {

using testing::ElementsAre;

class ConditionsTest : public WorkerPoolTest {
 protected:
  ConditionsTest() {
    config_.selection.plugin = get_private_file_path("tests/libconditions_selection.so");
    config_.selection.slots = 1;
  }

  void set_version(uint32_t block, std::string_view version) const {
    std::ofstream(directory_ / ("block-" + std::to_string(block))) << version;
  }

  Verdict select_event(uint32_t block, RunNumber run = 1) {
    if (!pool_) wait_for_start();
    std::optional<Verdict> verdict;
    pool_->submit({.run = run,
                   .event_count = 1,
                   .event_indices = {0},
                   .selection_id = code_.compute_id(),
                   .luminosity_block = block,
                   .trigger_types = {9}},
                  [&](std::span<const EventResult> results, Time) {
                    EXPECT_FALSE(results[0].is_abandoned);
                    verdict = results[0].verdict;
                  });
    wait_until([&] { return verdict.has_value(); });
    return verdict.value();
  }

  void expect_conditions(uint32_t block, std::string_view version, RunNumber run = 1) {
    const Verdict verdict = select_event(block, run);
    ASSERT_FALSE(verdict.error) << "block=" << block;
    EXPECT_EQ(verdict.conditions_version, version);
    const ByteView context = parse_products(verdict.products).value().at(0).data;
    EXPECT_THAT((decode<std::array<uint32_t, 4>>(context).value()),
                ElementsAre(run, block, block, 9));
  }

  std::vector<int> read_loads() const {
    std::ifstream file(directory_ / "loads");
    return {std::istream_iterator<int>(file), {}};
  }
};

TEST_F(ConditionsTest, load_on_each_change_of_block_or_run) {
  for (const uint32_t block : {5, 5, 2, 5}) expect_conditions(block, "v" + std::to_string(block));
  expect_conditions(5, "v5", 2);
  EXPECT_THAT(read_loads(), ElementsAre(5, 2, 5, 5));
}

TEST_F(ConditionsTest, select_nothing_with_a_failed_load) {
  for (const std::string& fault :
       {std::string("fail"), std::string("crash"), std::string(128, 'x'), std::string("\x01")}) {
    set_version(1, fault);
    expect_conditions(0, "v0");
    const Verdict verdict = select_event(1);
    EXPECT_TRUE(verdict.error) << fault;
    EXPECT_EQ(verdict.conditions_version, "");
  }
  set_version(1, std::string(127, 'x'));
  expect_conditions(1, std::string(127, 'x'));
}

TEST_F(ConditionsTest, do_not_charge_a_load_to_the_selection_timeout) {
  config_.selection.timeout = 500ms;
  config_.selection.conditions_timeout = kTestTimeout;
  set_version(1, "slow");
  expect_conditions(0, "v0");
  expect_conditions(1, "slow");
}

TEST_F(ConditionsTest, replace_a_worker_whose_load_hangs) {
  config_.selection.conditions_timeout = 500ms;
  set_version(1, "hang");
  EXPECT_TRUE(select_event(1).error);
  expect_conditions(2, "v2");
  EXPECT_EQ(pool_->get_usage().lost_worker_count, 1);
}

TEST(ConditionsCache, evict_the_block_that_was_used_least_recently) {
  ConditionsCache<uint32_t, 2> cache;
  std::vector<uint32_t> loads;
  for (const uint32_t block : {0, 1, 0, 2, 0, 1}) {
    EXPECT_EQ(cache.get_conditions(1, block, [&] { return loads.emplace_back(block); }), block);
  }
  EXPECT_THAT(loads, ElementsAre(0, 1, 2, 1));
}

}  // namespace
}  // namespace talvik
