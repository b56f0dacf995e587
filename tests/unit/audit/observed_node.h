#pragma once

#include <functional>

#include "offline/reader/histograms/histogram_reader.h"

namespace talvik {

/// Forwards every request to `files`.
class ObservedNode : public NodeFiles {
 public:
  explicit ObservedNode(NodeFilesPointer files) : files_(std::move(files)) {}

  std::vector<RunNumber> list_runs() const override { return files_->list_runs(); }
  uint64_t count_ledger_files() const override {
    before_request("count_ledger_files");
    return files_->count_ledger_files();
  }
  std::optional<Bytes> read_ledger_file(uint64_t index) const override {
    before_request("read_ledger_file");
    return files_->read_ledger_file(index);
  }
  std::optional<Bytes> read_ledger_summary(uint64_t index) const override {
    return files_->read_ledger_summary(index);
  }
  std::optional<Bytes> read_run_summary(RunNumber run) const override {
    return files_->read_run_summary(run);
  }
  uint32_t count_trigger_records(RunNumber run, TriggerOrigin origin) const override {
    before_request("count_trigger_records");
    return files_->count_trigger_records(run, origin);
  }
  std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block,
                                           TriggerOrigin origin) const override {
    return files_->read_trigger_record(run, block, origin);
  }
  std::vector<SegmentFile> list_segments(RunNumber run, EventInterval events) const override {
    before_request("list_segments");
    return files_->list_segments(run, events);
  }
  std::vector<StagedBatch> list_staged_batches(RunNumber run,
                                               EventInterval first_events) const override {
    return files_->list_staged_batches(run, first_events);
  }
  void read_segment_ranges(RunNumber run, const SegmentName& name,
                           std::span<const ByteRange> ranges,
                           MutableByteView buffer) const override {
    files_->read_segment_ranges(run, name, ranges, buffer);
  }
  std::vector<BatchCopy> search_batches(RunNumber run, EventInterval events) const override {
    return files_->search_batches(run, events);
  }
  Bytes search_events(const BatchHeader& batch) const override {
    return files_->search_events(batch);
  }

  std::vector<HistogramFileHeader> list_histograms(RunNumber run,
                                                   EventInterval blocks) const override {
    return files_->list_histograms(run, blocks);
  }

  HistogramSet sum_histograms(RunNumber run, EventInterval blocks,
                              const std::string& pattern) const override {
    return files_->sum_histograms(run, blocks, pattern);
  }

  /// Gets the name of the method, for those that call it.
  std::function<void(std::string_view)> before_request = [](std::string_view /*method*/) {};

 private:
  NodeFilesPointer files_;
};

}  // namespace talvik
