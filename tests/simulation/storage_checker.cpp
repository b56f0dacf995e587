#include "simulation/storage_checker.h"

#include "ledger/ledger_file.h"
#include "support/segment_parser.h"

namespace talvik::simulation {
namespace {

std::string describe_copy(const BatchKey& key, uint16_t node) {
  return fmt::format("storage:{} run={} first_event={} batch_id={:x}", node, key.run,
                     key.first_event, key.batch_id);
}

/// Calls `visit(key, bytes)` for each batch header that would survive a power loss, in the files
/// under `directory`, until it returns true.
template <class Visitor>
bool find_durable_batch(const MemoryFileSystem& disk, std::string_view directory, Visitor&& visit) {
  for (const auto& [path, inode] : disk.get_durable_files()) {
    if (!path.starts_with(directory)) continue;
    const ByteView file = inode->durable;
    for (size_t offset = kSegmentAlignment; offset + sizeof(BatchHeader) <= file.size();
         offset += kSegmentAlignment) {
      const auto& header = *reinterpret_cast<const BatchHeader*>(&file[offset]);
      if (header.magic == kBatchMagic &&
          visit(BatchKey{header.run, header.first_event, header.batch_id}, file.subspan(offset))) {
        return true;
      }
    }
  }
  return false;
}

bool has_durable_copy(const MemoryFileSystem& disk, const BatchKey& key) {
  const auto is_intact_copy = [&](const BatchKey& candidate, ByteView bytes) {
    return candidate == key && std::holds_alternative<BatchView>(parse_batch(bytes));
  };
  return find_durable_batch(disk, kStagingDirectory, is_intact_copy) ||
         find_durable_batch(disk, kEventDirectory, is_intact_copy);
}

bool is_published_file(const std::string& path) {
  return path.starts_with(kEventDirectory) && path.ends_with(".tve");
}

std::optional<LedgerPosition> read_archive(const MemoryFileSystem& disk) {
  LedgerPosition position;
  for (uint64_t index = 0;; ++index) {
    const auto inode = disk.get_durable_files().find(get_ledger_file_path(index));
    if (inode == disk.get_durable_files().end()) return position;
    const std::optional<LedgerFile> file = parse_ledger_file(inode->second->durable, index);
    if (!file || file->summary.position != position) return std::nullopt;
    position = file->end;
  }
}

}  // namespace

void StorageChecker::observe_damage(uint16_t node, bool is_corruption) {
  nodes_[node].durable.clear();
  nodes_[node].is_corrupted |= is_corruption;
}

void StorageChecker::check_acknowledgement(uint16_t node, const BatchKey& key,
                                           uint64_t incarnation) {
  StorageNode& state = nodes_[node];
  // A node acknowledges a batch of a decided block without storing it; no outcome may cite that.
  if (!state.is_corrupted && !has_durable_copy(*state.disk, key)) return;
  state.acknowledged[key].insert(incarnation);
  if (!state.is_corrupted) state.durable.insert(key);
}

void StorageChecker::check_record(const LedgerRecord& record) {
  if (const auto* batch = std::get_if<RawBatch>(&record);
      batch != nullptr && !possible_prunes_.empty()) {
    const LuminosityBlockPrune& closed = possible_prunes_.back();
    simulator_.require(closed.run != batch->contents.run ||
                           get_raw_batch_block(batch->first_event) >= closed.block_count,
                       "late raw batch: its luminosity block is below {}", closed.block_count);
  }
  for_each_batch(record, [this](const BlockOutcome& outcome) {
    const BatchKey key{outcome.run, outcome.first_event, outcome.batch_id};
    batches_[key] = {outcome};
    simulator_.require(outcome.storage_nodes[0] != outcome.storage_nodes[1],
                       "one copy: first_event={} names one node twice", key.first_event);
    for (const uint16_t node : outcome.storage_nodes) check_copy(key, node);
  });
  if (const auto* relocation = std::get_if<Relocation>(&record)) {
    ++relocation_count_;
    for (const BatchKey& key : relocation->batches) {
      if (is_pruned(key.run, key.first_event)) continue;
      simulator_.require(is_placed(key, relocation->kept_node) &&
                             is_placed(key, relocation->old_node) &&
                             !is_placed(key, relocation->new_node),
                         "wrong relocation: {}", describe_copy(key, relocation->new_node));
      batches_.at(key).outcome.storage_nodes = {relocation->kept_node, relocation->new_node};
      nodes_[relocation->old_node].durable.erase(key);
      check_copy(key, relocation->new_node);
    }
  } else if (const auto* change = std::get_if<StorageChange>(&record)) {
    nodes_[change->node].incarnation =
        change->up ? std::optional(change->incarnation) : std::nullopt;
  } else if (const auto* prune = std::get_if<RunPrune>(&record)) {
    pruned_ends_[prune->run] = UINT64_MAX;
    pruned_block_counts_[prune->run] = UINT32_MAX;
  } else if (const auto* blocks = std::get_if<LuminosityBlockPrune>(&record)) {
    pruned_ends_[blocks->run] = std::max(pruned_ends_[blocks->run], blocks->end_event);
    earlier_block_count_ = pruned_block_counts_[blocks->run];
    pruned_block_counts_[blocks->run] = std::max(earlier_block_count_, blocks->block_count);
  } else if (const auto* destination = std::get_if<DestinationRecord>(&record)) {
    destinations_.insert(destination->id);
  } else if (const auto* receipt = std::get_if<DeletionReceipt>(&record)) {
    check_receipt(*receipt);
  } else if (const auto* block = std::get_if<LuminosityBlock>(&record)) {
    add_possible_prune(*block);
  }
}

void StorageChecker::check_receipt(const DeletionReceipt& receipt) {
  simulator_.require(receipt.first_block <= earlier_block_count_,
                     "unproven deletion: first_block={} exceeds the {} pruned blocks",
                     receipt.first_block, earlier_block_count_);
  for (const DestinationId id : receipt.destinations)
    simulator_.require(destinations_.contains(id), "unproven deletion: destination={} is unknown",
                       id);
}

void StorageChecker::add_possible_prune(const LuminosityBlock& block) {
  LuminosityBlockPrune prune{block.run, block.interval.luminosity_block + 1,
                             block.interval.end_event};
  for (auto batch = batches_.lower_bound({block.run, 0});
       batch != batches_.lower_bound({block.run, block.interval.end_event}); ++batch) {
    if (batch->second.outcome.get_events().end > block.interval.end_event)
      prune.end_event = std::min(prune.end_event, batch->first.first_event);
  }
  possible_prunes_.push_back(prune);
}

void StorageChecker::check_copy(const BatchKey& key, uint16_t node) {
  StorageNode& state = nodes_.at(node);
  batches_.at(key).past_holders |= 1U << node;
  if (!state.incarnation || !state.acknowledged[key].contains(*state.incarnation)) {
    simulator_.require(false, "one copy: the committed incarnation has not synced {}",
                       describe_copy(key, node));
  } else if (state.durable.contains(key) && !has_durable_copy(*state.disk, key)) {
    simulator_.require(false, "one copy: dropped before the commit: {}", describe_copy(key, node));
  }
}

bool StorageChecker::is_placed(const BatchKey& key, uint16_t node) const {
  const auto batch = batches_.find(key);
  return batch != batches_.end() && !is_pruned(key.run, key.first_event) &&
         std::ranges::count(batch->second.outcome.storage_nodes, node) > 0;
}

size_t StorageChecker::count_batches(uint16_t node, std::optional<uint16_t> other_node) const {
  return std::ranges::count_if(batches_, [&](const auto& batch) {
    return is_placed(batch.first, node) && is_placed(batch.first, other_node.value_or(node));
  });
}

void StorageChecker::check_disk(uint16_t node) {
  const StorageNode& state = nodes_[node];
  std::vector<BatchKey> keys;
  for (const auto& [path, inode] : state.disk->get_files()) {
    if (!is_published_file(path)) continue;
    const auto parsed = parse_segment(inode->contents);
    const auto* index = std::get_if<SegmentIndex>(&parsed);
    simulator_.require(index != nullptr || state.is_corrupted, "damaged file: storage:{} {}", node,
                       path);
    for (size_t entry = 0; index != nullptr && entry < index->entries.size(); ++entry) {
      const BatchKey& key = keys.emplace_back(BatchKey{
          index->header.run, index->entries[entry].first_event, index->entries[entry].batch_id});
      const auto batch = batches_.find(key);
      if (batch == batches_.end() || (batch->second.past_holders >> node & 1) == 0) {
        simulator_.require(false, "published loser: {}", describe_copy(key, node));
      }
    }
  }
  std::ranges::sort(keys);
  if (const auto key = std::ranges::adjacent_find(keys); key != keys.end()) {
    simulator_.require(false, "published twice: {}", describe_copy(*key, node));
  }

  keys.clear();
  find_durable_batch(*state.disk, "", [&](const BatchKey& key, ByteView /*bytes*/) {
    keys.push_back(key);
    return false;
  });
  std::ranges::sort(keys);
  for (const BatchKey& key : state.durable) {
    if (!std::ranges::binary_search(keys, key) && is_placed(key, node)) {
      simulator_.require(false, "dropped copy: {}", describe_copy(key, node));
    }
  }
}

std::optional<std::string> StorageChecker::compare_batch(const BatchView& batch) {
  const BatchHeader& header = batch.header;
  const BlockOutcome& outcome =
      batches_.at({header.run, header.first_event, header.batch_id}).outcome;
  if (batch.events.size() != outcome.kept.size()) return "its event count differs";
  if (is_raw_batch(header.first_event)) return std::nullopt;
  for (size_t position = 0; position < batch.events.size(); ++position) {
    const StoredEventView& event = batch.events[position];
    const KeptEvent& kept = outcome.kept[position];
    if (event.header.event != outcome.first_event + kept.index ||
        event.header.flags != kept.flags || event.header.paths != kept.paths) {
      return fmt::format("event={} differs from its outcome", event.header.event);
    }
    std::vector<const FragmentHeader*> fragments(header.source_count);
    for (const FragmentHeader* fragment : event.fragments) fragments[fragment->source] = fragment;
    events_.check_event(header.run, event.header.event, fragments);
    const PathList paths = kept.get_paths();
    const bool has_partial_path = std::ranges::count(paths, kPartialPath) > 0;
    for (size_t source = 0; source < fragments.size(); ++source) {
      const bool is_missing = std::ranges::any_of(outcome.missing, [&](const MissingRange& range) {
        return range.source == source && kept.index - range.first_index < range.count;
      });
      const bool is_dropped = kept.is_reduced() && (source != kRecordSource || !has_partial_path);
      if ((is_missing || is_dropped) != (fragments[source] == nullptr)) {
        return fmt::format("event={} has a wrong list of missing sources", event.header.event);
      }
    }
    if (!kept.is_reduced()) continue;
    const Verdict verdict =
        workload_.get_verdict(header.run, event.header.event, kept.filter.value_or(outcome.filter));
    const bool has_product = !verdict.products.empty() && paths != PathList{kPartialPath};
    if (event.trailer.products.size() != (has_product ? 1 : 0) ||
        event.header.size != kept.record_size) {
      return fmt::format("event={} has a wrong record", event.header.event);
    }
  }
  return std::nullopt;
}

std::optional<std::string> StorageChecker::find_segment_defect(uint16_t node) {
  std::set<BatchKey> keys;
  for (const auto& [path, inode] : nodes_[node].disk->get_durable_files()) {
    if (!is_published_file(path)) continue;
    const auto parsed = parse_segment(inode->durable);
    const auto* index = std::get_if<SegmentIndex>(&parsed);
    if (index == nullptr) return fmt::format("damaged file: storage:{} {}", node, path);
    const SegmentName name = parse_segment_name(path.substr(path.rfind('/') + 1)).value();
    for (const SegmentEntry& entry : index->entries) {
      const BatchKey key{index->header.run, entry.first_event, entry.batch_id};
      // A pruned batch stays until its whole file can be deleted.
      if (is_pruned(key.run, key.first_event) && !is_pruned(key.run, name.highest_event)) continue;
      if (!is_placed(key, node) || !keys.insert(key).second) {
        return "surplus copy: " + describe_copy(key, node);
      }
      const auto batch =
          parse_segment_batch(ByteView(inode->durable).subspan(entry.offset), key.run, entry);
      const auto* view = std::get_if<BatchView>(&batch);
      if (const auto defect = view ? compare_batch(*view) : std::get<std::string>(batch)) {
        return fmt::format("damaged copy: {}: {}", describe_copy(key, node), *defect);
      }
    }
  }
  for (const auto& [key, batch] : batches_) {
    if (is_placed(key, node) && !keys.contains(key)) {
      return "missing copy: " + describe_copy(key, node);
    }
  }
  return std::nullopt;
}

std::optional<std::string> StorageChecker::find_defect(LedgerPosition position) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (auto defect = find_segment_defect(node)) return defect;
    if (read_archive(*nodes_[node].disk) != position) {
      return fmt::format("wrong archive: storage:{} lacks the ledger up to sequence={}", node,
                         position.sequence);
    }
  }
  return std::nullopt;
}

}  // namespace talvik::simulation
