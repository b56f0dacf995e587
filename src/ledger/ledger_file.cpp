#include "ledger/ledger_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "format/raw_fragments.h"

namespace talvik {
namespace {

StorageNodeSummary& add_storage_node(LedgerSummary& summary, uint16_t node) {
  if (node >= summary.storage_nodes.size()) summary.storage_nodes.resize(size_t{node} + 1);
  return summary.storage_nodes[node];
}

/// Only overlapping spans are merged: nodes relocate distant parts of a run at the same time, and a
/// span across them would make every look-up in between read this file.
void add_span(std::vector<RelocationSpan>& spans, const RelocationSpan& added) {
  for (auto span = spans.rbegin(); span != spans.rend() && span->file_index == added.file_index;
       ++span) {
    if (span->run != added.run || span->highest_event < added.lowest_event ||
        added.highest_event < span->lowest_event) {
      continue;
    }
    span->lowest_event = std::min(span->lowest_event, added.lowest_event);
    span->highest_event = std::max(span->highest_event, added.highest_event);
    return;
  }
  spans.push_back(added);
}

void apply_record(LedgerSummary& summary, const RunStart& start) {
  summary.run = start.run;
  summary.state = RunState::kRunning;
  summary.decided.clear();
}

void apply_record(LedgerSummary& summary, const RunStateChange& change) {
  if (change.run == summary.run) summary.state = change.state;
}

void apply_record(LedgerSummary& summary, const StorageChange& change) {
  summary.storage_change_sequence = summary.position.sequence;
  StorageNodeSummary& node = add_storage_node(summary, change.node);
  node.down = !change.up;
  if (change.up) node.incarnation = change.incarnation;
}

void apply_record(LedgerSummary& summary, const Relocation& relocation) {
  add_storage_node(summary, relocation.kept_node).relocation_sequence = summary.position.sequence;
  std::vector<BatchKey> keys = relocation.batches;
  std::ranges::sort(keys);
  for (auto first = keys.begin(); first != keys.end();) {
    const auto end = std::ranges::upper_bound(keys, first->run, {}, &BatchKey::run);
    if (!summary.is_pruned(first->run)) {
      add_span(summary.relocations, {get_ledger_file_index(summary.position.sequence), first->run,
                                     first->first_event, std::prev(end)->first_event});
    }
    first = end;
  }
}

void apply_record(LedgerSummary& summary, const RawBatch& batch) {
  RelocationSpan added{get_ledger_file_index(summary.position.sequence), batch.contents.run,
                       batch.first_event, batch.first_event};
  if (!summary.relocations.empty()) {
    // It then overlaps the previous raw span, and joins it if that is of the same file.
    const RelocationSpan& last = summary.relocations.back();
    if (last.file_index == added.file_index && is_raw_batch(last.lowest_event)) {
      added.lowest_event = std::min(added.lowest_event, last.highest_event);
      added.highest_event = std::max(added.highest_event, last.lowest_event);
    }
  }
  add_span(summary.relocations, added);
}

void apply_record(LedgerSummary& summary, const RunPrune& prune) {
  if (!summary.is_pruned(prune.run)) summary.pruned_runs.push_back(prune.run);
  std::erase_if(summary.relocations, [&](const auto& span) {
    return span.run == prune.run && !is_raw_batch(span.highest_event);
  });
  std::erase_if(summary.retention.block_prunes, [&](const LuminosityBlockPrune& blocks) {
    return blocks.run == prune.run && !blocks.drops_raw_data;
  });
}

void apply_record(LedgerSummary& summary, const LuminosityBlockPrune& prune) {
  if (!summary.is_pruned(prune.run)) add_block_prune(summary.retention.block_prunes, prune);
}

void apply_record(LedgerSummary& summary, const EventLoss& loss) { summary.add_loss(loss); }

void revoke_loss(LedgerSummary& summary, RunNumber run, EventInterval blocks) {
  const auto sum = std::ranges::find(summary.losses, run, &EventLoss::run);
  if (sum == summary.losses.end() || blocks.first >= blocks.end) return;
  std::vector<EventInterval> remaining;
  for (const EventInterval lost : sum->blocks) {
    if (lost.first < blocks.first)
      remaining.push_back({lost.first, std::min(lost.end, blocks.first)});
    if (lost.end > blocks.end) remaining.push_back({std::max(lost.first, blocks.end), lost.end});
  }
  sum->blocks = std::move(remaining);
  if (sum->blocks.empty()) summary.losses.erase(sum);
}

void apply_record(LedgerSummary& summary, const EventRecovery& recovery) {
  if (summary.is_pruned(recovery.run)) return;
  const uint64_t pruned_count = summary.retention.get_prune(recovery.run).block_count;
  for (const EventInterval blocks : recovery.blocks)
    revoke_loss(summary, recovery.run, {std::max(blocks.first, pruned_count), blocks.end});
}

void apply_record(LedgerSummary& summary, const DestinationRecord& record) {
  summary.destinations.apply(record);
}

void apply_record(LedgerSummary& summary, const DeletionReceipt& receipt) {
  revoke_loss(summary, receipt.run, {receipt.first_block, receipt.end_block});
  summary.destinations.apply(receipt);
}

void apply_record(LedgerSummary& summary, const RunCheckpoint& checkpoint) {
  summary.retention.checkpoints.push_back(
      {checkpoint.run, get_ledger_file_index(summary.position.sequence)});
}

void apply_record(LedgerSummary& summary, const RunRetirement& retirement) {
  const RunNumber last_run = std::max(summary.retention.last_retired_run, retirement.run);
  summary.retention.last_retired_run = last_run;
  std::erase_if(summary.pruned_runs, [&](RunNumber run) { return run <= last_run; });
  std::erase_if(summary.relocations, [&](const auto& span) { return span.run <= last_run; });
  std::erase_if(summary.retention.checkpoints,
                [&](const auto& checkpoint) { return checkpoint.run <= last_run; });
}

void apply_record(LedgerSummary& summary, const LedgerIdentity& identity) {
  summary.ledger_id = identity.id;
}

void apply_record(LedgerSummary& /*summary*/, const auto& /*record*/) {}

/// Returns `std::nullopt` unless the encoded `entry` has a supported version.
std::optional<LedgerPosition> read_predecessor(ByteView entry) {
  Decoder decoder(entry);
  uint16_t version = 0;
  LedgerPosition previous;
  if (decoder.read(version) && is_known_ledger_version(version) && decoder.read(previous))
    return previous;
  return std::nullopt;
}

/// Advances `input` past the summary.
std::optional<LedgerSummary> read_summary(ByteView& input) {
  const std::optional<ByteView> body = read_record(input, kLedgerSummaryFormat);
  if (!body) return std::nullopt;
  if (std::optional<LedgerSummary> summary = decode<LedgerSummary>(*body)) return summary;
  Bytes extended(body->begin(), body->end());
  // The omitted fields all encode as zeros, so their order does not matter.
  for (const Bytes& omitted :
       {encode(std::vector<EventLoss>{}), encode(LedgerId{}), encode(DestinationTable{})}) {
    Encoder(extended).write_bytes(omitted);
    if (std::optional<LedgerSummary> summary = decode<LedgerSummary>(extended)) return summary;
  }
  Encoder(extended).write(Retention{});
  return decode<LedgerSummary>(extended);
}

}  // namespace

void LedgerSummary::apply(const LedgerEntry& entry, ByteView encoded) {
  position = advance_position(position, encoded);
  for (const LedgerRecord& record : entry.records) {
    std::visit([this](const auto& alternative) { apply_record(*this, alternative); }, record);
  }
  add_intervals(decided, list_decided_intervals(entry.records, run));
}

void LedgerSummary::add_loss(const EventLoss& loss) {
  auto sum = std::ranges::find(losses, loss.run, &EventLoss::run);
  if (sum == losses.end()) sum = losses.insert(sum, EventLoss{loss.run});
  add_intervals(sum->blocks, loss.blocks);
}

bool LedgerSummary::is_decided(RunNumber event_run, EventInterval events) const {
  if (event_run != run) return event_run < run;
  return state == RunState::kStopped || intersects(decided, events);
}

bool LedgerSummary::is_pruned(RunNumber queried_run) const {
  return (queried_run > 0 && queried_run <= retention.last_retired_run) ||
         std::ranges::find(pruned_runs, queried_run) != pruned_runs.end();
}

EventNumber LedgerSummary::get_pruned_end(RunNumber queried_run) const {
  return is_pruned(queried_run) ? UINT64_MAX : retention.get_prune(queried_run).end_event;
}

EventNumber LedgerSummary::skip_pruned_batches(RunNumber queried_run,
                                               EventNumber first_event) const {
  const EventNumber event = std::max(first_event, get_pruned_end(queried_run));
  if (event < kFirstBlockRawEvent) return event;
  return std::max(event, get_first_raw_event(retention.get_prune(queried_run).block_count));
}

StorageNodeSummary LedgerSummary::get_storage_node(uint16_t node) const {
  return node < storage_nodes.size() ? storage_nodes[node] : StorageNodeSummary{};
}

bool is_same_ledger(const LedgerSummary& earlier, const LedgerSummary& later) {
  if (earlier.ledger_id != 0) return earlier.ledger_id == later.ledger_id;
  // Before version 5, there are the incarnations: a node keeps its own for as long as it is absent.
  bool has_incarnation = false;
  for (size_t node = 0; node < earlier.storage_nodes.size(); ++node) {
    const uint64_t incarnation = earlier.storage_nodes[node].incarnation;
    if (incarnation == 0) continue;
    if (incarnation == later.get_storage_node(node).incarnation) return true;
    has_incarnation = true;
  }
  return !has_incarnation;  // Such an archive places no event on any node.
}

std::string get_ledger_directory(uint64_t file_index) {
  return fmt::format("{}/{:06}", kLedgerDirectory, file_index / kLedgerDirectoryFiles);
}

std::string get_ledger_file_path(uint64_t file_index) {
  return fmt::format("{}/{:09}.tvl", get_ledger_directory(file_index), file_index);
}

std::optional<uint64_t> parse_ledger_file_name(std::string_view name) {
  uint64_t file_index = 0;
  std::from_chars(name.data(), name.data() + name.size(), file_index);
  if (fmt::format("{:09}.tvl", file_index) != name || file_index == kLockoutFileIndex)
    return std::nullopt;
  return file_index;
}

void append_ledger_summary(Bytes& output, const LedgerSummary& summary) {
  Bytes body = encode(summary);
  const auto omit_if_empty = [&body]<class Field>(const Field& last_field) {
    const Bytes encoded = encode(last_field);
    const bool is_empty = encoded == encode(Field{});
    if (is_empty) body.resize(body.size() - encoded.size());
    return is_empty;
  };
  if (omit_if_empty(summary.losses) && omit_if_empty(summary.ledger_id) &&
      omit_if_empty(summary.destinations))
    omit_if_empty(summary.retention);
  append_record(output, kLedgerSummaryFormat, body);
}

std::optional<LedgerSummary> parse_ledger_summary(ByteView input) { return read_summary(input); }

std::optional<LedgerFile> parse_ledger_file(ByteView input, uint64_t file_index) {
  ByteView remaining = input;
  const std::optional<LedgerSummary> summary = read_summary(remaining);
  if (!summary || summary->position.sequence != file_index * kLedgerFileEntries) {
    return std::nullopt;
  }
  LedgerFile file{*summary, {}, summary->position, input.size() - remaining.size()};
  while (file.entries.size() < kLedgerFileEntries) {
    const std::optional<ByteView> body = read_record(remaining, kLedgerEntryFormat);
    if (!body || !is_successor(file.end, *body)) break;
    file.entries.push_back(*body);
    file.end = advance_position(file.end, *body);
    file.valid_size = input.size() - remaining.size();
  }
  return file;
}

uint64_t find_last_intact_entry(ByteView input, uint64_t file_index) {
  uint64_t sequence = 0;
  while (input.size() > kRecordHeaderSize) {
    const std::optional<ByteView> body = read_record(input, kLedgerEntryFormat);
    if (!body) {
      input = input.subspan(1);
    } else if (const std::optional<LedgerPosition> previous = read_predecessor(*body);
               previous && previous->sequence / kLedgerFileEntries == file_index) {
      sequence = std::max(sequence, previous->sequence + 1);
    }
  }
  return sequence;
}

bool is_successor(LedgerPosition position, ByteView entry) {
  return read_predecessor(entry) == position;
}

}  // namespace talvik
