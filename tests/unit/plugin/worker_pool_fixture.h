// The fixture of the tests that run a selection in worker processes.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "config/load.h"
#include "plugin/plugin_library.h"
#include "plugin/selection/menu_setup.h"
#include "plugins/scripted_selection.h"

namespace talvik {

inline constexpr Duration kTestTimeout = 60s;

inline uint64_t get_expected_paths(EventNumber event) { return event % 13; }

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
    config_.nodes.at({Role::kFilter, 0}).slots = config_.selection.slots;
    WorkerPoolSettings settings = make_pool_settings(config_, 0);
    settings.cache_directory = directory_ / "cache";
    pool_.reset();
    pool_ = create_selection_pool(settings, loop_);
    pool_->set_selections({.selections = {{code_}}});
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

}  // namespace talvik
