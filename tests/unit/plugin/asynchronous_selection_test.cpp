#include "format/histogram_cells.h"
#include "unit/plugin/worker_pool_fixture.h"

namespace talvik {
namespace {

using testing::HasSubstr;

constexpr uint32_t kSlotCount = 100;
constexpr EventNumber kGuiltyEvent = 57;

class AsynchronousSelectionTest : public WorkerPoolTest {
 protected:
  AsynchronousSelectionTest() {
    config_.selection.plugin = get_private_file_path("tests/libasynchronous_selection.so");
    config_.selection.slots = kSlotCount;
    set_parameter("log", directory_ / "log");
    set_parameter("fault_event", kGuiltyEvent);
  }

  void select_events(size_t count) {
    submit_job(std::vector(count, Script{}));
    wait_for_verdicts();
  }

  void expect_verdicts(const std::set<EventNumber>& failed_events) {
    EXPECT_EQ(abandoned_count_, 0);
    for (const auto& [event, verdict] : verdicts_) {
      ASSERT_EQ(verdict.error, failed_events.contains(event)) << "event=" << event;
      Bytes products;
      if (!verdict.error && event % 10 == 0)
        append_product(products, {"event", view_object(event)});
      EXPECT_EQ(verdict.fired_paths.size(), products.empty() ? 0 : 1) << "event=" << event;
      EXPECT_EQ(verdict.products, products) << "event=" << event;
    }
  }

  /// The selection fills the cell whose index is the size of the event's batch.
  uint32_t get_batch_size(EventNumber event) const {
    return decode<uint32_t>(verdicts_.at(event).fills).value();
  }

  size_t count_log_lines(std::string_view text) const {
    std::ifstream file(directory_ / "log");
    return std::count(std::istream_iterator<std::string>(file), {}, text);
  }

  /// Returns the number of lost workers.
  uint64_t select_with_fault(const std::string& fault) {
    set_parameter("fault", fault);
    select_events(300);
    expect_verdicts({kGuiltyEvent});
    return pool_->get_usage().lost_worker_count;
  }
};

TEST_F(AsynchronousSelectionTest, give_one_instance_an_event_for_each_slot) {
  set_parameter("min_events", kSlotCount);
  select_events(5000);
  expect_verdicts({});
  EXPECT_EQ(get_batch_size(0), kSlotCount);
  for (const auto& [event, verdict] : verdicts_) EXPECT_LE(get_batch_size(event), kSlotCount);
  EXPECT_EQ(pool_->get_slot_count(), kSlotCount);
  wait_until([&] { return count_log_lines("create") >= 2; });
  EXPECT_EQ(count_log_lines("create"), 2);
}

TEST_F(AsynchronousSelectionTest, take_results_from_many_threads) {
  set_parameter("threads", 8);
  select_events(20000);
  expect_verdicts({});
}

TEST_F(AsynchronousSelectionTest, fill_the_next_batch_while_submit_blocks) {
  set_parameter("blocks", true);
  select_events(3 * size_t{kSlotCount});
  expect_verdicts({});
  for (const auto& [event, verdict] : verdicts_) EXPECT_EQ(get_batch_size(event), kSlotCount);
}

TEST_F(AsynchronousSelectionTest, find_the_event_that_crashes_its_batch) {
  set_parameter("blocks", true);
  EXPECT_LE(select_with_fault("crash"), 3);
}

TEST_F(AsynchronousSelectionTest, find_the_event_that_crashes_one_of_many_threads) {
  set_parameter("threads", 8);
  EXPECT_LE(select_with_fault("crash"), 3);
}

TEST_F(AsynchronousSelectionTest, blame_the_current_event_of_a_thread_at_once) {
  set_parameter("threads", 8);
  EXPECT_EQ(select_with_fault("own_crash"), 1);
}

TEST_F(AsynchronousSelectionTest, run_no_exit_handler_beside_other_events) {
  set_parameter("threads", 8);
  select_with_fault("exit");
  EXPECT_FALSE(exists(directory_ / "log.exit"));
}

TEST_F(AsynchronousSelectionTest, find_the_event_that_hangs_the_device) {
  config_.selection.timeout = 2s;
  set_parameter("max_batch", 10);
  select_with_fault("hang");
}

TEST_F(AsynchronousSelectionTest, charge_no_event_for_a_slow_initialization) {
  config_.selection.timeout = 3s;
  set_parameter("threads", 1);
  set_parameter("first_us", 3'200'000);
  set_parameter("event_us", 100'000);
  select_events(5);
  expect_verdicts({});
  EXPECT_EQ(pool_->get_usage().lost_worker_count, 0);
}

TEST_F(AsynchronousSelectionTest, fail_an_event_that_throws) {
  EXPECT_EQ(select_with_fault("throw"), 0);
}

TEST_F(AsynchronousSelectionTest, fail_an_event_that_is_dropped) {
  EXPECT_EQ(select_with_fault("drop"), 0);
}

TEST_F(AsynchronousSelectionTest, fail_the_events_that_submit_holds_when_it_throws) {
  set_parameter("fault", "submit_throws");
  select_events(kSlotCount);
  select_events(kSlotCount);
  for (const auto& [event, verdict] : verdicts_) EXPECT_EQ(verdict.error, event < kSlotCount);
}

TEST_F(AsynchronousSelectionTest, flag_no_event_for_a_worker_that_is_killed) {
  set_parameter("fault", "killed");
  set_parameter("blocks", true);
  select_events(300);
  expect_verdicts({});
  EXPECT_EQ(pool_->get_usage().lost_worker_count, 1);
}

TEST_F(AsynchronousSelectionTest, give_no_verdict_for_a_second_completion) {
  set_parameter("blocks", true);
  set_parameter("fault", "completes_twice");
  select_events(300);
  expect_verdicts({});
  EXPECT_EQ(pool_->get_usage().lost_worker_count, 1);
}

TEST_F(AsynchronousSelectionTest, tell_the_instance_of_the_end_of_the_run) {
  select_events(1);
  pool_->set_progress({1, RunProgress::kAllBlocks});
  pool_.reset();
  EXPECT_EQ(count_log_lines("end_run"), 1);
}

TEST_F(AsynchronousSelectionTest, report_a_device_that_refuses_the_memory) {
  set_parameter("fault", "register");
  EXPECT_THAT(wait_for_start().error,
              HasSubstr("register_memory returned -1 the device refuses the memory"));
}

TEST_F(AsynchronousSelectionTest, refuse_settings_for_several_processes) {
  config_.selection.worker_threads = 50;
  EXPECT_THAT(wait_for_start().error, HasSubstr("remove selection.worker_start"));
  EXPECT_EQ(count_log_lines("create"), 0);
}

}  // namespace
}  // namespace talvik
