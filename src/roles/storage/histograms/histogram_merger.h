#pragma once

#include <map>

#include "base/disk.h"
#include "format/histogram_cells.h"
#include "wire/histogram_messages.h"

namespace talvik {

struct ReceivedHistograms {
  HistogramReport report;
  Bytes payload;
};

/// Adds reports to the histogram files of one storage node. It blocks, so only disk jobs use it.
class HistogramMerger {
 public:
  /// Omits a report that is malformed. Throws std::system_error if the disk fails.
  void merge_reports(FileSystem& disk, const std::vector<ReceivedHistograms>& reports);
  /// Of the files of the latest run that has had a report.
  const HistogramTotals& get_totals() const { return totals_; }

 private:
  void merge_block(FileSystem& disk, std::span<const ReceivedHistograms* const> reports);
  void read_totals(FileSystem& disk, RunNumber run);
  void add_totals(const PackedHistograms& sums);

  std::map<RunNumber, HistogramLayout> layouts_;  // Of the latest runs.
  HistogramTotals totals_;
};

}  // namespace talvik
