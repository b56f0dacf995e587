// Compares transferred files with the ledger.
#pragma once

#include "offline/audit/archive_audit.h"
#include "offline/reader/outcomes/outcome_stream.h"
#include "offline/reader/transferred/run_directory.h"

namespace talvik {

/// What the stream files of one luminosity block must hold.
struct ExpectedLuminosityBlock {
  LuminosityBlockDescription description;
  /// The outcomes that keep events of the block. The first and last may extend beyond it.
  std::vector<DecidedBlock> outcomes;
  TimingFlagTable timing_flags;  ///< Written but not verified, because they can change later.

  EventSpan get_span() const {
    return {description.block.interval.first_event, description.block.interval.end_event};
  }
  /// Returns the kept events of the block, in order.
  std::vector<EventNumber> list_events() const;
  /// Returns the first of `outcomes` that ends after `event`, which must exist.
  const DecidedBlock& find_outcome(EventNumber event) const {
    return *std::ranges::upper_bound(outcomes, event, {}, &DecidedBlock::get_end_event);
  }
};

/// `run` is the result of Ledger::read_run_header. Throws std::runtime_error for a ledger defect.
ExpectedLuminosityBlock read_expected_block(const Ledger& ledger, const RunIndex& run,
                                            LuminosityBlockDescription description);

LuminosityBlockDescription describe_block(const RunIndex& run, uint32_t block);

struct VerifiedLuminosityBlock {
  uint64_t event_count = 0;
  uint64_t size_bytes = 0;
  uint64_t reduced_count = 0;  ///< The events that are whole in no stream.
  uint64_t lost_count = 0;     ///< The events that the files declare as lost.
};

/// Reads every byte of the files of `manifest`, one at a time. Throws std::runtime_error unless
/// there is one for each stream, and each kept event that is not declared as lost is once in each
/// of its streams and in no other, with its outcome and exactly the fragments that the stream
/// keeps.
VerifiedLuminosityBlock verify_stream_files(
    const LuminosityBlockManifest& manifest, const ExpectedLuminosityBlock& expected,
    const std::function<StreamFilePointer(const ManifestFile&)>& open_file);
/// Likewise, for the files that the block's manifest lists.
VerifiedLuminosityBlock verify_transferred_block(const RunDirectory& directory,
                                                 const ExpectedLuminosityBlock& expected);

/// Verifies every luminosity block of `run` at `destination`.
void audit_transferred_run(const Ledger& ledger, const RunIndex& run,
                           const std::filesystem::path& destination, Findings& findings);

}  // namespace talvik
