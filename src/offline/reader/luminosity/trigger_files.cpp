#include "offline/reader/luminosity/trigger_files.h"

#include <algorithm>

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

}  // namespace

bool TriggerFile::is_original() const {
  return is_whole && std::ranges::none_of(chunks, &TriggerChunk::replaces_damage);
}

bool TriggerFile::is_better_than(const TriggerFile& other) const {
  if (!is_whole || !other.is_whole) return is_whole;
  return chunks.front().interval.first_event == other.chunks.front().interval.first_event &&
         chunks.back().interval.end_event == other.chunks.back().interval.end_event &&
         count_times(*this) > count_times(other);
}

std::vector<TriggerChunk> parse_trigger_chunks(ByteView& input, RunNumber run, uint32_t block) {
  std::vector<TriggerChunk> chunks;
  for (ByteView rest = input; std::optional<TriggerChunk> chunk = read_trigger_chunk(rest);) {
    if (chunk->run != run || chunk->interval.luminosity_block != block || !is_consistent(*chunk)) {
      break;
    }
    chunks.push_back(std::move(*chunk));
    input = rest;
  }
  return chunks;
}

TriggerFile parse_trigger_file(std::optional<Bytes> contents, RunNumber run, uint32_t block) {
  TriggerFile file{std::move(contents)};
  if (!file.contents) return file;
  ByteView input = *file.contents;
  file.chunks = parse_trigger_chunks(input, run, block);
  file.is_whole = input.empty() && !file.chunks.empty() && file.chunks.back().ends_luminosity_block;
  return file;
}

TriggerFile try_read_trigger_file(const NodeFiles& node, RunNumber run, uint32_t block,
                                  TriggerOrigin origin) {
  try {
    return parse_trigger_file(node.read_trigger_record(run, block, origin), run, block);
  } catch (const std::runtime_error&) {
    return {};
  }
}

TriggerFiles::TriggerFiles(const Dataset& dataset, RunNumber run, TriggerOrigin origin)
    : trigger_(dataset.trigger), run_(run), origin_(origin) {
  try {
    own_block_count_ = trigger_->count_trigger_records(run, origin);
  } catch (const std::runtime_error&) {
    count_error_ = std::current_exception();
  }
  for (const auto& [index, node] : dataset.storage_nodes) {
    try {
      copies_.push_back({index, node, node->count_trigger_records(run, origin)});
    } catch (const std::runtime_error&) {
      failed_nodes_.push_back(index);
    }
  }
  // Without the trigger, only a copy that ends the run proves the number of blocks.
  if (count_error_ &&
      (count_blocks() == 0 || !read_file(count_blocks() - 1).chunks.back().ends_run))
    std::rethrow_exception(count_error_);
}

uint32_t TriggerFiles::count_blocks() const {
  uint32_t count = own_block_count_;
  for (const NodeCopies& node : copies_) count = std::max(count, node.block_count);
  return count;
}

TriggerFile TriggerFiles::read_file(uint32_t block) const {
  TriggerFile file;
  std::exception_ptr trigger_error = block < count_blocks() ? count_error_ : nullptr;
  try {
    if (block < own_block_count_) file = read_node_file(*trigger_, block);
  } catch (const std::runtime_error&) {
    trigger_error = std::current_exception();
  }
  std::vector<uint16_t> failed_nodes = failed_nodes_;
  for (const NodeCopies& node : copies_) {
    if (file.is_original() || block >= node.block_count) continue;
    try {
      TriggerFile copy = read_node_file(*node.files, block);
      if (copy.is_better_than(file)) file = std::move(copy);
    } catch (const std::runtime_error&) {
      failed_nodes.push_back(node.index);
    }
  }
  if (trigger_error && !file.is_whole) std::rethrow_exception(trigger_error);
  if (!file.is_original()) file.failed_nodes = std::move(failed_nodes);
  return file;
}

TriggerFile TriggerFiles::read_node_file(const NodeFiles& node, uint32_t block) const {
  return parse_trigger_file(node.read_trigger_record(run_, block, origin_), run_, block);
}

}  // namespace talvik
