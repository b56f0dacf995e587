#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

constexpr double kMinRate = 0.001;
constexpr double kMaxRate = 100e6;

void read_step(TableReader& table, GeneratorConfig& trigger) {
  RateStep step;
  table.require_keys({"at", "rate"});
  table.read_duration("at", step.at);
  table.read_rate("rate", step.rate, 0, kMaxRate);
  table.read_duration("ramp", step.ramp);
  if (!trigger.steps.empty() && step.at < trigger.steps.back().at + trigger.steps.back().ramp) {
    table.fail("at", "must not precede the end of the previous step's ramp");
  }
  trigger.steps.push_back(step);
}

void read_burst(TableReader& table, TriggerBurst& burst) {
  table.require_keys({"for", "rate"});
  table.read_duration("at", burst.at);
  table.read_duration("for", burst.length, 1us);
  table.read_duration("every", burst.every, burst.length);
  table.read_rate("rate", burst.rate, kMinRate, kMaxRate);
}

void read_generator(TableReader& table, GeneratorConfig& trigger) {
  table.read_enum("arrivals", trigger.arrivals, {"poisson", "periodic"});
  table.read_integer("max_count", trigger.max_count);
  table.read_fraction("modulation_depth", trigger.modulation_depth);
  table.read_duration("modulation_period", trigger.modulation_period, 1ms);
  table.read_tables("step", [&](TableReader& step) { read_step(step, trigger); });
  table.read_tables("burst",
                    [&](TableReader& burst) { read_burst(burst, trigger.bursts.emplace_back()); });
}

}  // namespace

double get_sustained_rate(const GeneratorConfig& trigger) {
  double rate = trigger.rate;
  for (const RateStep& step : trigger.steps) rate = std::max(rate, step.rate);
  for (const TriggerBurst& burst : trigger.bursts) {
    if (burst.every) rate += burst.rate * to_seconds(burst.length) / to_seconds(*burst.every);
  }
  return rate;
}

void read_trigger(TableReader& table, Config& config) {
  TriggerConfig& trigger = config.trigger;
  table.read_path("plugin", trigger.plugin);
  table.read_json("parameters", trigger.parameters);
  table.read_rate("rate", trigger.rate, 0, kMaxRate);
  table.read_duration("duration", config.scenario.run_duration, 1ms);
  table.read_integer("runs", config.scenario.run_count, 1, 100'000);
  table.read_integer("first_event", trigger.first_event, 0, 1ULL << 62);
  table.read_duration("luminosity_block", trigger.luminosity_block, 10ms);
  table.read_duration("tick", trigger.tick, 100us, 1s);
  table.read_duration("busy_delay", trigger.busy_delay);
  table.read_duration("lookahead", trigger.lookahead, 0s, 1s);
  config.scenario.generator.rate = trigger.rate;
  read_generator(table, config.scenario.generator);
}

}  // namespace talvik
