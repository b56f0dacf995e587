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

TEST_F(ConditionsTest, record_the_version_with_which_select_has_crashed) {
  set_version(1, "crash_in_select");
  const Verdict verdict = select_event(1);
  EXPECT_TRUE(verdict.error);
  EXPECT_EQ(verdict.conditions_version, "crash_in_select");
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

TEST_F(ConditionsTest, give_a_load_its_full_timeout_after_others_have_timed_out) {
  config_.selection.timeout = 500ms;
  config_.selection.conditions_timeout = 4s;
  set_version(1, "hang");
  set_version(2, "slow");
  EXPECT_TRUE(select_event(1).error);
  EXPECT_TRUE(select_event(1).error);
  expect_conditions(2, "slow");
}

TEST(ConditionsCache, evict_the_block_that_was_used_least_recently) {
  ConditionsCache<uint32_t, 2> cache;
  std::vector<uint32_t> loads;
  for (const uint32_t block : {0, 1, 0, 2, 0, 1}) {
    EXPECT_EQ(cache.get_conditions(1, block, [&] { return loads.emplace_back(block); }), block);
  }
  EXPECT_THAT(loads, ElementsAre(0, 1, 2, 1));
}

TEST(ConditionsCache, prefetch_one_block_without_blocking_the_caller) {
  std::promise<int> database;
  ConditionsCache<int> cache;
  const auto is_current = [](int) { return true; };
  const auto load = [] { return -1; };
  cache.prefetch_conditions(
      1, 8, [&] { return database.get_future().get(); }, is_current);
  cache.prefetch_conditions(
      1, 9, [] { return 9; }, is_current);
  EXPECT_EQ(cache.get_conditions(1, 9, load), -1);
  EXPECT_EQ(cache.get_conditions(2, 8, load), -1);
  database.set_value(8);
  EXPECT_EQ(cache.get_conditions(1, 8, load), 8);
  EXPECT_EQ(cache.get_conditions(1, 8, load), 8);
  cache.prefetch_conditions(
      1, 3, [] { return 3; }, is_current);  // As for a backlog.
  cache.prefetch_conditions(
      2, 1, [] { return 1; }, is_current);
  EXPECT_EQ(cache.get_conditions(1, 3, load), -1);
  EXPECT_EQ(cache.get_conditions(2, 1, load), 1);
}

TEST(ConditionsCache, load_again_after_a_stale_or_failed_prefetch) {
  ConditionsCache<int> cache;
  int version = 1;
  const auto is_current = [&](int loaded_version) { return loaded_version == version; };
  cache.prefetch_conditions(
      1, 1, [] { return 1; }, is_current);
  version = 2;
  EXPECT_EQ(cache.get_conditions(1, 1, [&] { return version; }), 2);
  cache.prefetch_conditions(
      1, 2, []() -> int { throw std::runtime_error("unpublished"); }, is_current);
  EXPECT_EQ(cache.get_conditions(1, 2, [&] { return version; }), 2);
}

// make_selection_plugin_v2 then refuses to compile, and does not omit the member silently.
TEST(ConditionsDetectionTest, detect_member_that_returns_no_version) {
  struct Selection {
    void load_conditions(uint32_t /*run*/, uint32_t /*luminosity_block*/) {}
  };
  EXPECT_TRUE(detail::kLoadsConditions<Selection>);
}

TEST(ConditionsDetectionTest, detect_members_that_cannot_be_called) {
  class PrivateMembers {
    [[maybe_unused]] std::string load_conditions(uint32_t /*run*/, uint32_t /*luminosity_block*/) {
      return {};
    }
    [[maybe_unused]] void end_run(uint32_t /*run*/) {}
  };
  struct OtherParameters {
    std::string load_conditions(uint32_t /*luminosity_block*/) { return {}; }
  };
  struct Derived : private OtherParameters {};
  EXPECT_TRUE(detail::kLoadsConditions<PrivateMembers>);
  EXPECT_TRUE(detail::kEndsRuns<PrivateMembers>);
  EXPECT_FALSE(detail::kEndsBlocks<PrivateMembers>);
  EXPECT_TRUE(detail::kLoadsConditions<OtherParameters>);
  EXPECT_TRUE(detail::kLoadsConditions<Derived>);
}

}  // namespace
}  // namespace talvik
