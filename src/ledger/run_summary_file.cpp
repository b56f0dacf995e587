#include "ledger/run_summary_file.h"

#include <fmt/core.h>

#include "format/extended_record.h"

namespace talvik {
namespace {

/// The last fields of a RunIndex, which a summary of version 1 lacks.
struct Version2Fields {
  std::vector<LuminosityBlockQuality> block_qualities;
  uint64_t masked_rejected_count = 0;
  TALVIK_FIELDS(block_qualities, masked_rejected_count)
};

/// The last fields of TriggerDetails.
struct Version4Fields {
  std::vector<uint64_t> checksums;
  Duration uncounted_time{};
  TALVIK_FIELDS(checksums, uncounted_time)
};

constexpr RecordFormat kRunSummaryFormat{0x52564c54, 2};  // "TLVR"
// It adds the TriggerDetails. A summary that has none, and needs none, has version 2.
constexpr RecordFormat kDetailedSummaryFormat{kRunSummaryFormat.magic, 3};
// It adds Version4Fields, unless they have their defaults.
constexpr RecordFormat kChecksumSummaryFormat{kRunSummaryFormat.magic, 4};
// It adds the counts of reduced events and the Since<7> fields, unless they have their defaults.
constexpr RecordFormat kExtendedSummaryFormat{kRunSummaryFormat.magic, 5};

/// Returns the cluster version of the RunIndex in a summary of `format`.
constexpr uint16_t get_cluster_version(RecordFormat format) {
  return format.version < kExtendedSummaryFormat.version ? 6 : 7;
}

bool needs_extended_summary(const RunIndex& run) {
  constexpr uint16_t kVersion = get_cluster_version(kChecksumSummaryFormat);
  const std::optional<RunIndex> truncated = decode<RunIndex>(encode(run, kVersion), kVersion);
  return run.counts.reduced > 0 || !truncated || encode(*truncated) != encode(run);
}

std::optional<RunIndex> read_summary_record(ByteView& input) {
  for (RecordFormat format = kExtendedSummaryFormat; format.version > 0; --format.version) {
    const std::optional<ByteView> body = read_record(input, format);
    if (!body) continue;
    Bytes extended(body->begin(), body->end());
    const bool lacks_details = format.version < kDetailedSummaryFormat.version;
    Encoder encoder(extended, get_cluster_version(format));
    if (format.version < kRunSummaryFormat.version) encoder.write(Version2Fields{});
    if (lacks_details) encoder.write(TriggerDetails{});
    if (format.version == kDetailedSummaryFormat.version) encoder.write(Version4Fields{});
    std::optional<RunIndex> run = decode<RunIndex>(extended, get_cluster_version(format));
    if (run) run->erase_removed_source_outages();  // Earlier releases wrote them.
    if (run && lacks_details) run->lacks_replaced_outages = run->needs_replaced_outages();
    return run;
  }
  return std::nullopt;
}

}  // namespace

std::string get_run_summary_path(RunNumber run) {
  return fmt::format("{}/{}.tvr", kRunSummaryDirectory, get_run_directory_name(run));
}

Bytes encode_run_summary(RunIndex run) {
  run.moves.clear();
  run.pruned = false;
  run.last_sequence = 0;
  Bytes contents;
  RecordFormat format =
      needs_extended_summary(run) ? kExtendedSummaryFormat : kChecksumSummaryFormat;
  const uint16_t version = get_cluster_version(format);
  Bytes body = encode(run, version);
  const bool has_details =
      run.needs_replaced_outages() || encode(run.trigger_details) != encode(TriggerDetails{});
  const bool may_shorten = format.version < kExtendedSummaryFormat.version;
  if (may_shorten && !has_details) {
    format = kRunSummaryFormat;
    body.resize(body.size() - encode(TriggerDetails{}, version).size());
  } else if (may_shorten && run.trigger_details.checksums.empty() &&
             run.trigger_details.uncounted_time == 0ns) {
    format = kDetailedSummaryFormat;
    body.resize(body.size() - encode(Version4Fields{}).size());
  }
  append_record(contents, format, body);
  return contents;
}

std::optional<RunIndex> parse_run_summary(ByteView contents, RunNumber run) {
  std::optional<RunIndex> index = read_summary_record(contents);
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
  if (!read_record(contents, kDetailedSummaryFormat) &&
      !read_record(contents, kChecksumSummaryFormat) &&
      !read_record(contents, kExtendedSummaryFormat))
    summary->trigger_details.replaced_outages = run.trigger_details.replaced_outages;
  return encode_run_summary(std::move(*summary)) == encode_run_summary(run);
}

}  // namespace talvik
