#include "plugin/worker_pool.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/load.h"
#include "plugin/plugin_library.h"
#include "plugins/scripted_selection.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Duration kTestTimeout = 60s;

uint64_t get_expected_paths(EventNumber event) { return event % 13; }

class WorkerPoolTest : public testing::Test {
 protected:
  WorkerPoolTest() {
    create_directories(directory_);
    config_.selection.plugin = get_private_file_path("tests/libscripted_selection.so");
    config_.selection.parameters = nlohmann::json{{"directory", directory_}}.dump();
    config_.selection.slots = 4;
    config_.selection.timeout = kTestTimeout;
  }
  ~WorkerPoolTest() override { remove_all(directory_); }

  /// Submits a job with one event for each of `scripts`, numbered after those of earlier jobs.
  void submit_job(const std::vector<Script>& scripts) {
    if (!pool_) pool_ = create_selection_pool(config_, 0, loop_);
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
    job.is_speculative = is_speculative_;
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
    loop_.add_poller([&, deadline = get_monotonic_time() + kTestTimeout](Time now) {
      poll();
      if (verdicts_.size() == submitted_count_ || now > deadline) loop_.stop();
      return now + 1ms;
    });
    loop_.run();
    ASSERT_EQ(verdicts_.size(), submitted_count_);
  }

  void expect_errors_only_for(const std::set<EventNumber>& failed_events) {
    for (const auto& [event, verdict] : verdicts_) {
      EXPECT_EQ(verdict.error, failed_events.contains(event)) << "event=" << event;
      EXPECT_EQ(verdict.paths, verdict.error ? 0 : get_expected_paths(event)) << "event=" << event;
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

  void open_gate() const { std::ofstream(directory_ / "gate").put('\n'); }

  std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("talvik-" + std::to_string(draw_system_random()));
  Config config_ = parse_config("cluster.readouts = 1");
  EventLoop loop_;
  std::unique_ptr<SelectionPool> pool_;
  SelectionPool::JobId last_job_ = 0;
  size_t used_size_ = 0;
  EventNumber submitted_count_ = 0;
  bool is_speculative_ = false;
  size_t abandoned_count_ = 0;
  std::map<EventNumber, Verdict> verdicts_;
};

TEST_F(WorkerPoolTest, decide_jobs_larger_than_the_task_ring) {
  for (const size_t event_count : {3000, 1, 700, 64}) submit_job(std::vector<Script>(event_count));
  wait_for_verdicts();
  expect_errors_only_for({});
  EXPECT_EQ(read_attempts(2999).size(), 1);
}

struct FailureCase {
  Script script;
  size_t attempt_count;
};

class FailingEventTest : public WorkerPoolTest,
                         public testing::WithParamInterface<std::tuple<FailureCase, uint32_t>> {};

TEST_P(FailingEventTest, fail_only_the_failing_event) {
  const auto [failure, slot_count] = GetParam();
  config_.selection.slots = slot_count;
  if (failure.script == Script::kHang) config_.selection.timeout = 1s;
  std::vector<Script> scripts(40);
  scripts[17] = failure.script;
  submit_job(scripts);
  submit_job(std::vector<Script>(10));
  wait_for_verdicts();
  expect_errors_only_for({17});
  EXPECT_EQ(read_attempts(17).size(), failure.attempt_count);
}

INSTANTIATE_TEST_SUITE_P(, FailingEventTest,
                         testing::Combine(testing::Values(FailureCase{Script::kThrow, 1},
                                                          FailureCase{Script::kAbort, 2},
                                                          FailureCase{Script::kWriteToPayload, 2},
                                                          FailureCase{Script::kExit, 2},
                                                          FailureCase{Script::kKillWorker, 3},
                                                          FailureCase{Script::kHang, 1}),
                                          testing::Values(1, 8)));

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
  EXPECT_EQ(verdicts_[3].paths, get_expected_paths(3));
}

class SignalledWorkerTest : public WorkerPoolTest, public testing::WithParamInterface<int> {};

TEST_P(SignalledWorkerTest, replace_worker_without_blaming_an_event) {
  submit_job({Script::kReturn, Script::kWaitForGate, Script::kWaitForGate, Script::kReturn});
  bool signalled = false;
  wait_for_verdicts([&] {
    const std::vector<pid_t> attempts = read_attempts(1);
    if (attempts.size() == 1 && !std::exchange(signalled, true)) kill(attempts[0], GetParam());
    if (attempts.size() == 2 || read_attempts(2).size() == 2) open_gate();
  });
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
  ASSERT_EQ(waitid(P_PID, read_attempts(0).at(0), &status, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(status.si_status, SIGKILL);
}

TEST_F(WorkerPoolTest, report_failure_in_create_at_start) {
  const auto create_pool = [&] { create_selection_pool(config_, 0, loop_); };
  config_.selection.parameters = R"({"create": "throw"})";
  EXPECT_THAT(create_pool, ThrowsMessage<InputError>(HasSubstr("no calibration file")));
  config_.selection.parameters = R"({"create": "abort"})";
  EXPECT_THAT(create_pool, ThrowsMessage<InputError>(HasSubstr("signal 6")));
}

TEST_F(WorkerPoolTest, abandon_speculative_job_instead_of_retrying) {
  is_speculative_ = true;
  config_.selection.slots = 1;
  submit_job({Script::kReturn, Script::kAbort, Script::kReturn});
  wait_for_verdicts();
  EXPECT_EQ(abandoned_count_, 1);
  std::ifstream attempts(directory_ / "attempts");
  std::multiset<EventNumber> events;
  for (EventNumber event = 0, process = 0; attempts >> event >> process;) events.insert(event);
  EXPECT_EQ(events.count(1), 1);
}

}  // namespace
}  // namespace talvik
