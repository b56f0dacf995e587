// The [fragments] table. Sizes are payload bytes.
#pragma once

#include <filesystem>

#include "config/syntax/node_selector.h"
#include "format/trigger_type.h"

namespace talvik {

enum class Distribution : uint8_t { kFixed, kUniform, kExponential, kLognormal };

struct FragmentSizes {
  uint64_t mean_size = 2500;
  Distribution distribution = Distribution::kLognormal;  ///< Uniform is over [0, 2 * mean_size].
  double sigma = 0.3;                                    ///< Of the logarithm of the size.
  double empty_fraction = 0;
  std::optional<uint64_t> max_size;  ///< The size cap. See NodeConfig::max_payload_size.
};

/// [[fragments.type]] or [[fragments.group.type]]: the sizes for one trigger type.
struct TypeSizes {
  TriggerType id = 0;
  FragmentSizes sizes;
};

struct SourceTypes {
  AnsweredTypes answered;  ///< The key is `trigger_types`.
  std::vector<TypeSizes> sizes;
};

/// What happens when a source fails during a run.
struct FailurePolicy {
  /// Physics needs the source, so its failure holds the trigger. Otherwise it is masked.
  bool required = true;
  /// With this many sources of the group masked, a further failure holds the trigger.
  uint16_t max_masked = 1;
};

/// [[fragments.group]]. Absent keys have the values of [fragments].
struct FragmentGroup {
  IndexList sources;
  FragmentSizes sizes;
  std::string name;               ///< Empty, or unique. `mask` accepts it.
  std::filesystem::path plugin;   ///< Empty means the synthetic source.
  std::string parameters = "{}";  ///< A JSON object.
  FailurePolicy failure_policy;
  SourceTypes types;
};

struct FragmentsConfig {
  std::filesystem::path plugin;   ///< Empty means the synthetic source.
  std::string parameters = "{}";  ///< [fragments.parameters] as a JSON object.
  FragmentSizes sizes;            ///< Its keys are directly in [fragments].
  FailurePolicy failure_policy;   ///< Likewise. The sources outside all groups count as one group.
  SourceTypes types;
  std::vector<FragmentGroup> groups;
};

/// The plug-in of one source.
struct SourcePluginConfig {
  std::filesystem::path library;  ///< Empty means the synthetic source.
  std::string parameters;         ///< A JSON object.
  std::string group_name;
};

/// Returns the last group that contains `source`, or nullptr.
const FragmentGroup* find_group(const FragmentsConfig& fragments, SourceId source);
/// Returns the plug-in of the last group that contains `source`, or else that of `fragments`.
SourcePluginConfig get_source_plugin(const FragmentsConfig& fragments, SourceId source);
/// Returns the sources that `text` selects: "readout:5", "readout:0-7,12", or the name of a group.
/// Throws InputError for any other text, and for an index that is not below `source_count`.
IndexList select_sources(const FragmentsConfig& fragments, uint16_t source_count,
                         std::string_view text);
/// Returns the sizes of the last group that contains `source`, or else `fragments.sizes`.
const FragmentSizes& get_source_sizes(const FragmentsConfig& fragments, SourceId source);

}  // namespace talvik
