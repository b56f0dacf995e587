#include "testbed/bench/bench_command.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "config/load.h"
#include "deploy/child_process.h"
#include "deploy/signals.h"
#include "offline/audit/report.h"
#include "testbed/bench/rate_search.h"
#include "testbed/scenario/report_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kMaxConfirmationCount = 6;
constexpr int kBadInputStatus = 2;

/// Takes each run in a `talvik run` process of its own, in a new directory and with a new seed.
class ProbeRunner {
 public:
  ProbeRunner(const BenchOptions& options, uint64_t first_seed)
      : options_(options), next_seed_(first_seed) {}

  /// Returns true if the run meets every criterion. Throws if it fails or its audit does.
  bool run_probe(double rate, const std::string& duration) {
    const uint64_t seed = next_seed_++;
    report_ = take_run({fmt::format("trigger.rate={}Hz", rate), "trigger.duration=" + duration,
                        "trigger.runs=1", fmt::format("seed={}", seed)});
    const std::vector<std::string> missed = find_missed_criteria(report_);
    json& probe = probes_.emplace_back(json{{"rate_hz", rate},
                                            {"seed", seed},
                                            {"throughput_hz", measure_throughput(report_)},
                                            {"missed", missed}});
    for (const char* key : {"duration_s", "dead_time_fraction", "latency_ms", "cpu_seconds"}) {
      probe[key] = report_.at(key);
    }
    fmt::print(stderr, "{} Hz for {}: decided {:.0f} Hz; {}{}\n", rate, duration,
               measure_throughput(report_),
               missed.empty() ? "passed" : "failed: ", fmt::join(missed, ", "));
    return missed.empty();
  }

  const json& get_last_report() const { return report_; }
  const json& get_probes() const { return probes_; }

 private:
  json take_run(const std::vector<std::string>& probe_overrides) {
    const fs::path directory = create_run_directory();
    SpawnOptions run{.arguments = {"run", options_.scenario, "--data", directory, "--report",
                                   directory / "report.json"},
                     .log_path = directory / "run.log"};
    for (const auto* overrides : {&options_.overrides, &probe_overrides}) {
      for (const std::string& text : *overrides) run.arguments.push_back("--set=" + text);
    }
    const int wait_status = wait_for_exit(spawn_talvik(run));
    const std::string last_line = read_last_line(run.log_path);
    const bool is_refused = WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kBadInputStatus;
    const bool is_interrupted = signals_.get_interrupt_count() > 0;
    if (wait_status != 0 && !is_refused && !is_interrupted) {
      throw std::runtime_error(fmt::format("a probe {}, and its data is kept in {}: {}",
                                           describe_wait_status(wait_status), directory.string(),
                                           last_line));
    }
    json report = json::parse(std::ifstream(directory / "report.json"), nullptr, false);
    fs::remove_all(directory);
    if (is_interrupted) throw Interrupted("interrupted");
    if (is_refused) throw InputError("a probe was refused: " + last_line);
    return report;
  }

  fs::path create_run_directory() const {
    std::error_code ignored_error;
    fs::create_directories(options_.parent_directory, ignored_error);
    std::string path = options_.parent_directory / "talvik-bench-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) {
      throw InputError(fmt::format("cannot create a directory in --data {}: {}",
                                   options_.parent_directory.string(), std::strerror(errno)));
    }
    return path;
  }

  int wait_for_exit(pid_t process_id) {
    int wait_status = 0;
    while (waitpid(process_id, &wait_status, WNOHANG) == 0) {
      // Repeated, because the second interrupt aborts the probe without draining it.
      if (signals_.get_interrupt_count() > 0) kill(process_id, SIGINT);
      signals_.wait_for(100ms);
    }
    return wait_status;
  }

  const BenchOptions& options_;
  uint64_t next_seed_;
  SignalReceiver signals_;
  json report_;
  json probes_ = json::array();
};

/// Returns the confirmed rate, or 0.
double find_rated_rate(const BenchOptions& options, double start_rate, ProbeRunner& runner) {
  RateSearch search(std::max(start_rate, 1.0), options.precision);
  while (const std::optional<double> rate = search.get_next_rate()) {
    const bool passed = runner.run_probe(std::round(*rate), options.probe_duration);
    search.record_probe(passed, measure_throughput(runner.get_last_report()));
  }
  double rate = std::round(search.get_passed_rate());
  for (int attempt = 1; attempt <= kMaxConfirmationCount && rate > 0; ++attempt) {
    if (runner.run_probe(rate, options.confirm_duration)) return rate;
    rate = std::floor(rate / (1 + attempt * options.precision));
  }
  return 0;
}

/// Checks the scenario with every override that a run will get.
Config load_bench_scenario(const BenchOptions& options) {
  std::vector<std::string> overrides = options.overrides;
  if (!options.start_rate.empty()) overrides.push_back("trigger.rate=" + options.start_rate);
  overrides.push_back("trigger.duration=" + options.probe_duration);
  load_config(options.scenario, overrides);
  overrides.back() = "trigger.duration=" + options.confirm_duration;
  return load_config(options.scenario, overrides);
}

}  // namespace

int search_rated_rate(const BenchOptions& options) {
  const Config scenario = load_bench_scenario(options);
  if (!options.report.empty()) check_report_path(options.report);
  ProbeRunner runner(options, scenario.seed);
  const double rated_rate = find_rated_rate(options, scenario.trigger.rate, runner);
  json report = runner.get_last_report();
  report["rated_rate_hz"] = rated_rate;
  report["probes"] = runner.get_probes();
  if (!options.report.empty()) write_report(options.report, report);
  if (rated_rate == 0) throw std::runtime_error("no rate meets the criteria of the rated rate");
  fmt::print("{}rated rate: {} Hz\n", format_summary(report), rated_rate);
  return 0;
}

}  // namespace talvik
