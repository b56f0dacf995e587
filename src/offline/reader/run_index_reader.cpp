#include "offline/reader/run_index_reader.h"

#include <fmt/core.h>

namespace talvik {
namespace {

/// Like Retention::get_first_file. For a retired `run`, only the summary of a ledger file from
/// before the retirement has the location of its checkpoint.
uint64_t find_first_file(const Ledger& ledger, RunNumber run) {
  if (!ledger.is_retired(run)) return ledger.get_summary().retention.get_first_file(run);
  uint64_t file_index = ledger.get_summary().retention.get_first_kept_file();
  while (run > 1 && file_index > 0) {
    const LedgerSummary summary = ledger.read_file_summary(file_index);
    const Retention& retention = summary.retention;
    if (summary.run < run && !retention.checkpoints.empty()) return file_index;
    if (retention.last_retired_run < run) return retention.get_first_file(run);
    file_index = std::min(file_index - 1, retention.get_first_kept_file());
  }
  return 0;
}

}  // namespace

RunIndex RunIndexReader::read_index(const Ledger& ledger, RunNumber run) {
  RunIndex index = load_index(ledger, run);
  ledger.set_retention(index);
  return index;
}

const RunIndex& RunIndexReader::load_index(const Ledger& ledger, RunNumber run) {
  ledger.check_run_exists(run);
  std::optional<RunIndex> index = ledger.read_stored_summary(run);
  if (!index && ledger.is_retired(run)) {
    try {
      // A node keeps the ledger files of a retired run until it has built the summary.
      return build_index(ledger, run);
    } catch (const std::runtime_error&) {
      index = ledger.read_stored_summary(run);
    }
    if (!index) {
      throw std::runtime_error(
          fmt::format("run={} is retired, and no storage node has its summary", run));
    }
  }
  const bool is_outdated = index && index->is_outdated_summary() && !ledger.is_retired(run);
  if (!index && previous_run_.start.run == run) return previous_run_;
  if (!index) finish_previous_run(ledger, run - 1);
  if (!index || is_outdated) return build_index(ledger, run);
  return stored_run_ = std::move(*index);
}

void RunIndexReader::finish_previous_run(const Ledger& ledger, RunNumber run) {
  const std::vector<RunIndex>& runs = builder_.get_index().runs;
  if (runs.empty() || runs.back().start.run != run || ledger.read_stored_summary(run)) return;
  try {
    previous_run_ = build_index(ledger, run);
  } catch (const std::runtime_error&) {
    // A lost file of one run must not keep the next from being read.
  }
}

const RunIndex& RunIndexReader::build_index(const Ledger& ledger, RunNumber run) {
  const uint64_t first_file = find_first_file(ledger, run);
  if (first_file != first_file_) {
    builder_ = {};
    first_file_ = first_file;
    next_sequence_ = get_first_sequence(first_file);
  }
  const std::vector<RunIndex>& runs = builder_.get_index().runs;
  LedgerCursor cursor(ledger, next_sequence_);
  for (; next_sequence_ <= ledger.get_summary().position.sequence &&
         (runs.empty() || runs.back().start.run <= run);
       ++next_sequence_) {
    const ByteView encoded = cursor.read_entry();
    const LedgerEntry entry = decode_entry(encoded);
    const LedgerPosition position = builder_.get_index().position;
    if (position.sequence > 0 && entry.previous != position) {
      throw std::runtime_error(fmt::format(
          "ledger entry sequence={} does not continue the entries read before", next_sequence_));
    }
    builder_.add_entry(entry, advance_position(entry.previous, encoded));
  }
  return builder_.get_index().get_run(run);
}

}  // namespace talvik
