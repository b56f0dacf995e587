// The messages in which a node asks whether its directory is in the empty mount point of a disk.
#pragma once

#include <filesystem>

#include "ledger/ledger_state.h"
#include "wire/message_types.h"

namespace talvik {

/// Trigger or storage to manager, before the answer to each ManagerStatus, until a MountResult.
struct MountReport {
  static constexpr MessageType kType = MessageType::kMountReport;
  std::string host_directory;             ///< The parent of the node's directory, resolved.
  std::vector<std::string> mount_points;  ///< See NodeMounts.
  /// The node's files have been on these mounts. If one is absent, they were moved from it.
  std::vector<std::string> previous_mount_points;
  TALVIK_FIELDS(host_directory, mount_points, previous_mount_points)

  /// Returns one of the ledger's `recorded_mount_points` in which the node runs without its disk.
  std::optional<std::string> find_missing_mount_point(
      const std::vector<std::string>& recorded_mount_points) const;
  /// Returns `mount_points` as the contents of the file kMountListName.
  std::string format_mount_list() const;
};

/// The file in a node's directory with one of MountReport::previous_mount_points in each line.
inline constexpr const char* kMountListName = "mount-points";

/// Returns the mount points that `ledger` has for `node`.
std::vector<std::string> get_mount_points(const LedgerState& ledger, NodeId node);
/// Returns the report of the node in `directory`. Blocks.
MountReport read_mount_report(const std::filesystem::path& directory);
/// Returns the advice for the operator of the node in `directory`.
std::string describe_missing_mount(const std::string& mount_point,
                                   const std::filesystem::path& directory);

/// Manager to the sender of a MountReport.
struct MountResult {
  static constexpr MessageType kType = MessageType::kMountResult;
  /// If unset, the ledger has the report's `mount_points`.
  std::optional<std::string> missing_mount_point;
  TALVIK_FIELDS(missing_mount_point)
};

}  // namespace talvik
