// Whatever a selection returns or overwrites, each event gets its true verdict or an error, and the
// filter continues.
#include <fmt/core.h>

#include <random>

#include "plugin/selection/task_queue.h"
#include "unit/plugin/worker_pool_fixture.h"

namespace talvik {
namespace {

// See tests/plugins/corrupting_selection.cpp.
constexpr EventNumber kCorruptedEvent = 3;
constexpr std::array kCommonFields{
    "table.result",  "table.abi_version", "table.name",       "table.version",    "table.create",
    "table.destroy", "table.select",      "table.path_count", "table.path_names", "table.path_name",
    "create.result", "create.error",      "select.result",    "select.paths"};
constexpr std::array kAbi2Fields{"table.struct_size",
                                 "table.describe",
                                 "table.reinitialize_after_fork",
                                 "describe.struct_size",
                                 "describe.path_count",
                                 "describe.path_names",
                                 "describe.version",
                                 "reinitialize_after_fork.result",
                                 "reinitialize_after_fork.error",
                                 "select.error",
                                 "select.next_paths",
                                 "select.output.struct_size",
                                 "select.output.path_count",
                                 "select.output.path_bits",
                                 "select.output.add_product",
                                 "select.output.error",
                                 "select.output.error_capacity",
                                 "select.output.host",
                                 "select.product.name",
                                 "select.product.data",
                                 "select.product.size"};

class CorruptFieldTest : public WorkerPoolTest,
                         public testing::WithParamInterface<std::tuple<const char*, const char*>> {
 protected:
  /// Returns true if the selection did not start, or an event got an error.
  bool run_with_corruption(uint64_t and_mask, uint64_t xor_mask) {
    const auto [library, field] = GetParam();
    const std::string corruption = fmt::format("{} {} {}", field, and_mask, xor_mask);
    SCOPED_TRACE(corruption);
    pool_.reset();
    verdicts_.clear();
    submitted_count_ = 0;
    setenv("TALVIK_TEST_CORRUPTION", corruption.c_str(), 1);
    config_.selection.plugin =
        get_private_file_path(fmt::format("tests/lib{}_selection.so", library));
    config_.selection.slots = 1;
    config_.selection.spare_workers = 0;
    if (const SelectionState state = wait_for_start(); state.phase == SelectionState::kFailed) {
      EXPECT_NE(state.error, "");
      return true;
    }
    submit_job(std::vector<Script>(6));
    wait_for_verdicts();
    EXPECT_EQ(abandoned_count_, 0);
    bool has_error = false;
    for (const auto& [event, verdict] : verdicts_) {
      has_error |= verdict.error;
      if (verdict.error) {
        EXPECT_TRUE(event == kCorruptedEvent || !corruption.starts_with("select."))
            << "event=" << event;
        continue;
      }
      EXPECT_EQ(get_path_mask(verdict.fired_paths), 1 << event % 2) << "event=" << event;
      Bytes expected_products;
      if (!std::string_view(library).starts_with("abi1"))
        append_product(expected_products, {"event", view_object(event)});
      EXPECT_EQ(verdict.products, expected_products) << "event=" << event;
    }
    return has_error;
  }
};

// A low bit is not flipped alone, because that can give another valid value, such as another path.
TEST_P(CorruptFieldTest, refuse_the_selection_or_fail_the_event) {
  const std::string_view field = std::get<1>(GetParam());
  std::mt19937_64 generator(compute_crc64(view_text(field)) + GTEST_FLAG_GET(random_seed));
  bool is_detected = run_with_corruption(0, UINT64_MAX);
  // For these, 0 is a valid verdict or product.
  if (field != "select.paths" && field != "select.product.size")
    is_detected |= run_with_corruption(0, 0);
  is_detected |= run_with_corruption(UINT64_MAX, generator());
  is_detected |= run_with_corruption(UINT64_MAX, (uint64_t{1} << 32 | 1) << (8 + generator() % 24));
  // The host knows the size of its own struct.
  EXPECT_EQ(is_detected, field != "describe.struct_size");
}

INSTANTIATE_TEST_SUITE_P(BothAbis, CorruptFieldTest,
                         testing::Combine(testing::Values("abi1_corrupting", "corrupting"),
                                          testing::ValuesIn(kCommonFields)));
INSTANTIATE_TEST_SUITE_P(Abi2, CorruptFieldTest,
                         testing::Combine(testing::Values("corrupting"),
                                          testing::ValuesIn(kAbi2Fields)));

class StrayWriteTest : public WorkerPoolTest,
                       public testing::WithParamInterface<std::tuple<WorkerStart, bool>> {
 protected:
  ~StrayWriteTest() override { unsetenv("LD_PRELOAD"); }
};

TEST_P(StrayWriteTest, fail_only_the_event_that_writes_to_the_queue) {
  const auto [worker_start, hides_protection_keys] = GetParam();
  config_.selection.worker_start = worker_start;
  if (hides_protection_keys)
    setenv("LD_PRELOAD", get_private_file_path("tests/libno_protection_keys.so").c_str(), 1);
  std::vector<Script> scripts(40);
  scripts[17] = Script::kOverwriteQueue;
  submit_job(scripts);
  wait_for_verdicts();
  expect_errors_only_for({17});
  EXPECT_LE(read_attempts(17).size(), 2);
  wait_until([&] { return pool_->get_usage().lost_worker_count > 0; });
  EXPECT_LE(pool_->get_usage().lost_worker_count, 2) << "the write was not prevented";
}

INSTANTIATE_TEST_SUITE_P(, StrayWriteTest,
                         testing::Combine(testing::Values(WorkerStart::kFork, WorkerStart::kSpawn),
                                          testing::Bool()));

class CorruptQueueTest : public WorkerPoolTest {
 protected:
  /// Returns the queue as this process, the filter, maps it.
  static TaskQueue& find_queue() {
    std::ifstream file("/proc/self/maps");
    std::string line;
    while (std::getline(file, line) && line.find("talvik-tasks") == std::string::npos) {
    }
    return *reinterpret_cast<TaskQueue*>(std::stoull(line, nullptr, 16));  // NOLINT(*-int-to-ptr)
  }
};

TEST_F(CorruptQueueTest, fail_only_the_event_whose_thread_overwrites_the_queue) {
  config_.selection.worker_threads = 4;
  std::vector<Script> scripts(40);
  scripts[1] = Script::kOverwriteUnprotectedQueue;
  submit_job(scripts);
  wait_for_verdicts();
  expect_errors_only_for({1});
  EXPECT_EQ(read_attempts(1).size(), 2);
  wait_until(
      [&] { return pool_->get_usage().lost_worker_count > 1 && pool_->get_slot_count() == 4; });
  submit_job(std::vector<Script>(10));
  wait_for_verdicts();
  expect_errors_only_for({1});
}

// A background thread of a plug-in could make such a write between two events.
TEST_F(CorruptQueueTest, give_no_wrong_verdict_after_a_random_write) {
  constexpr size_t kEventCount = 6;
  config_.selection.slots = 2;
  size_t lost_worker_count = 0;
  for (int index = 0; index < 32; ++index) {
    const int seed = 32 * GTEST_FLAG_GET(random_seed) + index;
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 generator(seed);
    remove(directory_ / "gate");
    pool_.reset();
    submit_job(std::vector(kEventCount, Script::kWaitForGate));
    wait_until([&] { return !read_attempts(submitted_count_ - kEventCount + 1).empty(); });
    // Each of these has its used fields in its first 64 bytes, and a task has its result after
    // that.
    auto* target =
        index % 2 == 0
            ? reinterpret_cast<uint8_t*>(&find_queue())
            : reinterpret_cast<uint8_t*>(&find_queue().get_task(generator() % kEventCount));
    target += generator() % 64;
    const size_t size = size_t{1} << generator() % 5;
    std::memset(target, generator() % 2 == 0 ? 0 : static_cast<uint8_t>(generator()), size);
    open_gate();
    wait_for_verdicts();
    expect_errors_only_for({});
    lost_worker_count += pool_->get_usage().lost_worker_count;
  }
  EXPECT_GT(lost_worker_count, 0);
}

TEST_F(CorruptQueueTest, repeat_an_event_whose_finished_result_is_overwritten) {
  submit_job({Script::kReturn, Script::kReturn});
  Task& task = find_queue().get_task(1);
  for (const Time deadline = get_monotonic_time() + kTestTimeout; task.state != TaskState::kDone;
       usleep(1000)) {
    ASSERT_LT(get_monotonic_time(), deadline);
  }
  task.result.path_bits[0] = 0;
  wait_for_verdicts();
  expect_errors_only_for({});
  EXPECT_EQ(read_attempts(1).size(), 2);
}

}  // namespace
}  // namespace talvik
