// The keys of the built-in trigger, source and selection.
#include <algorithm>

#include "config/scenario/reader.h"

namespace talvik {
namespace {

constexpr double kMinBurstRate = 0.001;
constexpr double kMaxMultiplier = 1000;

void read_step(TableReader& table, GeneratorConfig& trigger) {
  RateStep step;
  table.require_keys({"at", "rate"});
  table.read_duration("at", step.at);
  table.read_rate("rate", step.rate, 0, kMaxTriggerRate);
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
  table.read_rate("rate", burst.rate, kMinBurstRate, kMaxTriggerRate);
}

void read_generator(TableReader& table, Config& config) {
  table.read_duration("duration", config.scenario.run_duration, 1ms);
  table.read_integer("runs", config.scenario.run_count, 1, 100'000);
  GeneratorConfig& trigger = config.scenario.generator;
  trigger.rate = config.trigger.rate;
  table.read_enum("arrivals", trigger.arrivals, {"poisson", "periodic"});
  table.read_integer("max_count", trigger.max_count);
  table.read_fraction("modulation_depth", trigger.modulation_depth);
  table.read_duration("modulation_period", trigger.modulation_period, 1ms);
  table.read_tables("step", [&](TableReader& step) { read_step(step, trigger); });
  table.read_tables("burst",
                    [&](TableReader& burst) { read_burst(burst, trigger.bursts.emplace_back()); });
  table.inspect_tables("type", [&](TableReader& type) {
    std::vector<TypeFraction>& fractions = trigger.type_fractions;
    fractions.push_back({config.trigger.types.at(fractions.size()).id});
    type.read_fraction("fraction", fractions.back().fraction);
    check_fraction_sum(type, fractions);
  });
}

void read_class(TableReader& table, std::vector<EventClass>& classes) {
  EventClass& entry = classes.emplace_back();
  table.require_keys({"fraction"});
  table.read_text("name", entry.name);
  table.read_fraction("fraction", entry.fraction);
  table.read_number("size_multiplier", entry.size_multiplier, 0, kMaxMultiplier);
  table.read_fraction("accept_fraction", entry.accept_fraction);
  check_fraction_sum(table, classes);
}

void read_fragment_override(TableReader& table, Config& config) {
  FragmentOverride& entry = config.scenario.fragments.overrides.emplace_back();
  table.require_keys({"size_multiplier"});
  table.read_duration("at", entry.at);
  table.read_duration("for", entry.length, 1ns);
  read_sources(table, config.cluster, entry.sources);
  table.read_number("size_multiplier", entry.size_multiplier, 0, kMaxMultiplier);
}

void read_synthetic_source(TableReader& table, Config& config) {
  SyntheticFragmentsConfig& fragments = config.scenario.fragments;
  table.read_number("event_sigma", fragments.event_sigma, 0, kMaxSigma);
  table.read_tables("class", [&](TableReader& entry) { read_class(entry, fragments.classes); });
  table.read_tables("override", bind_config(read_fragment_override, config));
}

void read_tail(TableReader& table, std::vector<SelectionTail>& tails) {
  SelectionTail& tail = tails.emplace_back();
  table.require_keys({"fraction", "extra_time"});
  table.read_fraction("fraction", tail.fraction);
  table.read_duration("extra_time", tail.extra_time);
  check_fraction_sum(table, tails);
}

void read_selection_override(TableReader& table, std::vector<SelectionOverride>& overrides) {
  SelectionOverride& entry = overrides.emplace_back();
  table.require_keys({"accept_fraction"});
  table.read_duration("at", entry.at);
  table.read_duration("for", entry.length, 1ns);
  table.read_duration("every", entry.every, entry.length.value_or(1ns));
  table.read_fraction("accept_fraction", entry.accept_fraction);
  if (entry.every) table.require_keys({"for"});
}

/// The largest product of the multipliers above 1 that apply to `source` at the same time.
double get_max_override_multiplier(const SyntheticFragmentsConfig& fragments, SourceId source) {
  double max_product = 1;
  for (const FragmentOverride& latest : fragments.overrides) {
    double product = 1;
    for (const FragmentOverride& entry : fragments.overrides) {
      if (latest.at < entry.at || (entry.length && latest.at >= entry.at + *entry.length)) continue;
      if (!entry.sources.empty() && !std::ranges::binary_search(entry.sources, source)) continue;
      product *= std::max(entry.size_multiplier, 1.0);
    }
    max_product = std::max(max_product, product);
  }
  return max_product;
}

void add_workload(const Scenario& scenario, uint16_t source_count, ExpectedLoad& load) {
  load.rate = get_sustained_rate(scenario.generator);
  load.kept_fraction = scenario.selection.accept_fraction;
  load.event_sigma = scenario.fragments.event_sigma;
  double class_multiplier = 1;
  for (const EventClass& entry : scenario.fragments.classes) {
    load.mean_size_factor += entry.fraction * (entry.size_multiplier - 1);
    class_multiplier = std::max(class_multiplier, entry.size_multiplier);
  }
  load.mean_size_factor = std::max(load.mean_size_factor, 0.0);
  for (SourceId source = 0; source < source_count; ++source) {
    load.max_size_factors.push_back(class_multiplier *
                                    get_max_override_multiplier(scenario.fragments, source));
  }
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

void read_builtin_selection(TableReader& table, Config& config) {
  BuiltinSelectionConfig& selection = config.scenario.selection = {};
  table.read_duration("create_time", selection.create_time);
  table.read_fraction("accept_fraction", selection.accept_fraction);
  table.read_duration("extra_time", selection.extra_time);
  read_distribution(table, "extra_time_distribution", selection.extra_time_distribution);
  table.read_number("extra_time_sigma", selection.extra_time_sigma, 0, 5);
  table.read_duration("extra_time_max", selection.extra_time_max);
  table.read_enum("extra_time_mode", selection.extra_time_mode, {"spin", "sleep"});
  table.read_duration("extra_time_per_mb", selection.extra_time_per_mb);
  table.read_fraction("throw_fraction", selection.throw_fraction);
  table.read_fraction("crash_fraction", selection.crash_fraction);
  table.read_fraction("hang_fraction", selection.hang_fraction);
  table.read_list("throw_events", selection.throw_events, parse_integer);
  table.read_list("crash_events", selection.crash_events, parse_integer);
  table.read_list("hang_events", selection.hang_events, parse_integer);
  table.read_tables("tail", [&](auto& entry) { read_tail(entry, selection.tails); });
  table.read_tables("override",
                    [&](auto& entry) { read_selection_override(entry, selection.overrides); });
}

void read_workload(TableReader& root, Config& config) {
  root.read_integer("seed", config.scenario.seed);
  root.inspect_table("trigger", bind_config(read_generator, config));
  root.inspect_table("fragments", bind_config(read_synthetic_source, config));
  root.inspect_table("selection", bind_config(read_builtin_selection, config));
  add_workload(config.scenario, config.cluster.readouts, config.load);
}

}  // namespace talvik
