#include "ledger/run_summary_file.h"

#include <fmt/core.h>

#include "format/extended_record.h"

namespace talvik {
namespace {

/// The last fields of a RunIndex, which a summary of version 1 lacks.
struct Version2Fields {
  std::vector<BlockQuality> block_qualities;
  uint64_t masked_rejected_count = 0;
  TALVIK_FIELDS(block_qualities, masked_rejected_count)
};

constexpr RecordFormat kRunSummaryFormat{0x52564c54, 2};  // "TLVR"

}  // namespace

std::string get_run_summary_path(RunNumber run) {
  return fmt::format("{}/{}.tvr", kRunSummaryDirectory, get_run_directory_name(run));
}

Bytes encode_run_summary(RunIndex run) {
  run.moves.clear();
  run.pruned = false;
  run.last_sequence = 0;
  Bytes contents;
  append_record(contents, kRunSummaryFormat, encode(run));
  return contents;
}

std::optional<RunIndex> parse_run_summary(ByteView contents, RunNumber run) {
  std::optional<RunIndex> index =
      decode_extended_record<RunIndex>(contents, kRunSummaryFormat, Version2Fields{});
  if (!contents.empty() || (index && index->start.run != run)) return std::nullopt;
  return index;
}

bool is_summary_of(ByteView contents, const RunIndex& run) {
  std::optional<RunIndex> summary = parse_run_summary(contents, run.start.run);
  if (!summary) return false;
  if (summary->block_qualities.empty()) {
    summary->block_qualities = run.block_qualities;
    summary->masked_rejected_count = run.masked_rejected_count;
  }
  return encode_run_summary(std::move(*summary)) == encode_run_summary(run);
}

}  // namespace talvik
