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

std::string format_probe(const json& probe) {
  const auto format_latency = [&](const char* key) {
    const json& latency = probe.at(key).at("p999");
    return latency.is_number() ? fmt::format("{:.0f} ms", latency.get<double>()) : "unknown";
  };
  const auto missed = probe.at("missed").get<std::vector<std::string>>();
  return fmt::format(
      "{} Hz for {:.0f} s: decided {:.0f} Hz, dead time {:.3f}%, p99.9 {} (accepted: {}); {}{}",
      probe.at("rate_hz").get<double>(), probe.at("duration_s").get<double>(),
      probe.at("throughput_hz").get<double>(), 100 * probe.at("dead_time_fraction").get<double>(),
      format_latency("latency_ms"), format_latency("accepted_latency_ms"),
      missed.empty() ? "passed" : "failed: ", fmt::join(missed, ", "));
}

/// Takes each run in a `talvik run` process of its own, in a new directory and with a new seed.
class ProbeRunner {
 public:
  ProbeRunner(const BenchOptions& options, uint64_t first_seed)
      : options_(options), next_seed_(first_seed) {}

  /// Returns true if one short run meets the criteria. Throws if the run or its audit fails.
  bool run_probe(double rate) {
    report_ = measure_rate(rate, options_.probe_duration);
    return evaluate_run(report_, {}, probes_.back());
  }

  /// Takes all the consecutive runs of a confirmation, and returns true if enough of them pass.
  bool confirm_rate(double rate) {
    const size_t first_index = probes_.size();
    std::vector<json> reports(kConfirmationRunCount);
    for (json& report : reports) report = measure_rate(rate, options_.confirm_duration);
    report_ = reports.back();
    confirmation_ = json::array();
    size_t pass_count = 0;
    for (size_t index = 0; index < reports.size(); ++index) {
      json& probe = probes_[first_index + index];
      if (evaluate_run(reports[index], reports, probe)) {
        ++pass_count;
        report_ = reports[index];
      }
      confirmation_.push_back(probe);
    }
    return pass_count >= kRequiredPassCount;
  }

  /// The last run that passed in the last confirmation, or else the last run.
  const json& get_last_report() const { return report_; }
  const json& get_probes() const { return probes_; }
  const json& get_confirmation() const { return confirmation_; }

 private:
  /// Takes a run, appends its figures to `probes_`, and returns its report.
  json measure_rate(double rate, const std::string& duration) {
    const uint64_t seed = next_seed_++;
    json report = take_run({fmt::format("trigger.rate={}Hz", rate), "trigger.duration=" + duration,
                            "trigger.runs=1", fmt::format("seed={}", seed)});
    json& probe = probes_.emplace_back(
        json{{"rate_hz", rate}, {"seed", seed}, {"throughput_hz", measure_throughput(report)}});
    for (const char* key : {"duration_s", "dead_time_fraction", "triggered", "late", "latency_ms",
                            "accepted", "accepted_late", "accepted_latency_ms", "cpu_seconds"}) {
      probe[key] = report.at(key);
    }
    return report;
  }

  static bool evaluate_run(const json& report, const std::vector<json>& pool, json& probe) {
    probe["missed"] = find_missed_criteria(report, pool);
    fmt::print(stderr, "{}\n", format_probe(probe));
    return probe["missed"].empty();
  }

  json take_run(const std::vector<std::string>& probe_overrides) {
    const fs::path directory = create_run_directory();
    SpawnOptions run{.arguments = {"run", options_.scenario, "--data", directory, "--report",
                                   directory / "report.json"},
                     .log_path = directory / "run.log"};
    for (const auto* overrides : {&options_.overrides, &probe_overrides}) {
      for (const std::string& text : *overrides) run.arguments.push_back("--set=" + text);
    }
    const int wait_status = wait_for_exit(spawn_talvik(run));
    const std::string last_line = read_last_lines(run.log_path).back();
    const bool is_refused = WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kBadInputStatus;
    const bool is_interrupted = signals_.is_stop_requested();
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
      if (signals_.is_stop_requested()) kill(process_id, SIGINT);
      signals_.wait_for(100ms);
    }
    return wait_status;
  }

  const BenchOptions& options_;
  uint64_t next_seed_;
  SignalReceiver signals_;
  json report_;
  json probes_ = json::array();
  json confirmation_ = json::array();
};

/// Returns the confirmed rate, or 0.
double find_rated_rate(const BenchOptions& options, double start_rate, ProbeRunner& runner) {
  RateSearch search(std::max(start_rate, 1.0), options.precision);
  while (const std::optional<double> rate = search.get_next_rate()) {
    const bool passed = runner.run_probe(std::round(*rate));
    search.record_probe(passed, measure_throughput(runner.get_last_report()));
  }
  double rate = std::round(search.get_passed_rate());
  for (int attempt = 1; attempt <= kMaxConfirmationCount && rate > 0; ++attempt) {
    if (runner.confirm_rate(rate)) return rate;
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
  const Config config = load_bench_scenario(options);
  if (!options.report.empty()) check_report_path(options.report);
  ProbeRunner runner(options, config.scenario.seed);
  const double rated_rate = find_rated_rate(options, config.trigger.rate, runner);
  json report = runner.get_last_report();
  report["rated_rate_hz"] = rated_rate;
  report["probes"] = runner.get_probes();
  report["confirmation"] = runner.get_confirmation();
  if (!options.report.empty()) write_report(options.report, report);
  if (rated_rate == 0) throw std::runtime_error("no rate meets the criteria of the rated rate");
  fmt::print("{}", format_summary(report));
  for (const json& probe : runner.get_confirmation()) fmt::print("{}\n", format_probe(probe));
  fmt::print("rated rate: {} Hz\n", rated_rate);
  return 0;
}

}  // namespace talvik
