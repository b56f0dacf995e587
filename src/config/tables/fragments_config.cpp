#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "config/sections.h"
#include "config/trigger_types.h"

namespace talvik {
namespace {

constexpr uint64_t kMaxPayloadSize = 64 << 20;
constexpr size_t kMaxGroupNameSize = 32;
/// The normal quantile that one draw in 10^6 exceeds.
constexpr double kTailQuantile = 4.75;
/// Each trigger credit reserves a fragment of maximum size, so a default cap far above the mean
/// would leave a buffer with few credits.
constexpr double kMaxTailFactor = 16;

/// The ratio of the default size cap to the mean size.
double get_tail_factor(const FragmentSizes& sizes, double event_sigma) {
  const bool is_lognormal = sizes.distribution == Distribution::kLognormal;
  const double sigma = std::hypot(is_lognormal ? sizes.sigma : 0, event_sigma);
  double factor = std::exp(kTailQuantile * sigma - sigma * sigma / 2);
  if (sizes.distribution == Distribution::kUniform) factor *= 2;
  if (sizes.distribution == Distribution::kExponential) factor = kMaxTailFactor;
  return std::min(factor, kMaxTailFactor);
}

void read_sizes(TableReader& table, FragmentSizes& sizes) {
  table.read_size("mean_size", sizes.mean_size, 0, kMaxPayloadSize);
  read_distribution(table, "distribution", sizes.distribution);
  table.read_number("sigma", sizes.sigma, 0, kMaxSigma);
  table.read_fraction("empty_fraction", sizes.empty_fraction);
  table.read_size("max_size", sizes.max_size, 0, kMaxPayloadSize);
  if (sizes.max_size && *sizes.max_size < sizes.mean_size) {
    table.fail("max_size",
               fmt::format("{}B is below mean_size = {}B", *sizes.max_size, sizes.mean_size));
  }
}

std::string parse_group_name(std::string_view text, const std::vector<FragmentGroup>& groups) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-' ||
           character == '+' || character == '.';
  };
  if (text.empty() || text.size() > kMaxGroupNameSize || !std::ranges::all_of(text, is_allowed) ||
      std::isalpha(text.front()) == 0) {
    throw InputError(
        fmt::format("expected a letter, then up to {} letters, digits or characters of \"_-+.\"",
                    kMaxGroupNameSize - 1));
  }
  if (std::ranges::count(groups, text, &FragmentGroup::name) > 0) {
    throw InputError("another group has this name");
  }
  return std::string(text);
}

void read_failure_policy(TableReader& table, FailurePolicy& policy) {
  table.read_boolean("required", policy.required);
  table.read_integer("max_masked", policy.max_masked, 1, kMaxReadouts);
}

/// A key that `table` has replaces the inherited value in `types`.
void read_source_types(TableReader& table, const TriggerConfig& trigger,
                       const FragmentSizes& default_sizes, SourceTypes& types) {
  const auto parse_type = [&](std::string_view text) { return parse_trigger_type(text, trigger); };
  std::vector<TriggerType> answered;
  table.read_list("trigger_types", answered, parse_type);
  if (table.contains("trigger_types")) {
    if (answered.empty()) table.fail("trigger_types", "expected at least one type");
    std::ranges::sort(answered);
    types.answered = {answered};
  }
  if (table.contains("type")) types.sizes.clear();
  table.read_tables("type", [&](TableReader& entry) {
    TypeSizes type{.sizes = default_sizes};
    entry.require_keys({"id"});
    entry.read_value("id", type.id, parse_type);
    if (!types.answered.contains(type.id)) entry.fail("id", "trigger_types lacks this type");
    if (std::ranges::count(types.sizes, type.id, &TypeSizes::id) > 0) {
      entry.fail("id", "an earlier table has this id");
    }
    if (entry.contains("mean_size")) type.sizes.max_size.reset();
    read_sizes(entry, type.sizes);
    types.sizes.push_back(type);
  });
}

