#pragma once

#include <atomic>

#include "offline/reader/events/segment_reader.h"
#include "offline/scan/manifest.h"

namespace talvik {

/// Adjacent batches of one segment, which one system call reads together with their padding.
struct SegmentRead {
  SegmentName segment;
  std::vector<SegmentEntry> entries;
  uint64_t end_offset = 0;
};

/// Scans the files of one storage node in this process.
class LocalScanner final : public NodeScanner {
 public:
  /// Takes the configuration of each run from `archives`.
  LocalScanner(NodeFilesPointer node, std::vector<NodeFilesPointer> archives, size_t thread_count);

  ArchiveManifest scan_archive(LedgerFileRange files) const override;
  ScanManifest scan_events(const ScanRequest& request) const override;
  /// Makes the running and later scans throw. Thread-safe.
  void cancel_scans() { cancelled_ = true; }

 private:
  void throw_if_cancelled() const;
  /// Returns the selected batches, and adds the defects outside batches to `errors`.
  std::vector<SegmentRead> list_reads(const ScanRequest& request, ErrorList& errors) const;

  NodeFilesPointer node_;
  std::vector<NodeFilesPointer> archives_;
  size_t thread_count_;
  std::atomic<bool> cancelled_ = false;
};

}  // namespace talvik
