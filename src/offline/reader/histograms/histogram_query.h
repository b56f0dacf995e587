// The histograms and path costs of a run as JSON (docs/reference/data-access.md). Each function
// throws InputError for an unknown run, or for blocks that the run does not have.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "ledger/ledger_index.h"
#include "offline/reader/histograms/histogram_reader.h"

namespace talvik {

struct HistogramQuery {
  RunNumber run = 0;
  uint32_t first_block = 0;
  std::optional<uint32_t> end_block;  ///< Exclusive. Unset means all blocks that have ended.
  std::string pattern = kAllHistograms;
  size_t limit = kMaxHistogramCount;  ///< Of the matching histograms, only so many have contents.
};

/// What the ledger says about the luminosity blocks of a run that have ended.
struct HistogramBlocks {
  explicit HistogramBlocks(const RunIndex& run);

  bool has_histograms = false;
  std::vector<uint64_t> event_counts;  ///< By block.
};

nlohmann::json query_histograms(const std::vector<NodeFilesPointer>& storage_nodes,
                                const HistogramBlocks& blocks, const HistogramQuery& query);
/// `directory` is a data directory, a destination of `talvik transfer`, or one run in that.
nlohmann::json query_histograms(const std::filesystem::path& directory,
                                const HistogramQuery& query);

}  // namespace talvik
