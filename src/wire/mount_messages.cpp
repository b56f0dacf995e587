#include "wire/mount_messages.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/expected_mount.h"

namespace talvik {

std::optional<std::string> MountReport::find_missing_mount_point(
    const std::vector<std::string>& recorded_mount_points) const {
  for (const std::string& mount_point : recorded_mount_points) {
    if ((host_directory + "/").starts_with(mount_point + "/") &&
        std::ranges::count(mount_points, mount_point) == 0 &&
        std::ranges::count(previous_mount_points, mount_point) == 0) {
      return mount_point;
    }
  }
  return std::nullopt;
}

std::string MountReport::format_mount_list() const {
  std::string text;
  for (const std::string& mount_point : mount_points) text += mount_point + "\n";
  return text;
}

std::vector<std::string> get_mount_points(const LedgerState& ledger, NodeId node) {
  const auto found = std::ranges::find(ledger.node_mounts, node, &NodeMounts::node);
  return found == ledger.node_mounts.end() ? std::vector<std::string>{} : found->mount_points;
}

MountReport read_mount_report(const std::filesystem::path& directory) {
  MountReport report{resolve_parent(directory), list_ancestor_mounts(directory)};
  std::ifstream file(directory / kMountListName);
  for (std::string line; std::getline(file, line);) report.previous_mount_points.push_back(line);
  return report;
}

std::string describe_missing_mount(const std::string& mount_point,
                                   const std::filesystem::path& directory) {
  return fmt::format(
      "{} was not mounted when the node started; mount its disk or a new one, or add that path as "
      "a line to {}, and restart the node",
      mount_point, (directory / kMountListName).string());
}

}  // namespace talvik
