#include "offline/reader/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include "wire/message_types.h"

namespace talvik {
namespace {

uint64_t get_first_sequence(uint64_t file_index) { return file_index * kLedgerFileEntries + 1; }

}  // namespace

Ledger::Ledger(const Dataset& dataset) : Ledger(dataset.list_archives()) {}

Ledger::Ledger(const std::vector<NodeFilesPointer>& archives) {
  // The last file of an archive may be torn within its summary. A longer damaged tail makes the
  // archive unusable here, so that a stray file with a high index cannot cause a long search.
  constexpr uint64_t kMaxDamagedFiles = 16;
  std::multimap<uint64_t, NodeFilesPointer, std::greater<>> by_length;
  std::string failures;
  for (const NodeFilesPointer& archive : archives) {
    try {
      const uint64_t file_count = archive->count_ledger_files();
      std::optional<FileContent> file;
      for (uint64_t age = 1; !file && age <= std::min(file_count, kMaxDamagedFiles); ++age) {
        file = read_file(*archive, file_count - age);
      }
      if (!file) continue;
      for (const Bytes& entry : file->entries) file->summary.apply(decode_entry(entry), entry);
      by_length.emplace(file->summary.position.sequence, archive);
      if (file->summary.position.sequence > summary_.position.sequence) summary_ = file->summary;
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      failures += fmt::format("; {}", error.what());
    }
  }
  if (by_length.empty() && !failures.empty()) {
    throw std::runtime_error("no ledger archive is readable" + failures);
  }
  for (const auto& [length, archive] : by_length) archives_.push_back(archive);
}

std::optional<Ledger::FileContent> Ledger::read_file(const NodeFiles& archive,
                                                     uint64_t file_index) {
  const std::optional<Bytes> bytes = archive.read_ledger_file(file_index);
  std::optional<LedgerFile> file = bytes ? parse_ledger_file(*bytes, file_index) : std::nullopt;
  if (!file) return std::nullopt;
  FileContent content{std::move(file->summary)};
  for (const ByteView entry : file->entries) {
    content.entries.emplace_back(entry.begin(), entry.end());
  }
  return content;
}

Ledger::FileContent Ledger::read_best_file(uint64_t file_index, size_t min_entry_count) const {
  const uint64_t expected_count =
      std::min(kLedgerFileEntries, summary_.position.sequence - file_index * kLedgerFileEntries);
  std::optional<FileContent> best;
  std::string failures;
  for (const NodeFilesPointer& archive : archives_) {
    try {
      std::optional<FileContent> file = read_file(*archive, file_index);
      if (file && (!best || file->entries.size() > best->entries.size())) best = std::move(file);
    } catch (const std::runtime_error& error) {
      failures += fmt::format("; {}", error.what());
    }
    if (best && best->entries.size() >= expected_count) break;
  }
  if (!best || best->entries.size() < min_entry_count) {
    throw std::runtime_error(fmt::format("{} is damaged or missing on every storage node{}",
                                         get_ledger_file_path(file_index), failures));
  }
  best->entries.resize(std::min<size_t>(best->entries.size(), expected_count));
  return std::move(*best);
}

std::vector<Bytes> Ledger::read_entries(uint64_t first_sequence) const {
  if (first_sequence == 0 || first_sequence > summary_.position.sequence) {
    throw std::runtime_error(fmt::format("the ledger has no entry sequence={}", first_sequence));
  }
  const uint64_t skipped_count = (first_sequence - 1) % kLedgerFileEntries;
  std::vector<Bytes> entries =
      read_best_file(get_ledger_file_index(first_sequence), skipped_count + 1).entries;
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(skipped_count));
  return entries;
}

uint64_t Ledger::find_file(const std::function<bool(const LedgerSummary&)>& is_reached) const {
  uint64_t low = 0;
  uint64_t high = get_ledger_file_index(std::max<uint64_t>(summary_.position.sequence, 1));
  while (low < high) {
    const uint64_t middle = high - (high - low) / 2;
    if (is_reached(read_best_file(middle, 0).summary)) {
      high = middle - 1;
    } else {
      low = middle;
    }
  }
  return get_first_sequence(low);
}

RunIndex Ledger::read_run_header(RunNumber run, std::optional<EventNumber> event) const {
  RunIndex header{.state = run < summary_.run ? RunState::kStopped : summary_.state,
                  .pruned = summary_.is_pruned(run),
                  .end_sequence = summary_.position.sequence};
  if (run > 0 && run <= summary_.run) {
    const uint64_t first = find_file([run](const auto& summary) { return summary.run >= run; });
    for (const Bytes& encoded : read_entries(first)) {
      const LedgerEntry entry = decode_entry(encoded);
      for (const LedgerRecord& record : entry.records) {
        const auto* start = std::get_if<RunStart>(&record);
        if (start == nullptr || start->run != run) continue;
        header.start = *start;
        header.start_sequence = entry.previous.sequence + 1;
      }
    }
  }
  if (header.start_sequence == 0) {
    throw InputError(
        fmt::format("run={} is not in the ledger, whose last run is {}", run, summary_.run));
  }
  std::optional<uint64_t> read_file_index;  // A file may have several spans.
  for (const RelocationSpan& span : summary_.relocations) {
    const bool relevant =
        !event || (span.lowest_event <= *event && *event < span.highest_event + kMaxBlockEvents);
    if (span.run != run || !relevant || span.file_index == read_file_index) continue;
    read_file_index = span.file_index;
    read_moves(span, header);
  }
  return header;
}

uint64_t Ledger::find_trigger_incarnation(RunNumber run) const {
  const uint64_t last_file_sequence = find_file([run](const LedgerSummary& summary) {
    return summary.run > run || (summary.run == run && summary.state == RunState::kStopped);
  });
  for (uint64_t file_count = get_ledger_file_index(last_file_sequence) + 1; file_count > 0;) {
    std::vector<Bytes> entries = read_best_file(--file_count, 0).entries;
    for (; !entries.empty(); entries.pop_back()) {
      const LedgerEntry entry = decode_entry(entries.back());
      if (entry.version == 1) return 0;
      for (const LedgerRecord& record : entry.records) {
        const auto* reservation = std::get_if<TriggerReservation>(&record);
        if (reservation != nullptr && reservation->run == run) return reservation->incarnation;
        const auto* start = std::get_if<RunStart>(&record);
        if (start != nullptr && start->run <= run) return 0;
      }
    }
  }
  return 0;
}

void Ledger::read_moves(const RelocationSpan& span, RunIndex& run) const {
  for (const Bytes& encoded : read_best_file(span.file_index, 1).entries) {
    for (const LedgerRecord& record : decode_entry(encoded).records) {
      const auto* relocation = std::get_if<Relocation>(&record);
      if (relocation == nullptr) continue;
      for (const BatchKey& key : relocation->batches) {
        if (key.run == span.run) run.moves.push_back(create_move(*relocation, key));
      }
    }
  }
}

ByteView LedgerCursor::read_entry() {
  if (entry_index_ == entries_.size()) {
    entries_ = ledger_.read_entries(next_sequence_);
    entry_index_ = 0;
  }
  ++next_sequence_;
  return entries_[entry_index_++];
}

}  // namespace talvik
