#include "offline/reader/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include "ledger/run_summary_file.h"
#include "ledger/unknown_version.h"
#include "offline/reader/run_index_reader.h"
#include "wire/message_types.h"

namespace talvik {

namespace {

/// The most consecutive files that a search steps over.
constexpr uint64_t kMaxDamagedFiles = 16;

Dataset create_dataset(const std::vector<NodeFilesPointer>& archives) {
  Dataset dataset;
  for (size_t node = 0; node < archives.size(); ++node)
    dataset.storage_nodes[node] = archives[node];
  return dataset;
}

std::string describe_archive(uint16_t node, const LedgerSummary& end) {
  return fmt::format("storage:{} (ledger_id={:016x} sequence={} run={})", node, end.ledger_id,
                     end.position.sequence, end.run);
}

}  // namespace

Ledger::Ledger(const std::vector<NodeFilesPointer>& archives, const LedgerSummary* earlier_summary)
    : Ledger(create_dataset(archives), OnConflict::kThrow, earlier_summary) {}

Ledger::Ledger(const Dataset& dataset, OnConflict on_conflict,
               const LedgerSummary* earlier_summary) {
  // The last file of an archive may be torn within its summary. A longer damaged tail makes the
  // archive unusable here, so that a stray file with a high index cannot cause a long search.
  std::multimap<uint64_t, std::pair<uint16_t, FileContent>, std::greater<>> by_length;
  std::string failures;
  for (const auto& [node, archive] : dataset.storage_nodes) {
    try {
      const uint64_t file_count = archive->count_ledger_files();
      std::optional<FileContent> file;
      for (uint64_t age = 1; !file && age <= std::min(file_count, kMaxDamagedFiles); ++age) {
        file = read_file(*archive, file_count - age,
                         on_conflict == OnConflict::kThrow ? &sequence_behind_damage_ : nullptr);
      }
      if (!file) continue;
      const uint64_t length = file->summary.position.sequence + file->entries.size();
      by_length.emplace(length, std::pair(node, std::move(*file)));
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      absent_archives_.push_back(archive);
      node_errors_[node] = error.what();
      failures += fmt::format("; {}", error.what());
    }
  }
  const auto add_conflict = [&](const std::string& first, const std::string& second) {
    conflict_ = fmt::format(
        "the disks of {} and {} are not of one history; take away the one that is not of this "
        "cluster",
        first, second);
    if (on_conflict == OnConflict::kThrow) throw std::runtime_error(conflict_);
  };
  uint16_t longest_node = 0;
  for (auto& [length, candidate] : by_length) {
    auto& [node, file] = candidate;
    if (archives_.empty() || !is_in_last_file(file.get_end())) {
      LedgerSummary end = earlier_summary != nullptr && file.has_entry(earlier_summary->position)
                              ? *earlier_summary
                              : file.summary;
      try {
        for (const Bytes& entry :
             std::span(file.entries)
                 .subspan(end.position.sequence - file.summary.position.sequence))
          end.apply(decode_entry(entry), entry);
      } catch (const std::runtime_error& error) {
        node_errors_[node] = error.what();
        failures += fmt::format("; {}", error.what());
        continue;
      }
      if (archives_.empty()) {
        longest_node = node;
        summary_ = std::move(end);
        last_file_hashes_ = file.list_chain_hashes();
      } else if (!is_consistent_with(end)) {
        add_conflict(describe_archive(longest_node, summary_), describe_archive(node, end));
        continue;
      }
    }
    archives_.push_back(dataset.storage_nodes.at(node));
    archive_lengths_.push_back(length);
  }
  for (const auto& [run, blocks] : dataset.pending_losses)
    summary_.add_loss({run, create_block_set(blocks)});
  if (archives_.empty() && !failures.empty()) {
    throw std::runtime_error("no ledger archive is readable" + failures);
  }
  if (dataset.trigger_ledger_id != 0 && summary_.ledger_id != 0 &&
      dataset.trigger_ledger_id != summary_.ledger_id) {
    add_conflict(describe_archive(longest_node, summary_),
                 fmt::format("trigger:0 (ledger_id={:016x})", dataset.trigger_ledger_id));
  }
}

LedgerPosition Ledger::FileContent::get_end() const {
  if (entries.empty()) return summary.position;
  return {summary.position.sequence + entries.size(), compute_crc64(entries.back())};
}

bool Ledger::FileContent::has_entry(LedgerPosition position) const {
  const uint64_t index = position.sequence - summary.position.sequence - 1;
  return index < entries.size() && compute_crc64(entries[index]) == position.chain_hash;
}

std::vector<uint64_t> Ledger::FileContent::list_chain_hashes() const {
  std::vector<uint64_t> hashes{summary.position.chain_hash};
  for (const Bytes& entry : entries) hashes.push_back(compute_crc64(entry));
  return hashes;
}

LedgerId Ledger::FileContent::find_ledger_id() const {
  if (summary.position.sequence > 0 || entries.empty()) return summary.ledger_id;
  LedgerSummary first;
  first.apply(decode_entry(entries.front()), entries.front());
  return first.ledger_id;
}

bool Ledger::is_in_last_file(LedgerPosition position) const {
  const uint64_t age = summary_.position.sequence - position.sequence;
  return age < last_file_hashes_.size() &&
         last_file_hashes_.rbegin()[static_cast<ptrdiff_t>(age)] == position.chain_hash;
}

bool Ledger::is_consistent_with(const LedgerSummary& other) const {
  const uint64_t sequence = other.position.sequence;
  if (sequence > summary_.position.sequence)
    return summary_.ledger_id == 0 || summary_.ledger_id == other.ledger_id;
  if (sequence == 0 || is_in_last_file(other.position)) return true;
  if (summary_.position.sequence - sequence < last_file_hashes_.size() ||
      (other.ledger_id != 0 && other.ledger_id != summary_.ledger_id)) {
    return false;
  }
  // The file of the next entry has this hash too, in its summary if nowhere else.
  const uint64_t first_kept_file = summary_.retention.get_first_kept_file();
  const uint64_t file_index = std::max(get_ledger_file_index(sequence + 1), first_kept_file);
  const uint64_t entry_count = sequence % kLedgerFileEntries;
  try {
    if (sequence < file_index * kLedgerFileEntries)
      return is_same_ledger(other, read_file_summary(file_index));
    return read_best_file(file_index, entry_count).list_chain_hashes()[entry_count] ==
           other.position.chain_hash;
  } catch (const std::runtime_error&) {
    return true;  // `other` may be the archive that still has that damaged file.
  }
}

bool Ledger::is_continued_by(const NodeFilesPointer& archive) const {
  const Ledger other(std::vector{archive});
  return other.summary_.position.sequence >= summary_.position.sequence &&
         other.is_consistent_with(summary_);
}

bool Ledger::is_reachable() const {
  const auto is_answering = [](const NodeFilesPointer& archive) {
    try {
      return archive->count_ledger_files() > 0;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  return std::ranges::any_of(archives_, is_answering) ||
         std::ranges::any_of(absent_archives_, is_answering);
}

size_t Ledger::count_archives(uint64_t sequence) const {
  return std::ranges::count_if(archive_lengths_,
                               [&](uint64_t length) { return length >= sequence; });
}

std::optional<Ledger::FileContent> Ledger::read_file(const NodeFiles& archive, uint64_t file_index,
                                                     uint64_t* last_sequence) {
  const std::optional<Bytes> bytes = archive.read_ledger_file(file_index);
  if (!bytes) return std::nullopt;
  std::optional<LedgerFile> file = parse_ledger_file(*bytes, file_index);
  check_known_version(*bytes, file);
  if (last_sequence != nullptr) {
    const ByteView rest = ByteView(*bytes).subspan(file ? file->valid_size : 0);
    *last_sequence = std::max(*last_sequence, find_last_intact_entry(rest, file_index));
  }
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
  const size_t archive_count = archives_.size() + absent_archives_.size();
  // A node that was silent fails at once until another one times out, so a failure has a second
  // pass.
  for (size_t attempt = 0; attempt < archive_count * (failures.empty() ? 1 : 2); ++attempt) {
    const size_t index = attempt % archive_count;
    const bool was_absent = index >= archives_.size();
    const NodeFilesPointer& archive =
        was_absent ? absent_archives_[index - archives_.size()] : archives_[index];
    try {
      if (was_absent && !is_continued_by(archive)) continue;
      std::optional<FileContent> file = read_file(*archive, file_index);
      // A disk may have been exchanged since this snapshot was taken.
      if (const LedgerId id = file ? file->find_ledger_id() : 0;
          id != 0 && id != summary_.ledger_id) {
        throw std::runtime_error(fmt::format("a node now holds ledger_id={:016x}", id));
      }
      if (file && (!best || file->entries.size() > best->entries.size())) best = std::move(file);
    } catch (const std::runtime_error& error) {
      if (attempt < archive_count) failures += fmt::format("; {}", error.what());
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

uint64_t Ledger::get_last_file(RunNumber run) const {
  return std::min(summary_.retention.get_last_file(run),
                  get_ledger_file_index(std::max<uint64_t>(summary_.position.sequence, 1)));
}

uint64_t Ledger::find_file(RunNumber run,
                           const std::function<bool(const LedgerSummary&)>& is_reached) const {
  uint64_t low = summary_.retention.get_first_file(run);
  uint64_t high = get_last_file(run);
  while (low < high) {
    const uint64_t middle = high - (high - low) / 2;
    uint64_t probe = middle;
    std::optional<LedgerSummary> summary;
    while (!summary && probe <= high) {
      try {
        summary = read_file_summary(probe);
      } catch (const std::runtime_error&) {
        if (++probe - middle > kMaxDamagedFiles || !is_reachable()) throw;
      }
    }
    if (!summary || is_reached(*summary)) {
      high = middle - 1;
    } else {
      low = probe;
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

void Ledger::check_end_is_intact() const {
  const uint64_t sequence = summary_.position.sequence + 1;
  if (sequence_behind_damage_ < sequence) return;
  throw std::runtime_error(fmt::format(
      "{} is damaged or missing on every storage node that answers: entry sequence={} is "
      "unreadable, but the ledger continues to sequence={}",
      get_ledger_file_path(get_ledger_file_index(sequence)), sequence, sequence_behind_damage_));
}

void Ledger::check_run_exists(RunNumber run) const {
  if (run > summary_.run || (run == summary_.run && summary_.state != RunState::kStopped))
    check_end_is_intact();
  if (run > 0 && run <= summary_.run) return;
  throw InputError(
      fmt::format("run={} is not in the ledger, whose last run is {}", run, summary_.run));
}

RunIndex Ledger::read_run_index(RunNumber run) const {
  return RunIndexReader().read_index(*this, run);
}

std::optional<RunIndex> Ledger::read_stored_summary(RunNumber run) const {
  if (run >= summary_.run) return std::nullopt;
  std::optional<RunIndex> best;
  for (const NodeFilesPointer& archive : archives_) {
    try {
      const Bytes contents = archive->read_run_summary(run).value_or(Bytes{});
      if (std::optional<RunIndex> index = parse_run_summary(contents, run)) best = std::move(index);
      if (best && !best->is_outdated_summary()) break;
    } catch (const std::runtime_error&) {
      // Another node has it, or the caller reads the ledger.
    }
  }
  return best;
}

void Ledger::set_retention(RunIndex& run) const {
  run.pruned = summary_.is_pruned(run.start.run);
  run.pruned_blocks = summary_.retention.get_prune(run.start.run);
  run.retired = is_retired(run.start.run);
  const auto loss = std::ranges::find(summary_.losses, run.start.run, &EventLoss::run);
  if (loss != summary_.losses.end()) run.lost_blocks = loss->blocks;
}

RunIndex Ledger::read_run_header(RunNumber run, std::optional<EventNumber> event) const {
  check_run_exists(run);
  if (is_retired(run)) {
    throw InputError(fmt::format(
        "run={0} is retired: only its summary is left here, so read its transferred files, as with "
        "`talvik outcomes DESTINATION --run {0}` or `talvik dump DESTINATION --run {0}`",
        run));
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
    read_moves(span, event.has_value(), header);
  }
  return header;
}

uint64_t Ledger::find_released_incarnation(RunNumber run) const {
  const uint64_t last_file = find_file(run, [run](const LedgerSummary& summary) {
    return summary.run > run || (summary.run == run && summary.state == RunState::kStopped);
  });
  // A lost file that follows may have a later reservation, so this throws for it.
  if (last_file < get_last_file(run)) read_file_summary(last_file + 1);
  for (uint64_t file_count = last_file + 1; file_count > 0;) {
    const uint64_t file_index = --file_count;
    std::vector<Bytes> entries = read_best_file(file_index, 0).entries;
    for (; !entries.empty(); entries.pop_back()) {
      const LedgerEntry entry = decode_entry(entries.back());
      if (entry.version == 1) return 0;
      for (const LedgerRecord& record : entry.records) {
        const auto* reservation = std::get_if<TriggerReservation>(&record);
        if (reservation != nullptr && reservation->run == run &&
            entry.version < kTriggerChecksumVersion) {
          return reservation->incarnation;
        }
        const auto* start = std::get_if<RunStart>(&record);
        if (start != nullptr && start->run <= run) return 0;
      }
    }
  }
  return 0;
}

void Ledger::read_moves(const RelocationSpan& span, bool needs_whole_file, RunIndex& run) const {
  const uint64_t min_entry_count = needs_whole_file ? count_entries(span.file_index) : 1;
  for (const Bytes& encoded : read_best_file(span.file_index, min_entry_count).entries) {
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

std::optional<LedgerEntry> LedgerCursor::read_entry_or_skip(ErrorList& errors) {
  ByteView encoded;
  try {
    encoded = read_entry();
  } catch (const std::runtime_error& error) {
    const bool continues = ++skipped_file_count_ <= kMaxDamagedFiles && ledger_.is_reachable();
    errors.add_error("{}{}", error.what(), continues ? "" : "; no later outcome is read");
    next_sequence_ =
        continues ? get_first_sequence(get_ledger_file_index(next_sequence_) + 1) : UINT64_MAX;
    return std::nullopt;
  }
  skipped_file_count_ = 0;
  return decode_entry(encoded);
}

}  // namespace talvik