void read_group(TableReader& table, Config& config) {
  FragmentGroup group{.sizes = config.fragments.sizes, .plugin = config.fragments.plugin};
  table.require_keys({"sources"});
  table.read_value("name", group.name,
                   [&](auto text) { return parse_group_name(text, config.fragments.groups); });
  table.read_path("plugin", group.plugin);
  if (group.plugin == config.fragments.plugin) group.parameters = config.fragments.parameters;
  if (table.contains("parameters")) table.read_json("parameters", group.parameters);
  read_sources(table, config.cluster, group.sources);
  read_sizes(table, group.sizes);
  group.failure_policy = config.fragments.failure_policy;
  read_failure_policy(table, group.failure_policy);
  group.types = config.fragments.types;
  read_source_types(table, config.trigger, group.sizes, group.types);
  config.fragments.groups.push_back(std::move(group));
}

}  // namespace

const FragmentGroup* find_group(const FragmentsConfig& fragments, SourceId source) {
  for (size_t index = fragments.groups.size(); index-- > 0;) {
    const FragmentGroup& group = fragments.groups[index];
    if (std::ranges::binary_search(group.sources, source)) return &group;
  }
  return nullptr;
}

SourcePluginConfig get_source_plugin(const FragmentsConfig& fragments, SourceId source) {
  const FragmentGroup* group = find_group(fragments, source);
  if (group == nullptr) return {fragments.plugin, fragments.parameters};
  return {group->plugin, group->parameters, group->name};
}

IndexList select_sources(const FragmentsConfig& fragments, uint16_t source_count,
                         std::string_view text) {
  constexpr std::string_view kPrefix = "readout:";
  if (text.starts_with(kPrefix)) {
    IndexList sources = parse_index_list(text.substr(kPrefix.size()));
    if (sources.back() < source_count) return sources;
  }
  std::string names;
  for (const FragmentGroup& group : fragments.groups) {
    if (group.name.empty()) continue;
    if (group.name == text) return group.sources;
    names += (names.empty() ? ", and is none of the groups " : ", ") + group.name;
  }
  throw InputError(fmt::format("target={} is not in the range readout:0 to readout:{}{}", text,
                               source_count - 1, names));
}

const FragmentSizes& get_source_sizes(const FragmentsConfig& fragments, SourceId source) {
  const FragmentGroup* group = find_group(fragments, source);
  return group != nullptr ? group->sizes : fragments.sizes;
}

double get_mean_payload_size(const Config& config, SourceId source) {
  double mean_size = 0;
  for (const auto& [id, sizes] : list_type_sizes(config, source)) {
    if (get_max_in_flight(config.trigger, id) > 0) continue;
    mean_size = std::max(mean_size, static_cast<double>(sizes.mean_size) *
                                        config.load.mean_size_factor * (1 - sizes.empty_fraction));
  }
  return mean_size;
}

uint32_t get_max_payload_size(const Config& config, SourceId source) {
  uint32_t max_size = 0;
  for (const TypeSizes& type : list_type_sizes(config, source)) {
    max_size = std::max(max_size, get_max_payload_size(config, source, type.sizes));
  }
  return max_size;
}

uint32_t get_max_payload_size(const Config& config, SourceId source, const FragmentSizes& sizes) {
  if (sizes.max_size) return *sizes.max_size;
  const ExpectedLoad& load = config.load;
  const double size = static_cast<double>(sizes.mean_size) *
                      (source < load.max_size_factors.size() ? load.max_size_factors[source] : 1) *
                      get_tail_factor(sizes, load.event_sigma);
  return round_up(static_cast<size_t>(std::min<double>(std::ceil(size), kMaxPayloadSize)), 8);
}

void read_sources(TableReader& table, const ClusterConfig& cluster, IndexList& sources) {
  table.read_value("sources", sources, [&](std::string_view text) {
    IndexList indices = parse_index_list(text);
    if (indices.back() < cluster.readouts) return indices;
    throw InputError(fmt::format("must be below cluster.readouts = {}", cluster.readouts));
  });
}

void read_distribution(TableReader& table, std::string_view key, Distribution& target) {
  table.read_enum(key, target, {"fixed", "uniform", "exponential", "lognormal"});
}

void read_fragments(TableReader& table, Config& config) {
  FragmentsConfig& fragments = config.fragments;
  table.read_path("plugin", fragments.plugin);
  table.read_json("parameters", fragments.parameters);
  read_sizes(table, fragments.sizes);
  read_failure_policy(table, fragments.failure_policy);
  read_source_types(table, config.trigger, fragments.sizes, fragments.types);
  table.read_tables("group", [&](TableReader& entry) { read_group(entry, config); });
}

}  // namespace talvik
