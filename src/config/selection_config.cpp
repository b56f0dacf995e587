#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

void read_tail(TableReader& table, std::vector<SelectionTail>& tails) {
  SelectionTail& tail = tails.emplace_back();
  table.require_keys({"fraction", "extra_time"});
  table.read_fraction("fraction", tail.fraction);
  table.read_duration("extra_time", tail.extra_time);
  check_fraction_sum(table, tails);
}

void read_override(TableReader& table, std::vector<SelectionOverride>& overrides) {
  SelectionOverride& entry = overrides.emplace_back();
  table.require_keys({"accept_fraction"});
  table.read_duration("at", entry.at);
  table.read_duration("for", entry.length, 1ns);
  table.read_duration("every", entry.every, entry.length.value_or(1ns));
  table.read_fraction("accept_fraction", entry.accept_fraction);
  if (entry.every) table.require_keys({"for"});
}

void read_trigger_path(TableReader& table, std::vector<TriggerPath>& paths) {
  TriggerPath path;
  table.require_keys({"name"});
  table.read_text("name", path.name);
  table.read_integer("prescale", path.prescale);
  table.read_list("streams", path.streams, parse_name);
  if (std::ranges::count(paths, path.name, &TriggerPath::name) != 0) {
    table.fail("name", "an earlier path has this name");
  }
  paths.push_back(std::move(path));
}

}  // namespace

void read_selection(TableReader& table, Config& config) {
  SelectionConfig& selection = config.selection;
  table.read_path("plugin", selection.plugin);
  table.read_json("parameters", selection.parameters);
  table.read_integer("slots", selection.slots, 1, 1024);
  table.read_duration("timeout", selection.timeout, 1ms);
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
  table.read_tables("override", [&](auto& entry) { read_override(entry, selection.overrides); });
  table.read_tables("path", [&](auto& entry) { read_trigger_path(entry, selection.paths); });
}

}  // namespace talvik
