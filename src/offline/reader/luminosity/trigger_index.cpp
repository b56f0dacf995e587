#include "offline/reader/luminosity/trigger_index.h"

#include <algorithm>

#include "format/time_accounting.h"

namespace talvik {
namespace {

bool is_consistent(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  return interval.first_event <= interval.end_event && interval.start_time >= 0ns &&
         interval.start_time <= interval.end_time &&
         (chunk.time_offsets.empty() ||
          chunk.time_offsets.size() == interval.end_event - interval.first_event);
}

size_t count_times(const TriggerFile& file) {
  size_t count = 0;
  for (const TriggerChunk& chunk : file.chunks) count += chunk.time_offsets.size();
  return count;
}

/// True if the chunks of `file` add up to `totals`, or to a first part unless it is whole.
bool has_totals(const TriggerFile& file, const TriggerInterval& totals) {
  TriggerInterval sum = totals.start_next(false);
  sum.end_time = totals.start_time;
  sum.end_event = totals.first_event;
  for (const TriggerChunk& chunk : file.chunks) sum.extend(chunk.interval);
  if (!file.chunks.empty() &&
      get_start_position(file.chunks.front().interval) != get_start_position(totals)) {
    return false;
  }
  if (!file.is_whole) return sum.end_time <= totals.end_time && sum.end_event <= totals.end_event;
  return sum.end_time == totals.end_time && sum.end_event == totals.end_event &&
         sum.vetoed_count == totals.vetoed_count && sum.paused_time == totals.paused_time &&
         sum_dead_times(sum.dead_times) == sum_dead_times(totals.dead_times);
}

bool belongs_to_block(const TriggerChunk& chunk, RunNumber run, uint32_t block) {
  return chunk.run == run && chunk.interval.luminosity_block == block && is_consistent(chunk);
}

/// Returns the event below which a file that begins with `first` is of the committed history. A
/// change of the trigger's disk starts another history, and declares a loss.
EventNumber find_confirmed_end(const TriggerIndex& index, const TriggerChunk& first) {
  const uint32_t block = first.interval.luminosity_block;
  const auto previous = index.checksums.find(block - 1);
  // TriggerState::run_id is the time of the start, unless the wall clock has stepped back.
  const bool is_linked =
      block == 0 ? first.record_id >> 32 == static_cast<uint32_t>(index.start_unix_time_ns) &&
                       first.record_id != 0
                 : previous != index.checksums.end() && first.previous_checksum == previous->second;
  if (!is_linked || block >= index.closed_block_count) return 0;
  EventNumber end_event = UINT64_MAX;
  for (const EventInterval lost : index.lost_records) {
    if (lost.end >= first.interval.first_event) end_event = std::min(end_event, lost.first);
  }
  return end_event;
}

/// Returns the intact chunks of a damaged file that the ledger confirms. A file never holds two
/// histories, so one chunk with the committed checksum confirms all earlier ones.
std::vector<TriggerChunk> salvage_chunks(const TriggerIndex& index, ByteView contents,
                                         uint32_t block) {
  std::vector<TriggerChunk> chunks;
  for (TriggerChunk& chunk : scan_trigger_chunks(contents)) {
    if (!belongs_to_block(chunk, index.run, block) ||
        (!chunks.empty() && chunk.interval.first_event < chunks.back().interval.end_event)) {
      return {};
    }
    if (ends_at_checksum(chunks.emplace_back(std::move(chunk)), index.checksums.at(block)))
      return chunks;
  }
  const EventNumber end_event = chunks.empty() ? 0 : find_confirmed_end(index, chunks.front());
  std::erase_if(chunks, [&](const TriggerChunk& chunk) {
    return chunk.interval.first_event >= end_event || chunk.interval.end_event > end_event;
  });
  return chunks;
}

void add_declared_loss(TriggerIndex& index, const TriggerRestart& restart) {
  if (restart.is_record_lost)
    index.lost_records.push_back({restart.recorded_end, restart.possible_end});
}

/// Adds the origin, and the totals of the `blocks` that have no checksum.
void complete_index(TriggerIndex& index, const Ledger& ledger,
                    const std::vector<LuminositySummary>& blocks,
                    const TriggerIndex* earlier = nullptr) {
  for (const LuminositySummary& block : blocks) {
    const uint32_t number = block.interval.luminosity_block;
    if (!index.checksums.contains(number)) index.released_totals[number] = block.interval;
  }
  index.closed_block_count = blocks.size();
  index.origin.ledger_id = ledger.get_summary().ledger_id;
  if (index.checksums.contains(0)) return;
  // No earlier release writes to the ledger after the first checksum.
  index.origin.incarnation = earlier != nullptr && !earlier->checksums.empty()
                                 ? earlier->origin.incarnation
                                 : ledger.find_released_incarnation(index.run);
}

}  // namespace

bool TriggerFile::is_better_than(const TriggerFile& other) const {
  return std::pair(is_whole, count_times(*this)) > std::pair(other.is_whole, count_times(other));
}

uint32_t TriggerIndex::count_blocks() const {
  return std::max(checksums.empty() ? 0 : checksums.rbegin()->first + 1,
                  released_totals.empty() ? 0 : released_totals.rbegin()->first + 1);
}

TriggerFile TriggerIndex::parse_file(std::optional<Bytes> contents, uint32_t block) const {
  TriggerFile file{std::move(contents)};
  if (!file.contents) return file;
  const auto expected = checksums.find(block);
  ByteView input = *file.contents;
  for (uint64_t checksum = 0; !input.empty() && !file.is_original;) {
    ByteView rest = input;
    std::optional<TriggerChunk> chunk = read_trigger_chunk(rest, checksum);
    if (!chunk || !belongs_to_block(*chunk, run, block)) break;
    input = rest;
    checksum = file.chunks.emplace_back(std::move(*chunk)).checksum;
    file.is_original = expected != checksums.end() && checksum == expected->second;
  }
  file.is_whole = (input.empty() || file.is_original) && !file.chunks.empty() &&
                  file.chunks.back().ends_luminosity_block;
  if (file.is_original) {
    file.contents->resize(file.contents->size() - input.size());
    return file;
  }
  if (expected != checksums.end() && !input.empty()) {
    std::vector<TriggerChunk> chunks = salvage_chunks(*this, *file.contents, block);
    const bool is_damaged = !chunks.empty();
    return {.contents = std::move(file.contents),
            .chunks = std::move(chunks),
            .is_damaged = is_damaged};
  }
  const bool is_released =
      checksums.empty() ||
      (expected == checksums.end() && std::ranges::none_of(file.chunks, &TriggerChunk::record_id));
  const auto totals = released_totals.find(block);
  if (!is_released || (totals != released_totals.end() && !has_totals(file, totals->second)))
    return {std::move(file.contents)};
  file.is_original =
      file.is_whole && std::ranges::none_of(file.chunks, &TriggerChunk::replaces_damage);
  return file;
}

TriggerFile TriggerIndex::read_file(const NodeFiles& node, uint32_t block) const {
  if (!checksums.contains(block) && block >= node.count_trigger_records(run, origin)) return {};
  return parse_file(node.read_trigger_record(run, block, origin), block);
}

TriggerFile TriggerIndex::try_read_file(const NodeFiles& node, uint32_t block) const {
  try {
    return read_file(node, block);
  } catch (const std::runtime_error&) {
    return {};
  }
}

TriggerIndex create_trigger_index(const Ledger& ledger, const RunIndex& run,
                                  const TriggerIndex* earlier) {
  TriggerIndex index{.run = run.start.run, .start_unix_time_ns = run.start.unix_time_ns};
  for (const TriggerRestart& restart : run.trigger_restarts) add_declared_loss(index, restart);
  const std::vector<uint64_t>& checksums = run.trigger_details.checksums;
  for (uint32_t block = 0; block < checksums.size(); ++block) {
    if (checksums[block] != 0) index.checksums[block] = checksums[block];
  }
  complete_index(index, ledger, run.luminosity_blocks, earlier);
  return index;
}

TriggerIndex read_trigger_index(const Ledger& ledger, RunNumber run) {
  if (ledger.is_retired(run)) return create_trigger_index(ledger, ledger.read_run_index(run));
  if (const std::optional<RunIndex> summary = ledger.read_stored_summary(run))
    return create_trigger_index(ledger, *summary);
  const RunIndex header = ledger.read_run_header(run, 0);
  TriggerIndex index{.run = run, .start_unix_time_ns = header.start.unix_time_ns};
  std::vector<LuminositySummary> blocks;
  ErrorList errors;  // The reader of the outcomes reports them.
  LedgerCursor cursor(ledger, header.start_sequence);
  bool is_stopped = false;
  while (!is_stopped && cursor.get_next_sequence() <= ledger.get_summary().position.sequence) {
    const LedgerEntry entry = cursor.read_entry_or_skip(errors).value_or(LedgerEntry{});
    for (const LedgerRecord& record : entry.records) {
      const auto* progress = std::get_if<TriggerProgress>(&record);
      if (progress != nullptr && progress->run == run && progress->checksum != 0)
        index.checksums[progress->interval.luminosity_block] = progress->checksum;
      const auto* block = std::get_if<LuminosityBlock>(&record);
      if (block != nullptr && block->run == run) blocks.push_back({block->interval});
      const auto* restart = std::get_if<TriggerRestart>(&record);
      if (restart != nullptr && restart->run == run) add_declared_loss(index, *restart);
      const auto* change = std::get_if<RunStateChange>(&record);
      is_stopped |= change != nullptr && change->run >= run && change->state == RunState::kStopped;
    }
  }
  complete_index(index, ledger, blocks);
  return index;
}

std::optional<TriggerProgress> find_trigger_progress(const Ledger& ledger, RunNumber run,
                                                     EventNumber event, uint64_t sequence) {
  try {
    for (uint64_t file_count = get_ledger_file_index(sequence) + 1; file_count > 0; --file_count) {
      const uint64_t first_sequence = get_first_sequence(file_count - 1);
      std::vector<Bytes> entries = ledger.read_entries(first_sequence);
      entries.resize(std::min<uint64_t>(entries.size(), sequence + 1 - first_sequence));
      for (; !entries.empty(); entries.pop_back()) {
        const LedgerEntry entry = decode_entry(entries.back());
        if (entry.version < kTriggerChecksumVersion) return std::nullopt;
        for (auto record = entry.records.rbegin(); record != entry.records.rend(); ++record) {
          const auto* progress = std::get_if<TriggerProgress>(&*record);
          if (progress == nullptr || event < progress->interval.first_event) continue;
          const bool has_event = progress->run == run && event < progress->interval.end_event;
          return has_event && progress->checksum != 0 ? std::optional(*progress) : std::nullopt;
        }
      }
    }
  } catch (const std::runtime_error&) {
    // The index of the run may still have the checksum.
  }
  return std::nullopt;
}

}  // namespace talvik
