#include "ledger/run_summary_file.h"

#include <fmt/core.h>

namespace talvik {
namespace {

constexpr RecordFormat kRunSummaryFormat{0x52564c54, 1};  // "TLVR"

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
  const std::optional<ByteView> body = read_record(contents, kRunSummaryFormat);
  if (!body || !contents.empty()) return std::nullopt;
  std::optional<RunIndex> index = decode<RunIndex>(*body);
  if (index && index->start.run != run) return std::nullopt;
  return index;
}

}  // namespace talvik
