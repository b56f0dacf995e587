#pragma once

#include "base/file_lock.h"
#include "config/disk_label.h"
#include "wire/disk_messages.h"

namespace talvik {

/// The data directory of one process. It stays open, so no later mount or unmount changes which
/// directory the process reads and writes.
class ClaimedDisk {
 public:
  /// Opens and locks the directory of `node`, and adopts one of an earlier release. Changes nothing
  /// in a directory that is not formatted. Throws InputError if it is labelled for another node or
  /// a newer build, or is locked by another process. Waits while the disk reports I/O errors. On a
  /// full disk it skips what needs a new file, so that the node can still start and free space.
  ClaimedDisk(const Config& config, NodeId node);

  /// Its `disk_id` is 0 if the directory is not formatted.
  const DiskLabel& get_label() const { return label_; }
  /// Returns a path that always leads to the open directory, also in a child of an etcd supervisor.
  std::filesystem::path get_open_path() const;
  /// Returns `config` with get_open_path as the directory of this node.
  Config redirect_config(Config config) const;
  /// Reads what the manager needs to know of the directory's files.
  DiskReport create_report(std::string format_command) const;
  /// True if the configured path now leads to a directory with another disk id.
  bool has_other_disk() const;
  /// Makes a build that lacks the cluster version `version` refuse the disk.
  void raise_version(uint16_t version);

 private:
  void claim_directory(const std::string& owner);

  NodeId node_;
  std::filesystem::path path_;
  FileDescriptor directory_;
  std::optional<FileLock> lock_;
  DiskLabel label_;
  uint64_t stored_disk_id_ = 0;  // 0 if the disk could not store an adopted id.
};

}  // namespace talvik
