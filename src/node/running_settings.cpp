#include "node/running_settings.h"

#include <fmt/core.h>

#include <sstream>

#include "base/checksum.h"
#include "base/version.h"
#include "config/shared_settings.h"

namespace talvik {
namespace {

constexpr const char* kVersionKey = "cluster_version";
constexpr std::string_view kAddressPrefix = "the address of ";

std::string format_checksum(uint32_t checksum) {
  return fmt::format("(checksum {:08x})", checksum);
}

// Only storage nodes are added to a running cluster, so the other roles have one checksum each.
void add_addresses(const Config& config, NodeId id, std::map<std::string, std::string>& values) {
  std::map<Role, uint32_t> checksums;
  for (const auto& [node, settings] : config.nodes) {
    // An etcd member dials only the other members, and follows no reload.
    if (id.role == Role::kEtcd && node.role != Role::kEtcd) continue;
    const std::string address =
        fmt::format("{}:{}", settings.endpoint.host, settings.endpoint.port);
    if (node.role == Role::kStorage) {
      values[fmt::format("{}{}", kAddressPrefix, format_node_id(node))] = address;
    } else if (node.role != Role::kFilter) {
      checksums[node.role] = compute_crc32c(view_text(address), checksums[node.role]);
    }
  }
  for (const auto& [role, checksum] : checksums)
    values[fmt::format("{}each {}", kAddressPrefix, get_role_name(role))] =
        format_checksum(checksum);
}

std::vector<SharedSetting> parse_settings(const std::string& text) {
  std::vector<SharedSetting> settings;
  std::istringstream lines(text);
  for (SharedSetting setting;
       std::getline(lines, setting.key, '=') && std::getline(lines, setting.value);) {
    settings.push_back(setting);
  }
  return settings;
}

}  // namespace

std::string format_running_settings(const Config& config, NodeId id) {
  std::map<std::string, std::string> values{
      {kVersionKey, std::to_string(get_own_build().newest_version)},
      {"cluster.name", config.cluster.name},
      {"data_directory", config.nodes.at(id).data_directory.string()}};
  add_addresses(config, id, values);
  if (id.role != Role::kEtcd) {
    // The status shows a difference, so this reveals only 16 bits.
    values["the secret"] =
        format_checksum(static_cast<uint16_t>(compute_crc32c(view_text(config.cluster.secret))));
    for (const Role peer_role : {Role::kManager, Role::kReadout, Role::kFilter}) {
      for (const auto& [key, value] : list_shared_settings(config, id.role, peer_role))
        values.try_emplace(key, value);
    }
  }
  std::string text;
  for (const auto& [key, value] : values) text += fmt::format("{}={}\n", key, value);
  return text;
}

void check_running_settings(const Config& config, NodeId id, const std::string& running_settings) {
  const std::vector<SettingDifference> differences = compare_settings(
      parse_settings(running_settings), parse_settings(format_running_settings(config, id)));
  const bool is_other_release =
      std::ranges::count(differences, kVersionKey, &SettingDifference::key) > 0;
  for (const SettingDifference& difference : differences) {
    const auto& [key, running_value, value] = difference;
    const bool is_new_node =
        key.starts_with(kAddressPrefix) && running_value == SettingDifference::kUnset;
    // One of two releases may lack a key.
    if (key == kVersionKey || is_new_node || (is_other_release && difference.is_one_sided()))
      continue;
    throw InputError(
        fmt::format("{} would change from {} to {}, which needs a restart of the service between "
                    "runs; until then, undo that change",
                    key, running_value, value));
  }
}

}  // namespace talvik
