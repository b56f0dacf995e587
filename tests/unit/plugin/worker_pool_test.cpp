#include "plugin/selection/worker_pool.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/load.h"
#include "plugin/plugin_library.h"
#include "plugin/selection/menu_setup.h"
#include "plugins/scripted_selection.h"

namespace talvik {
namespace {

using testing::HasSubstr;

constexpr Duration kTestTimeout = 60s;

uint64_t get_expected_paths(EventNumber event) { return event % 13; }

/// Unlike EventLoop::stop, it leaves the loop able to run again.
struct LoopExit : std::exception {};

class WorkerPoolTest : public testing::Test {
 protected:
  WorkerPoolTest() {
    create_directories(directory_);
    config_.selection.plugin = get_private_file_path("tests/libscripted_selection.so");
    set_parameter("directory", directory_);
    config_.selection.slots = 4;
    config_.selection.timeout = kTestTimeout;
    config_.filter.resident_memory = 0;
  }
  ~WorkerPoolTest() override {
    pool_.reset();
    remove_all(directory_);
  }

  void set_parameter(const std::string& key, const nlohmann::json& value) {
    nlohmann::json parameters = nlohmann::json::parse(config_.selection.parameters);
    parameters[key] = value;
    config_.selection.parameters = parameters.dump();
  }

  /// Creates a pool, and asks it for the selection that the configuration named at the first call.
  void start_pool() {
    if (code_.library.empty()) code_ = load_menu_request(config_).code;
    WorkerPoolSettings settings = make_pool_settings(config_, 0);
    settings.cache_directory = directory_ / "cache";
    pool_.reset();
    pool_ = create_selection_pool(settings, loop_);
    pool_->set_selections({.selections = {{code_, true}}});
  }

  SelectionState get_state() const { return pool_->get_status().get_state(code_.compute_id()); }

  SelectionState wait_for_start() {
    if (!pool_) start_pool();
    wait_until([&] { return get_state().phase != SelectionState::kPreparing; });
    return get_state();
  }

  /// Runs the loop until `predicate`, which it calls at least every millisecond, is true.
  void wait_until(const std::function<bool()>& predicate) {
    const auto is_active = std::make_shared<bool>(true);
    loop_.add_poller([&, is_active, deadline = get_monotonic_time() + kTestTimeout](Time now) {
      if (!*is_active) return kNever;
      *is_active = !predicate();
      if (*is_active && now > deadline) throw std::runtime_error("wait_until timed out");
      if (!*is_active) throw LoopExit();
      return now + 1ms;
    });
    EXPECT_THROW(loop_.run(), LoopExit);
    *is_active = false;
  }

  /// Submits a job with one event for each of `scripts`, numbered after those of earlier jobs.
  void submit_job(const std::vector<Script>& scripts) {
    if (!pool_) wait_for_start();
    SelectionJob job{1, submitted_count_, static_cast<uint32_t>(scripts.size()), 1, used_size_};
    uint8_t* memory = pool_->get_event_memory().data();
    auto* locations = reinterpret_cast<FragmentLocation*>(memory + used_size_);
    used_size_ += scripts.size() * sizeof(FragmentLocation);
    for (uint32_t index = 0; index < scripts.size(); ++index) {
      locations[index] = {static_cast<uint32_t>(used_size_ / 8), 2};
      uint8_t* payload = memory + used_size_ + sizeof(FragmentHeader);
      payload[0] = static_cast<uint8_t>(scripts[index]);
      payload[1] = get_expected_paths(submitted_count_++);
      used_size_ += get_fragment_size(2);
      job.event_indices.push_back(index);
    }
    job.selection_id = code_.compute_id();
    last_job_ = pool_->submit(
        job, [this, first = job.first_event](std::span<const EventResult> results, Time) {
          for (const EventResult& result : results) {
            abandoned_count_ += result.is_abandoned ? 1 : 0;
            EXPECT_TRUE(verdicts_.emplace(first + result.event_index, result.verdict).second);
          }
        });
  }

  /// Runs the loop until every event has a verdict. `poll` is called about every millisecond.
  void wait_for_verdicts(const std::function<void()>& poll = [] {}) {
    wait_until([&] {
      poll();
      return verdicts_.size() == submitted_count_;
    });
  }

  void expect_errors_only_for(const std::set<EventNumber>& failed_events) {
    EXPECT_EQ(abandoned_count_, 0);
    for (const auto& [event, verdict] : verdicts_) {
      EXPECT_EQ(verdict.error, failed_events.contains(event)) << "event=" << event;
      EXPECT_EQ(get_path_mask(verdict.fired_paths), verdict.error ? 0 : get_expected_paths(event))
          << "event=" << event;
    }
  }

  /// Returns the worker's process id for each attempt at `event`.
  std::vector<pid_t> read_attempts(EventNumber event) const {
    std::ifstream file(directory_ / "attempts");
    std::vector<pid_t> process_ids;
    EventNumber logged_event = 0;
    for (pid_t process_id = 0; file >> logged_event >> process_id;) {
      if (logged_event == event) process_ids.push_back(process_id);
    }
    return process_ids;
  }

  /// Returns the process id for each call of `create`.
  std::vector<pid_t> read_creations() const {
    std::ifstream file(directory_ / "creations");
    return {std::istream_iterator<pid_t>(file), {}};
  }

  void open_gate() const { std::ofstream(directory_ / "gate").put('\n'); }

  std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("talvik-" + std::to_string(draw_system_random()));
  Config config_ = parse_config("cluster.readouts = 1");
  EventLoop loop_;
  std::unique_ptr<SelectionPool> pool_;
  SelectionPool::JobId last_job_ = 0;
  size_t used_size_ = 0;
  EventNumber submitted_count_ = 0;
  SelectionCode code_;
  size_t abandoned_count_ = 0;
  std::map<EventNumber, Verdict> verdicts_;
};

TEST_F(WorkerPoolTest, decide_jobs_larger_than_the_task_queue) {
  for (const size_t event_count : {3000, 1, 700, 64}) submit_job(std::vector<Script>(event_count));
  wait_for_verdicts();
  expect_errors_only_for({});
  EXPECT_EQ(read_attempts(2999).size(), 1);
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

TEST_P(SignalledWorkerTest, replace_worker_without_blaming_an_event) {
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

TEST_F(ReplacedLibraryTest, fail_without_a_copy_until_the_file_returns) {
  remove_all(directory_ / "cache");
  start_pool();
  EXPECT_THAT(wait_for_start().error, HasSubstr("selection.so has sha256="));
  install_library("scripted");
  wait_until([&] { return get_state().phase == SelectionState::kReady; });
}

}  // namespace
}  // namespace talvik
