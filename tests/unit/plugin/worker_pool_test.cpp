#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "plugin/selection/task_queue.h"
#include "unit/plugin/worker_pool_fixture.h"

namespace talvik {
namespace {

using testing::HasSubstr;

TEST_F(WorkerPoolTest, decide_jobs_larger_than_the_task_queue) {
  constexpr int kLargeCount = TaskQueue::kCapacity + 1000;
  for (const size_t event_count : {kLargeCount, 1, 700, 64})
    submit_job(std::vector<Script>(event_count));
  wait_for_verdicts();
  expect_errors_only_for({});
  EXPECT_EQ(read_attempts(kLargeCount - 1).size(), 1);
}

struct FailureCase {
  Script script;
  size_t attempt_count;
};

struct WorkerLayout {
  uint32_t slot_count;
  WorkerStart start;
  uint32_t thread_count = 1;
};

class FailingEventTest : public WorkerPoolTest,
                         public testing::WithParamInterface<std::tuple<FailureCase, WorkerLayout>> {
};

TEST_P(FailingEventTest, fail_only_the_failing_event) {
  const auto [failure, layout] = GetParam();
  config_.selection.slots = layout.slot_count;
  config_.selection.worker_start = layout.start;
  config_.selection.worker_threads = layout.thread_count;
  if (failure.script == Script::kHang) config_.selection.timeout = 1s;
  std::vector<Script> scripts(40);
  scripts[17] = failure.script;
  submit_job(scripts);
  submit_job(std::vector<Script>(10));
  wait_for_verdicts();
  expect_errors_only_for({17});
  // A spawned worker's crash is retried only if both spares have started by then.
  const bool may_skip_retry = layout.start == WorkerStart::kSpawn && failure.attempt_count == 2;
  const bool needs_attribution = layout.thread_count > 1 && failure.script == Script::kExit;
  EXPECT_THAT(read_attempts(17).size(),
              testing::AnyOf(needs_attribution ? 3 : failure.attempt_count,
                             may_skip_retry ? 1 : failure.attempt_count));
}

INSTANTIATE_TEST_SUITE_P(
    , FailingEventTest,
    testing::Combine(
        testing::Values(FailureCase{Script::kThrow, 1}, FailureCase{Script::kAbort, 2},
                        FailureCase{Script::kWriteToPayload, 2}, FailureCase{Script::kExit, 2},
                        FailureCase{Script::kKillWorker, 3}, FailureCase{Script::kHang, 1}),
        testing::Values(WorkerLayout{1, WorkerStart::kAuto}, WorkerLayout{8, WorkerStart::kAuto},
                        WorkerLayout{2, WorkerStart::kSpawn},
                        WorkerLayout{8, WorkerStart::kSpawn, 8})));

TEST_F(WorkerPoolTest, run_no_exit_handler_beside_other_threads) {
  config_.selection.worker_threads = config_.selection.slots;
  submit_job({Script::kCallExit});
  wait_for_verdicts();
  expect_errors_only_for({0});
  EXPECT_FALSE(exists(directory_ / "exit_handler"));
}

TEST_F(WorkerPoolTest, take_no_crash_of_a_child_process_for_that_of_its_event) {
  config_.selection.worker_threads = config_.selection.slots;
  submit_job({Script::kAbortInChild});
  wait_for_verdicts();
  EXPECT_EQ(read_attempts(0).size(), 3);  // A crash would allow 2.
}

TEST_F(WorkerPoolTest, bound_attempts_when_many_events_crash) {
  config_.selection.slots = 8;
  std::vector<Script> scripts(200);
  std::set<EventNumber> failed_events;
  for (size_t event = 0; event < scripts.size(); event += 7) {
    scripts[event] = event % 2 == 0 ? Script::kAbort : Script::kExit;
    failed_events.insert(event);
  }
  submit_job(scripts);
  wait_for_verdicts();
  expect_errors_only_for(failed_events);
  for (size_t event = 0; event < scripts.size(); ++event) EXPECT_LE(read_attempts(event).size(), 3);
}

TEST_F(WorkerPoolTest, decide_later_job_while_earlier_event_runs) {
  submit_job({Script::kWaitForGate});
  submit_job(std::vector<Script>(5));
  wait_for_verdicts([&] {
    if (verdicts_.size() == 5) open_gate();
  });
  expect_errors_only_for({});
}

TEST_F(WorkerPoolTest, deliver_verdicts_while_an_event_of_the_same_job_runs) {
  submit_job({Script::kWaitForGate, Script::kReturn, Script::kReturn});
  wait_for_verdicts([&] {
    if (verdicts_.size() == 2) open_gate();
  });
  expect_errors_only_for({});
}

// The cheap events make the filter wake few workers for the next job.
TEST_F(WorkerPoolTest, use_every_slot_for_slow_events_after_cheap_ones) {
  constexpr size_t kCheapCount = 1000;
  config_.selection.slots = 8;
  submit_job(std::vector<Script>(kCheapCount));
  wait_for_verdicts();
  submit_job(std::vector(8, Script::kWaitForGate));
  wait_until([&] { return !read_attempts(kCheapCount + 7).empty(); });
  open_gate();
  wait_for_verdicts();
  expect_errors_only_for({});
}

TEST_F(WorkerPoolTest, abandon_cancelled_events_that_have_not_started) {
  config_.selection.slots = 1;
  submit_job({Script::kWaitForGate, Script::kReturn, Script::kReturn, Script::kReturn});
  wait_for_verdicts([&] {
    if (read_attempts(0).empty()) return;
    pool_->cancel_events(last_job_, 0, 3);
    open_gate();
  });
  EXPECT_EQ(abandoned_count_, 2);
  EXPECT_TRUE(read_attempts(1).empty() && read_attempts(2).empty());
  EXPECT_EQ(get_path_mask(verdicts_[3].fired_paths), get_expected_paths(3));
}

class SignalledWorkerTest : public WorkerPoolTest, public testing::WithParamInterface<int> {};

TEST_P(SignalledWorkerTest, replace_worker_without_failing_an_event) {
  submit_job({Script::kReturn, Script::kWaitForGate, Script::kWaitForGate, Script::kReturn});
  bool signalled = false;
  wait_for_verdicts([&] {
    const std::vector<pid_t> attempts = read_attempts(1);
    if (attempts.size() == 1 && !std::exchange(signalled, true)) kill(attempts[0], GetParam());
    if (attempts.size() == 2) open_gate();
  });
  EXPECT_EQ(read_attempts(2).size(), 1);
  expect_errors_only_for({});
  EXPECT_EQ(read_attempts(1).size(), 2);
}

INSTANTIATE_TEST_SUITE_P(, SignalledWorkerTest, testing::Values(SIGKILL, SIGSTOP, SIGABRT));

TEST_F(WorkerPoolTest, select_event_again_after_a_crash_that_follows_a_write_to_its_file) {
  config_.selection.slots = 1;
  config_.selection.worker_start = WorkerStart::kSpawn;
  config_.selection.spare_workers = 0;
  const std::filesystem::path input = directory_ / "input";
  std::ofstream(input).put('1');
  start_pool();
  pool_->set_selections({});  // The id of a selection does not cover its files.
  pool_->set_selections({.selections = {{.code = code_, .files = {input}}}});
  wait_for_start();
  submit_job({Script::kWaitForGate});
  wait_until([&] { return !read_attempts(0).empty(); });
  std::ofstream(input).put('1');
  kill(read_attempts(0)[0], SIGBUS);
  wait_for_verdicts([&] {
    if (read_attempts(0).size() > 1) open_gate();
  });
  expect_errors_only_for({});
}

TEST_F(WorkerPoolTest, end_worker_with_the_thread_that_owns_the_pool) {
  std::thread([&] {
    submit_job({Script::kReturn});
    wait_for_verdicts();
  }).join();
  siginfo_t status{};
  ASSERT_EQ(waitid(P_PID, read_creations().at(0), &status, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(status.si_status, SIGKILL);

  // The forked worker is not a child of this process. Once it has ended, it has no executable.
  const std::string executable = "/proc/" + std::to_string(read_attempts(0).at(0)) + "/exe";
  std::error_code error;
  for (const Time deadline = get_monotonic_time() + kTestTimeout;
       std::filesystem::exists(executable, error); std::this_thread::sleep_for(1ms)) {
    ASSERT_LT(get_monotonic_time(), deadline);
  }
}

TEST_F(WorkerPoolTest, report_failure_in_create) {
  for (const auto& [action, error] :
       {std::pair{"throw", "no calibration file"}, {"abort", "signal 6"}}) {
    set_parameter("create", action);
    code_ = {};
    start_pool();
    EXPECT_THAT(wait_for_start().error, HasSubstr(error));
    EXPECT_EQ(pool_->get_slot_count(), 0);
  }
}

TEST_F(WorkerPoolTest, retry_after_create_timeout) {
  config_.selection.create_timeout = 500ms;
  std::ofstream(directory_ / "create_gate").put('\n');
  EXPECT_THAT(wait_for_start().error, HasSubstr("selection.create_timeout"));
  remove(directory_ / "create_gate");
  wait_until([&] { return pool_->get_slot_count() == 4; });
}

TEST_F(WorkerPoolTest, replace_worker_without_create_and_without_its_neighbours) {
  submit_job(
      {Script::kWaitForGate, Script::kAbort, Script::kExit, Script::kAbort, Script::kReturn});
  wait_for_verdicts([&] {
    EXPECT_EQ(pool_->get_slot_count(), 4);
    if (verdicts_.size() == 4) open_gate();
  });
  expect_errors_only_for({1, 2, 3});
  EXPECT_EQ(read_attempts(0).size(), 1);
  EXPECT_EQ(read_creations().size(), 1);
  EXPECT_EQ(pool_->get_usage().lost_worker_count, 6);
}

TEST_F(WorkerPoolTest, replace_spawned_worker_by_a_spare_while_create_blocks) {
  set_parameter("create", "thread");
  config_.selection.slots = 1;
  wait_for_start();
  // Each process is past the gate once it has its second thread.
  wait_until([&] {
    return std::ranges::count_if(read_creations(), [](pid_t process_id) {
             return std::distance(std::filesystem::directory_iterator(
                                      "/proc/" + std::to_string(process_id) + "/task"),
                                  {}) > 1;
           }) == 3;
  });
  std::ofstream(directory_ / "create_gate").put('\n');
  submit_job({Script::kAbort, Script::kReturn});
  wait_for_verdicts();
  expect_errors_only_for({0});
}

class ForkSafetyTest : public WorkerPoolTest,
                       public testing::WithParamInterface<std::pair<std::string, size_t>> {};

TEST_P(ForkSafetyTest, fork_only_a_selection_without_exclusive_resources) {
  set_parameter("create", GetParam().first);
  config_.selection.spare_workers = 0;
  submit_job(std::vector<Script>(20));
  wait_for_verdicts();
  expect_errors_only_for({});
  EXPECT_EQ(read_creations().size(), GetParam().second);
}

INSTANTIATE_TEST_SUITE_P(
    , ForkSafetyTest,
    testing::ValuesIn(std::vector<ForkSafetyTest::ParamType>{
        {"log", 1}, {"thread", 4}, {"timer", 4}, {"socket", 4}, {"output", 4}, {"mapping", 4}}));

class ForkFailureTest : public WorkerPoolTest,
                        public testing::WithParamInterface<std::pair<std::string, std::string>> {};

TEST_P(ForkFailureTest, report_failure_in_reinitialize_after_fork_and_retry) {
  const auto& [file_name, expected_error] = GetParam();
  config_.selection.slots = 1;
  if (file_name == "fork_gate") config_.selection.create_timeout = 1s;
  start_pool();
  wait_until([&] { return pool_->get_slot_count() == 1; });
  std::ofstream(directory_ / file_name).put('\n');
  submit_job({Script::kAbort});
  wait_for_verdicts();
  EXPECT_THAT(get_state().error, HasSubstr(expected_error));
  EXPECT_EQ(pool_->get_slot_count(), 0);
  remove(directory_ / file_name);
  wait_until([&] { return pool_->get_slot_count() == 1; });
}

INSTANTIATE_TEST_SUITE_P(, ForkFailureTest,
                         testing::ValuesIn(std::vector<ForkFailureTest::ParamType>{
                             {"fork_throw", "no entropy source"},
                             {"fork_abort", "signal 6"},
                             {"fork_gate", "did not return from reinitialize_after_fork"}}));

TEST_F(WorkerPoolTest, give_each_forked_worker_its_own_file_offset) {
  std::ofstream(directory_ / "input") << "\x01\x02";
  set_parameter("create", "input");
  config_.selection.slots = 1;
  submit_job({Script::kReadInput, Script::kAbort, Script::kReadInput});
  wait_for_verdicts();
  EXPECT_EQ(verdicts_[0].fired_paths, PathList{0});
  EXPECT_EQ(verdicts_[2].fired_paths, PathList{0});
  EXPECT_EQ(read_creations().size(), 1);
}

TEST_F(WorkerPoolTest, allow_slow_first_event_of_each_worker) {
  set_parameter("first_select_ms", 1500);
  config_.selection.timeout = 1s;
  submit_job(std::vector<Script>(8));
  wait_for_verdicts();
  expect_errors_only_for({});
}

TEST_F(WorkerPoolTest, allow_slow_first_event_of_a_worker_that_replaces_a_fast_one) {
  config_.selection.slots = 1;
  config_.selection.timeout = 1s;
  submit_job({Script::kReturn});
  wait_for_verdicts();
  std::ofstream(directory_ / "first_select_ms") << 1500;
  submit_job({Script::kAbort, Script::kReturn});
  wait_for_verdicts();
  expect_errors_only_for({1});
}

TEST_F(WorkerPoolTest, keep_the_only_process_if_the_next_library_does_not_load) {
  config_.selection.worker_threads = config_.selection.slots;
  config_.selection.spare_workers = 0;
  wait_for_start();
  std::ifstream file(code_.library);
  std::string library(std::istreambuf_iterator<char>(file), {});
  library.replace(library.find("libc.so"), 4, "libX");  // A dependency that does not exist.
  config_.selection.plugin = directory_ / "libdefective.so";
  std::ofstream(directory_ / "libdefective.so") << library;
  const RequestedSelection candidate{load_menu_request(config_).code, 1};
  pool_->set_selections({.selections = {{code_}, candidate}});
  wait_until([&] {
    return pool_->get_status().get_state(candidate.compute_id()).phase == SelectionState::kFailed;
  });
  EXPECT_EQ(get_state().phase, SelectionState::kReady);
}

TEST_F(WorkerPoolTest, keep_the_only_forked_worker_if_the_next_create_fails) {
  config_.selection.slots = 1;
  config_.selection.spare_workers = 0;
  wait_for_start();
  set_parameter("create", "throw");
  const RequestedSelection candidate{load_menu_request(config_).code, 1};
  pool_->set_selections({.selections = {{code_}, candidate}});
  wait_until([&] {
    return pool_->get_status().get_state(candidate.compute_id()).phase == SelectionState::kFailed;
  });
  EXPECT_EQ(get_state().phase, SelectionState::kReady);
}

TEST_F(WorkerPoolTest, keep_the_only_process_without_a_device_if_the_next_create_fails) {
  config_.selection.worker_threads = config_.selection.slots = 2;
  config_.selection.spare_workers = 0;
  set_parameter("create", "log");
  wait_for_start();
  set_parameter("create", "throw");
  const RequestedSelection candidate{load_menu_request(config_).code, 1};
  pool_->set_selections({.selections = {{code_}, candidate}});
  wait_until([&] {
    return pool_->get_status().get_state(candidate.compute_id()).phase == SelectionState::kFailed;
  });
  EXPECT_EQ(get_state().phase, SelectionState::kReady);
  EXPECT_EQ(kill(read_creations().at(0), 0), 0);
}

TEST_F(WorkerPoolTest, end_the_only_process_if_it_has_locked_an_input_file) {
  config_.selection.slots = 1;
  config_.selection.worker_start = WorkerStart::kSpawn;
  config_.selection.spare_workers = 0;
  config_.selection.exclusive = true;
  set_parameter("create", "locked_input");
  wait_for_start();
  pool_->set_selections({.selections = {{code_}, {code_, 1}}});
  wait_until([&] {
    return pool_->get_status().get_state(code_.compute_id(1)).phase == SelectionState::kReady;
  });
  EXPECT_NE(kill(read_creations().at(0), 0), 0);
}

TEST_F(WorkerPoolTest, end_the_only_process_before_the_next_starts_unless_a_run_is_open) {
  config_.selection.worker_threads = config_.selection.slots;
  config_.selection.spare_workers = 0;
  config_.selection.exclusive = true;
  set_parameter("locks_device", true);
  wait_for_start();
  const pid_t old_process = read_creations().at(0);
  pool_->set_selections({.selections = {{code_}, {code_, 1}}, .is_run_open = true});
  EXPECT_EQ(get_state().phase, SelectionState::kReady);
  pool_->set_selections({.selections = {{code_}, {code_, 2}}, .retained_id = code_.compute_id()});
  wait_until([&] {
    return pool_->get_status().get_state(code_.compute_id(2)).phase == SelectionState::kReady;
  });
  EXPECT_NE(kill(old_process, 0), 0);
}

TEST_F(WorkerPoolTest, refuse_a_candidate_beside_the_exclusive_worker_of_a_run) {
  config_.selection.worker_threads = config_.selection.slots;
  config_.selection.spare_workers = 0;
  config_.selection.exclusive = true;
  wait_for_start();
  const RequestedSelection candidate{.code = code_, .generation = 1, .is_candidate = true};
  pool_->set_selections({.selections = {{code_}, candidate}, .is_run_open = true});
  const SelectionState state = pool_->get_status().get_state(candidate.compute_id());
  EXPECT_EQ(state.phase, SelectionState::kFailed);
  EXPECT_THAT(state.error, testing::HasSubstr("only between runs"));
  EXPECT_EQ(get_state().phase, SelectionState::kReady);
}

TEST_F(WorkerPoolTest, abandon_events_and_restart_after_the_parent_of_the_workers_dies) {
  submit_job({Script::kWaitForGate});
  wait_until([&] { return !read_attempts(0).empty(); });
  kill(read_creations().at(0), SIGKILL);
  wait_for_verdicts();
  EXPECT_EQ(abandoned_count_, 1);
  EXPECT_EQ(wait_for_start().phase, SelectionState::kReady);
}

TEST_F(WorkerPoolTest, count_memory_that_workers_share_once) {
  if (!std::filesystem::exists("/proc/self/smaps_rollup")) GTEST_SKIP() << "no smaps_rollup";
  set_parameter("create", "memory");
  start_pool();
  wait_until([&] { return pool_->get_usage().memory_size > 0; });
  EXPECT_NEAR(pool_->get_usage().memory_size, 72 << 20, 10 << 20);
}

TEST_F(WorkerPoolTest, deliver_products_and_high_paths) {
  config_.selection.plugin = get_private_file_path("tests/libwide_selection.so");
  set_parameter("padding_size", 100'000);
  set_parameter("stride", 40);
  submit_job(std::vector<Script>(100));
  wait_for_verdicts();
  for (const auto& [event, verdict] : verdicts_) {
    EXPECT_EQ(verdict.fired_paths.back(), 40 * event);
    const std::vector<ProductView> products = parse_products(verdict.products).value();
    EXPECT_EQ(decode<uint64_t>(products.at(0).data), event);
    EXPECT_EQ(std::ranges::count(products.at(1).data, 'x'), 100'000);
  }
}

class ReplacedLibraryTest : public WorkerPoolTest {
 protected:
  /// Starts the pool, and then overwrites its library in place.
  ReplacedLibraryTest() {
    config_.selection.plugin = directory_ / "selection.so";
    config_.selection.worker_start = WorkerStart::kSpawn;
    config_.selection.slots = 1;
    config_.selection.spare_workers = 0;
    install_library("scripted");
    wait_for_start();
    install_library("parity");
  }

  void install_library(const std::string& name) const {
    std::ofstream(config_.selection.plugin)
        << std::ifstream(get_private_file_path("tests/lib" + name + "_selection.so")).rdbuf();
  }
};

TEST_F(ReplacedLibraryTest, run_the_same_bytes_in_a_replacement_worker) {
  submit_job({Script::kAbort, Script::kReturn, Script::kReturn});
  wait_for_verdicts();
  expect_errors_only_for({0});
  EXPECT_EQ(read_creations().size(), 2);
}

TEST_F(ReplacedLibraryTest, run_the_same_bytes_after_a_restart) {
  start_pool();
  ASSERT_EQ(wait_for_start().error, "");
  submit_job(std::vector<Script>(5));
  wait_for_verdicts();
  expect_errors_only_for({});
}

TEST_F(ReplacedLibraryTest, evict_only_copies_that_are_not_requested) {
  for (int build = 0; build < 10; ++build) {
    install_library("scripted");
    std::ofstream(config_.selection.plugin, std::ios::app) << build;
    const SelectionCode next_code = load_menu_request(config_).code;
    pool_->set_selections({.selections = {{code_}, {next_code}}, .is_run_open = true});
    wait_until([&] {
      return pool_->get_status().get_state(next_code.compute_id()).phase == SelectionState::kReady;
    });
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_ / "cache"), {}), 8);
  start_pool();
  EXPECT_EQ(wait_for_start().error, "");
}

TEST_F(ReplacedLibraryTest, use_no_copy_for_a_menu_that_is_not_recorded) {
  const RequestedSelection candidate{.code = code_, .generation = 1, .is_candidate = true};
  pool_->set_selections({.selections = {candidate}});
  const auto get_candidate = [&] { return pool_->get_status().get_state(candidate.compute_id()); };
  wait_until([&] { return get_candidate().phase != SelectionState::kPreparing; });
  EXPECT_THAT(get_candidate().error, HasSubstr("selection.so has sha256="));
}

TEST_F(ReplacedLibraryTest, fail_without_a_copy_until_the_file_returns) {
  remove_all(directory_ / "cache");
  start_pool();
  EXPECT_THAT(wait_for_start().error, HasSubstr("selection.so has sha256="));
  install_library("scripted");
  wait_until([&] { return get_state().phase == SelectionState::kReady; });
}

}  // namespace
}  // namespace talvik
