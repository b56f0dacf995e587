#include "offline/reader/events/segment_reader.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <mutex>

#include <algorithm>

namespace talvik {
namespace {

/// Far above the index of any segment that a storage node writes.
constexpr uint64_t kMaxIndexSize = 64 << 20;
constexpr size_t kLargeReadSize = 256 << 10;
constexpr size_t kHugePageSize = 2 << 20;
constexpr size_t kMaxPooledCapacity = 8 << 20;

[[noreturn]] void throw_defect(RunNumber run, const SegmentName& name, std::string_view defect) {
  throw std::runtime_error(fmt::format("{}: {}", get_segment_path(run, name), defect));
}

}  // namespace

SegmentIndex read_segment_index(const NodeFiles& node, RunNumber run, const SegmentFile& file) {
  Bytes bytes(kSegmentAlignment);
  node.read_segment(run, file.name, 0, bytes);
  const std::optional<SegmentHeader> header = parse_segment_header(bytes);
  if (!header || header->run != run || header->index_offset > file.size ||
      file.size - header->index_offset > kMaxIndexSize) {
    throw_defect(run, file.name, "the header is damaged or the file is truncated");
  }
  bytes.resize(file.size - header->index_offset);
  node.read_segment(run, file.name, header->index_offset, bytes);
  std::optional<SegmentIndex> index = parse_segment_index(*header, bytes);
  if (!index) throw_defect(run, file.name, "the index is damaged");
  for (const SegmentEntry& entry : index->entries) {
    if (!file.name.covers(entry.first_event)) {
      throw_defect(run, file.name,
                   fmt::format("first_event={} is out of range", entry.first_event));
    }
  }
  return std::move(*index);
}

MutableByteView ReadBuffer::allocate_bytes(size_t size) {
  if (size > capacity_) {
    memory_.reset();
    // Untouched pages cost nothing, and let a buffer be reused for a somewhat larger read.
    const bool is_large = size >= kLargeReadSize;
    capacity_ = round_up(size, is_large ? kMaxPooledCapacity : kSegmentAlignment);
    memory_.reset(static_cast<uint8_t*>(
        std::aligned_alloc(is_large ? kHugePageSize : kSegmentAlignment, capacity_)));
    if (!memory_) {
      capacity_ = 0;
      throw std::bad_alloc();
    }
    // A disk request holds few discontiguous pages, so huge pages give direct I/O larger requests.
    if (is_large) madvise(memory_.get(), capacity_, MADV_HUGEPAGE);
  }
  return {memory_.get(), size};
}

std::shared_ptr<ReadBuffer> acquire_read_buffer() {
  constexpr size_t kMaxFreeCount = 64;
  struct Pool {
    std::mutex mutex;
    std::vector<std::unique_ptr<ReadBuffer>> buffers;
  };
  static const auto kPool = std::make_shared<Pool>();
  std::unique_ptr<ReadBuffer> buffer;
  if (const std::lock_guard lock(kPool->mutex); !kPool->buffers.empty()) {
    buffer = std::move(kPool->buffers.back());
    kPool->buffers.pop_back();
  }
  if (!buffer) buffer = std::make_unique<ReadBuffer>();
  return {
      buffer.release(), [pool = kPool](ReadBuffer* released) {
        std::unique_ptr<ReadBuffer> owned(released);
        const std::lock_guard lock(pool->mutex);
        if (pool->buffers.size() < kMaxFreeCount && owned->get_capacity() <= kMaxPooledCapacity) {
          pool->buffers.push_back(std::move(owned));
        }
      }};
}

BatchView verify_batch(ByteView bytes, RunNumber run, const BatchLocation& location) {
  auto result = parse_segment_batch(bytes, run, location.entry);
  if (const auto* defect = std::get_if<std::string>(&result)) {
    throw_defect(run, location.segment, *defect);
  }
  return std::get<BatchView>(std::move(result));
}

std::vector<SourceId> list_missing_sources(const StoredEventView& event, uint16_t source_count) {
  std::vector<SourceId> sources;
  auto fragment = event.fragments.begin();
  for (SourceId source = 0; source < source_count; ++source) {
    if (fragment != event.fragments.end() && (*fragment)->source == source) {
      ++fragment;
    } else {
      sources.push_back(source);
    }
  }
  return sources;
}

}  // namespace talvik
