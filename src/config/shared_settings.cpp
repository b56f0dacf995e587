#include "config/shared_settings.h"

#include <fmt/core.h>

#include "base/checksum.h"
#include "config/trigger_types.h"

namespace talvik {
namespace {

constexpr size_t kMaxValueSize = 48;

constexpr unsigned get_role_bit(Role role) { return 1U << static_cast<unsigned>(role); }

constexpr unsigned kManagers = get_role_bit(Role::kManager);
constexpr unsigned kDetector =
    kManagers | get_role_bit(Role::kTrigger) | get_role_bit(Role::kReadout);
constexpr unsigned kDataPath = kDetector | get_role_bit(Role::kFilter);
constexpr unsigned kAllRoles = ~0U;

struct SharingRule {
  std::string_view key_prefix;
  unsigned roles;
};

/// The first rule that matches a key applies; without one, the key is not shared. Every rule that
/// shares a key includes the managers, so that their status names each node that differs.
constexpr auto kRules = std::to_array<SharingRule>({
    {"seed", kDataPath},
    {"cluster.readouts", kAllRoles},
    {"cluster.managers", kAllRoles},
    {"cluster.etcd_members", kManagers},
    {"trigger.duration", 0},
    {"trigger.runs", 0},
    {"trigger.tick", 0},
    {"trigger.type", kDetector},
    {"trigger.", kManagers | get_role_bit(Role::kTrigger)},
    {"fragments.", kDetector},
    {"manager.source_timeout", kManagers | get_role_bit(Role::kReadout)},
    {"manager.auto_mask_after", kManagers},
    {"manager.auto_resync", kManagers},
    {"manager.failover_timeout", kManagers},
    {"storage.timeout", kManagers},
});

std::string format_checksum(uint32_t checksum) {
  return fmt::format("(checksum {:08x})", checksum);
}

}  // namespace

std::vector<SharedSetting> list_shared_settings(const Config& config, Role first, Role second) {
  const unsigned pair = get_role_bit(first) | get_role_bit(second);
  std::map<std::string, std::string> values;
  std::map<std::string, uint32_t> checksums;
  for (const auto& entry : config.resolved_keys) {
    const std::string& key = entry.first;
    const auto* rule = std::ranges::find_if(kRules, [&](const SharingRule& candidate) {
      return key.starts_with(candidate.key_prefix);
    });
    if (rule == kRules.end() || (rule->roles & pair) != pair) continue;
    const std::string name = key.substr(0, key.find('.', key.find('.') + 1));
    if (name == key && entry.second.size() <= kMaxValueSize &&
        entry.second.find('\n') == std::string::npos) {
      values[key] = entry.second;
    } else {
      checksums[name] =
          compute_crc32c(view_text(fmt::format("{}={}\n", key, entry.second)), checksums[name]);
    }
  }
  // A filter sizes its memory for the largest event, and completes the events that a source does
  // not answer. It does not depend on the rest of [fragments]. It dials each readout process once.
  if ((kDataPath & pair) == pair && (kDetector & pair) != pair) {
    uint32_t& checksum = checksums["fragments.max_size"];
    for (const auto& [node, settings] : config.nodes) {
      if (node.role != Role::kReadout) continue;
      checksum = compute_crc32c(view_object(settings.max_payload_size), checksum);
      if (settings.first_source != node.index) {
        uint32_t& layout_checksum = checksums["cluster.sources_per_process"];
        layout_checksum = compute_crc32c(view_object(node.index), layout_checksum);
      }
      for (const TriggerType type : get_answered_types(config.fragments, node.index).types) {
        uint32_t& types_checksum = checksums["fragments.trigger_types"];
        types_checksum = compute_crc32c(view_object(std::array{node.index, type}), types_checksum);
      }
    }
  }
  // Readouts choose the recorded block by a trigger's time, and filters by its luminosity block.
  if (config.playback && (kDataPath & pair) == pair) {
    checksums["playback"] = compute_crc32c(encode<Playback>(*config.playback));
    values["trigger.luminosity_block"] = config.resolved_keys.at("trigger.luminosity_block");
  }
  for (const auto& [key, checksum] : checksums) values[key] = format_checksum(checksum);
  std::vector<SharedSetting> settings;
  settings.reserve(values.size());
  for (const auto& [key, value] : values) settings.push_back({key, value});
  return settings;
}

std::vector<SettingDifference> compare_settings(const std::vector<SharedSetting>& first,
                                                const std::vector<SharedSetting>& second) {
  std::map<std::string, SettingDifference> pairs;
  for (const auto& [key, value] : first) pairs[key] = {key, value, SettingDifference::kUnset};
  for (const auto& [key, value] : second) {
    pairs.try_emplace(key, SettingDifference{key, SettingDifference::kUnset})
        .first->second.second_value = value;
  }
  std::vector<SettingDifference> differences;
  for (const auto& [key, pair] : pairs) {
    if (pair.first_value != pair.second_value) differences.push_back(pair);
  }
  return differences;
}

}  // namespace talvik
