#pragma once

#include "config/config.h"
#include "deploy/process_table.h"

namespace talvik {

/// Replaces nodes' data directories with empty ones or with earlier copies.
class DiskImages {
 public:
  /// `scratch_directory` must be on the nodes' file system. It is deleted with this object.
  DiskImages(const Config& config, std::filesystem::path scratch_directory);
  DiskImages(const DiskImages&) = delete;
  DiskImages& operator=(const DiskImages&) = delete;
  ~DiskImages();

  /// Stops the processes of `node` with SIGSTOP and copies its directory, so that the copy is one
  /// that a crash could have left. The caller resumes the node.
  void capture_image(NodeId node, ProcessTable& processes);
  /// `node` must have no processes. Without a captured image, an old disk is empty. Like an
  /// operator, it formats a disk that is not the one which it discards.
  void replace_disk(NodeId node, DiskState disk);

 private:
  std::filesystem::path get_image_path(NodeId node) const;

  const Config& config_;
  std::filesystem::path scratch_directory_;
  size_t discarded_count_ = 0;
};

}  // namespace talvik
