// What a luminosity block contributes to a cross-section, and whether it is fit for one.
#pragma once

#include "ledger/ledger_index.h"
#include "talvik/reader.h"

namespace talvik {

/// What a luminosity block is judged by if its own events do not show a lasting mask or failure,
/// which would otherwise exclude from a rate only the blocks with a trigger that it affects.
/// For a block without events, that is the last block before it that has some.
struct ReferenceLuminosityBlock {
  LuminositySummary summary;
  std::optional<LuminosityBlockQuality> quality;
  /// The events at which a source was masked or down, whether or not it answers their types.
  /// It omits a source that at least as many events lack.
  std::vector<MissingCount> outages;
  TALVIK_FIELDS(summary, quality, outages)
};

/// Returns `std::nullopt` if `outages` is empty, and no event of the block lacks a source or has a
/// selection error.
std::optional<ReferenceLuminosityBlock> create_reference_block(
    const LuminositySummary& summary, const std::optional<LuminosityBlockQuality>& quality,
    std::vector<MissingCount> outages = {});
/// Likewise for the block `index`, if it has no event or has `outages`. Before the run's first
/// event, the result has one event, which lacks the sources that are masked or down at the start.
std::optional<ReferenceLuminosityBlock> find_reference_block(const RunIndex& run, size_t index);

/// One luminosity block, from a run's index or from a stream file. `menus` must cover its events.
struct LuminosityBlockView {
  const RunMenu& menus;
  const LuminositySummary& summary;
  std::optional<LuminosityBlockQuality> quality;
  bool has_lost_events = false;  ///< See StreamFileIndex::lost_events and EventLoss.
  bool has_error_count = true;   ///< False for a block from a run summary of version 1.
  LuminosityBlockVetoes vetoes;
  std::optional<ReferenceLuminosityBlock> reference;
  bool is_playback = false;
};

/// `plugins` is RunStart::plugins.
bool is_playback_run(std::string_view plugins);

/// True if `run` has ended without a final count, so that events beyond its end may have fired.
bool is_count_lower_bound(const RunIndex& run);

/// Returns the luminosity block `index` of `run`. The arguments must outlive the result.
LuminosityBlockView get_block_view(const RunIndex& run, const RunMenu& menus, size_t index);

/// Returns the flags of LuminosityBlockDetails.
uint32_t compute_quality_flags(const LuminosityBlockView& block, const BlockConditions& conditions);
LuminosityBlockEntry create_block_row(const LuminosityBlockView& block,
                                      const BlockConditions& conditions);

/// The first and the last of consecutive luminosity blocks.
using LuminosityBlockRange = std::array<uint32_t, 2>;

/// False if a run with `source_count` lacks one of `conditions.sources`. It has no good block then.
bool has_sources(uint16_t source_count, const BlockConditions& conditions);
/// Returns the blocks of `run` without a quality flag, in order.
std::vector<LuminosityBlockRange> find_good_blocks(const RunIndex& run,
                                                   const BlockConditions& conditions);
/// Also adds the blocks with kMissingFiles to `missing`, unless that is null.
std::vector<LuminosityBlockRange> find_good_blocks(
    const RunReader& run, const BlockConditions& conditions,
    std::vector<LuminosityBlockRange>* missing = nullptr);

}  // namespace talvik
