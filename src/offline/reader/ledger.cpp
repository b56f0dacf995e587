#include "offline/reader/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include "ledger/run_summary_file.h"
#include "offline/reader/run_index_reader.h"
#include "wire/message_types.h"

namespace talvik {

Ledger::Ledger(const Dataset& dataset) : Ledger(dataset.list_archives()) {}

Ledger::Ledger(const std::vector<NodeFilesPointer>& archives) {
  // The last file of an archive may be torn within its summary. A longer damaged tail makes the
  // archive unusable here, so that a stray file with a high index cannot cause a long search.
  constexpr uint64_t kMaxDamagedFiles = 16;
  std::multimap<uint64_t, std::pair<NodeFilesPointer, FileContent>, std::greater<>> by_length;
  std::string failures;
  for (const NodeFilesPointer& archive : archives) {
    try {
      const uint64_t file_count = archive->count_ledger_files();
      std::optional<FileContent> file;
      for (uint64_t age = 1; !file && age <= std::min(file_count, kMaxDamagedFiles); ++age) {
        file = read_file(*archive, file_count - age);
      }
      if (!file) continue;
      const uint64_t length = file->summary.position.sequence + file->entries.size();
      by_length.emplace(length, std::pair(archive, std::move(*file)));
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      failures += fmt::format("; {}", error.what());
    }
  }
  for (auto& [length, candidate] : by_length) {
    auto& [archive, file] = candidate;
    try {
      if (archives_.empty()) {
        for (const Bytes& entry : file.entries) file.summary.apply(decode_entry(entry), entry);
        summary_ = std::move(file.summary);
      }
      archives_.push_back(archive);
      archive_lengths_.push_back(length);
    } catch (const std::runtime_error& error) {
      failures += fmt::format("; {}", error.what());
    }
  }
  if (archives_.empty() && !failures.empty()) {
    throw std::runtime_error("no ledger archive is readable" + failures);
  }
}

size_t Ledger::count_archives(uint64_t sequence) const {
  return std::ranges::count_if(archive_lengths_,
                               [&](uint64_t length) { return length >= sequence; });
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
  const uint64_t expected_count = count_entries(file_index);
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

uint64_t Ledger::count_entries(uint64_t file_index) const {
  return std::min(kLedgerFileEntries, summary_.position.sequence - file_index * kLedgerFileEntries);
}

Bytes Ledger::read_whole_file(uint64_t file_index) const {
  const FileContent file = read_best_file(file_index, count_entries(file_index));
  Bytes contents;
  append_ledger_summary(contents, file.summary);
  for (const Bytes& entry : file.entries) append_record(contents, kLedgerEntryFormat, entry);
  return contents;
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

LedgerSummary Ledger::read_file_summary(uint64_t file_index) const {
  try {
    const Bytes record = archives_.front()->read_ledger_summary(file_index).value_or(Bytes{});
    std::optional<LedgerSummary> summary = parse_ledger_summary(record);
    if (summary && summary->position.sequence + 1 == get_first_sequence(file_index))
      return std::move(*summary);
  } catch (const std::runtime_error&) {
    // read_best_file tries every archive, and names their failures.
  }
  return read_best_file(file_index, 0).summary;
}

uint64_t Ledger::find_file(RunNumber run,
                           const std::function<bool(const LedgerSummary&)>& is_reached) const {
  uint64_t low = summary_.retention.get_first_file(run);
  uint64_t high =
      std::min(summary_.retention.get_last_file(run),
               get_ledger_file_index(std::max<uint64_t>(summary_.position.sequence, 1)));
  while (low < high) {
    const uint64_t middle = high - (high - low) / 2;
    if (is_reached(read_file_summary(middle))) {
      high = middle - 1;
    } else {
      low = middle;
    }
  }
  return low;
}

uint64_t Ledger::find_first_entry(const RunIndex& run, EventInterval events) const {
  if (events.first <= run.start.first_event) return run.start_sequence;
  const uint64_t file_index = find_file(run.start.run, [&](const LedgerSummary& summary) {
    return summary.is_decided(run.start.run, events);
  });
  return std::max(run.start_sequence, get_first_sequence(file_index));
}

void Ledger::check_run_exists(RunNumber run) const {
  if (run > 0 && run <= summary_.run) return;
  throw InputError(
      fmt::format("run={} is not in the ledger, whose last run is {}", run, summary_.run));
}

RunIndex Ledger::read_run_index(RunNumber run) const {
  return RunIndexReader().read_index(*this, run);
}

std::optional<RunIndex> Ledger::read_stored_summary(RunNumber run) const {
  if (run >= summary_.run) return std::nullopt;
  for (const NodeFilesPointer& archive : archives_) {
    try {
      const Bytes contents = archive->read_run_summary(run).value_or(Bytes{});
      if (std::optional<RunIndex> index = parse_run_summary(contents, run)) return index;
    } catch (const std::runtime_error&) {
      // Another node has it, or the caller reads the ledger.
    }
  }
  return std::nullopt;
}

void Ledger::set_retention(RunIndex& run) const {
  run.pruned = summary_.is_pruned(run.start.run);
  run.pruned_blocks = summary_.retention.get_prune(run.start.run);
  run.retired = is_retired(run.start.run);
}

RunIndex Ledger::read_run_header(RunNumber run, std::optional<EventNumber> event) const {
  check_run_exists(run);
  if (is_retired(run)) {
    throw InputError(fmt::format(
        "run={} is retired: only its summary is left here, so read its transferred files", run));
  }
  RunIndex header{.state = run < summary_.run ? RunState::kStopped : summary_.state,
                  .end_sequence = summary_.position.sequence};
  const uint64_t file_index =
      find_file(run, [run](const auto& summary) { return summary.run >= run; });
  for (const Bytes& encoded : read_entries(get_first_sequence(file_index))) {
    const LedgerEntry entry = decode_entry(encoded);
    for (const LedgerRecord& record : entry.records) {
      const auto* menu = std::get_if<MenuRecord>(&record);
      if (menu != nullptr && menu->run == run) header.menus = {menu->menu};
      const auto* start = std::get_if<RunStart>(&record);
      if (start == nullptr || start->run != run) continue;
      header.start = *start;
      header.start_sequence = entry.previous.sequence + 1;
    }
    if (header.start_sequence != 0) break;
  }
  if (header.start_sequence == 0) {
    throw std::runtime_error(
        fmt::format("{} lacks the start of run={}", get_ledger_file_path(file_index), run));
  }
  set_retention(header);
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
  const uint64_t last_file = find_file(run, [run](const LedgerSummary& summary) {
    return summary.run > run || (summary.run == run && summary.state == RunState::kStopped);
  });
  for (uint64_t file_count = last_file + 1; file_count > 0;) {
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
    const LedgerEntry entry = decode_entry(encoded);
    for (const LedgerRecord& record : entry.records) {
      const auto* relocation = std::get_if<Relocation>(&record);
      if (relocation == nullptr) continue;
      for (const BatchKey& key : relocation->batches) {
        if (key.run != span.run) continue;
        run.moves.push_back(create_move(*relocation, key));
        run.last_sequence = entry.previous.sequence + 1;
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
