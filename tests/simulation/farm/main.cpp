// talvik_simulate_farm: takes a run of a scenario on simulated time, or searches its rated rate.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "config/syntax/units.h"
#include "simulation/farm/farm.h"
#include "testbed/bench/rate_search.h"

namespace talvik::simulation {
namespace {

using nlohmann::ordered_json;

/// The search gives up below this share of its first rate.
constexpr double kMinRateShare = 0.04;

struct Options {
  std::string scenario;
  std::vector<std::string> overrides;
  std::string model;
  std::vector<std::string> model_overrides;
  FarmOptions farm;
  bool searches_rate = false;
  double precision = 0.03;
  bool prints_json = false;
};

std::string format_value(const ordered_json& value) {
  if (value.is_number_float()) return fmt::format("{:.5g}", value.get<double>());
  if (!value.is_object()) return value.dump();
  std::string text;
  for (const auto& [key, member] : value.items()) {
    text += fmt::format("{}={} ", key, format_value(member));
  }
  return text;
}

/// Returns the report of the highest rate that passed, with `rated_rate_hz`, and with the report of
/// the lowest rate that failed as `first_failure`.
ordered_json search_rated_rate(Options options) {
  const double start_rate = load_farm_config(options.scenario, options.overrides).trigger.rate;
  RateSearch search(start_rate, options.precision);
  options.farm.stops_when_late = true;
  options.overrides.emplace_back();
  ordered_json passed_report;
  ordered_json failed_report;
  while (search.get_next_rate().value_or(0) >= kMinRateShare * start_rate) {
    options.overrides.back() = fmt::format("trigger.rate={}Hz", *search.get_next_rate());
    ordered_json report =
        Farm(load_farm_config(options.scenario, options.overrides), options.farm).take_run();
    const bool has_passed = report.at("missed").empty();
    fmt::print(stderr, "rate_hz={:.5g} missed={}\n", *search.get_next_rate(),
               report.at("missed").dump());
    search.record_probe(has_passed, 0);
    (has_passed ? passed_report : failed_report) = std::move(report);
  }
  passed_report["rated_rate_hz"] = search.get_passed_rate();
  if (options.prints_json) passed_report["first_failure"] = failed_report;
  return passed_report;
}

void run_command(const Options& options) {
  const ordered_json report =
      options.searches_rate
          ? search_rated_rate(options)
          : Farm(load_farm_config(options.scenario, options.overrides), options.farm).take_run();
  if (options.prints_json) return fmt::print("{}\n", report.dump());
  for (const auto& [key, value] : report.items())
    fmt::print("{:28} {}\n", key, format_value(value));
}

}  // namespace
}  // namespace talvik::simulation

int main(int argc, char** argv) try {
  talvik::simulation::Options options;
  CLI::App app("Runs a scenario on models of its links, disks and processors.");
  const auto add_duration = [&](const char* name, talvik::Duration& value, const char* help) {
    app.add_option_function<std::string>(
        name, [&value](const std::string& text) { value = talvik::parse_duration(text); }, help);
  };
  app.add_option("scenario", options.scenario, "The scenario file")->required();
  app.add_option("--set", options.overrides, "Override a key: TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  app.add_flag("--search", options.searches_rate, "Search the rated rate, from trigger.rate");
  app.add_option("--precision", options.precision, "The relative step at which the search stops")
      ->check(CLI::Range(0.005, 1.0));
  app.add_flag("--stop-when-late", options.farm.stops_when_late,
               "End the run once too many events are late");
  app.add_flag("--json", options.prints_json, "Print the report as JSON");
  app.add_option("--model", options.model, "A file of costs and machines");
  app.add_option_function<std::vector<std::string>>(
         "--set-model",
         [&](const auto& values) {
           std::ranges::copy(values, std::back_inserter(options.model_overrides));
         },
         "Override a key of the model: KEY=VALUE")
      ->allow_extra_args(false);
  const auto add_model_key = [&](const char* name, const std::string& key, const char* help) {
    app.add_option_function<std::string>(
        name,
        [&, key](const std::string& text) { options.model_overrides.push_back(key + "=" + text); },
        help);
  };
  add_model_key("--cpu-factor", "cpu_factor", "Multiply the CPU time of messages and bytes");
  add_model_key("--commit-time", "commit_time", "The mean time of a commit; default: 3ms");
  add_model_key("--sync-time", "sync_time", "The mean time of a disk sync; default: 1.5ms");
  add_duration("--trace-from", options.farm.trace_start_time, "Print messages from this run time");
  add_duration("--trace-to", options.farm.trace_end_time, "Print messages until this run time");
  bool prints_log = false;
  app.add_flag("--log", prints_log, "Print the nodes' logs, with late builds");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_pattern("%v");
  spdlog::set_level(prints_log ? spdlog::level::info : spdlog::level::off);
  options.farm.costs = talvik::simulation::load_cost_model(options.model, options.model_overrides);
  talvik::simulation::run_command(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "talvik_simulate_farm: {}\n", error.what());
  return dynamic_cast<const talvik::InputError*>(&error) != nullptr ? 2 : 1;
}
