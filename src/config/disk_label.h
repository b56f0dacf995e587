// The file `identity`, which makes a directory the disk of one node (docs/internals/formats.md).
#pragma once

#include "config/config.h"

namespace talvik {

inline constexpr const char* kDiskLabelName = "identity";
/// In a host's data directory, once a launcher has used it.
inline constexpr const char* kLauncherLockName = "launcher.lock";

struct DiskLabel {
  std::string owner;            ///< Such as "storage:1 of cluster NAME".
  uint32_t ledger_version = 0;  ///< The cluster version that its files may have.
  uint64_t disk_id = 0;         ///< See base/disk_id.h. 0 before ledger version 6.
  bool is_adopted = false;      ///< The upgrade has drawn `disk_id`, and not `talvik format`.
};

inline bool has_disk(NodeId node) {
  return node.role == Role::kTrigger || node.role == Role::kStorage || node.role == Role::kEtcd;
}

std::string format_disk_owner(const Config& config, NodeId node);

/// Returns `std::nullopt` if `directory` has no label. Throws std::system_error if it is
/// unreadable, and InputError if this build lacks its ledger version.
std::optional<DiskLabel> read_disk_label(const std::filesystem::path& directory);

/// Stores `label` durably, with at least kLedgerVersion. Throws std::system_error on failure.
void write_disk_label(const std::filesystem::path& directory, const DiskLabel& label);

/// True if the label of `directory` has a disk id, or if an earlier release has stored a ledger, a
/// log or a trigger record there. No other directory is a disk. Throws like read_disk_label.
bool is_formatted(const std::filesystem::path& directory);

/// Creates the directory of `node` with a new disk id, and deletes nothing. Returns false, and
/// changes nothing, if is_formatted holds and `renews` is not set. Throws InputError if the
/// directory is another node's, or cannot be written.
bool format_disk(const Config& config, NodeId node, bool renews = false);

/// Formats those of `nodes` that have a disk, unless a service unit has set TALVIK_NO_AUTO_FORMAT.
void format_disks(const Config& config, const std::vector<NodeId>& nodes);

/// Formats every disk of `config` if all are on loopback addresses and in one directory, and that
/// has no node's directory and has seen no launcher. No part of such a cluster can exist elsewhere.
void format_new_local_cluster(const Config& config);

/// Throws InputError if root would create files in `directory`, which is another user's.
void check_directory_user(const std::filesystem::path& directory);

}  // namespace talvik
