// An event file, as readers parse it and as a storage node salvages it.
#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"
#include "roles/storage/disk/segment_io.h"
#include "support/segment_parser.h"

namespace talvik::fuzz {
namespace {

void check_batch(const BatchView& batch, ByteView file) {
  check_invariant(batch.events.size() == batch.header.stored_count);
  for (const StoredEventView& event : batch.events) {
    for (const FragmentHeader* fragment : event.fragments) {
      const size_t offset = reinterpret_cast<const uint8_t*>(fragment) - file.data();
      check_invariant(offset + get_fragment_size(fragment->payload_size) <= file.size() &&
                      fragment->event == event.header.event && fragment->run == batch.header.run &&
                      fragment->source < batch.header.source_count);
    }
  }
}

void parse_file(ByteView file) {
  const auto batch = parse_batch(file);
  if (const auto* view = std::get_if<BatchView>(&batch)) check_batch(*view, file);
  const auto segment = parse_segment(file);
  const auto* index = std::get_if<SegmentIndex>(&segment);
  if (index == nullptr) return;
  for (const ByteRange gap : get_segment_gaps(*index)) {
    check_invariant(gap.offset <= file.size() && gap.size <= file.size() - gap.offset);
  }
  for (const SegmentEntry& entry : index->entries) {
    check_invariant(entry.offset <= file.size() && entry.size <= file.size() - entry.offset);
    const auto parsed = parse_segment_batch(file.subspan(entry.offset), index->header.run, entry);
    if (const auto* view = std::get_if<BatchView>(&parsed)) check_batch(*view, file);
  }
}

// Whatever the input, a rewrite leaves a valid file or none.
void salvage_file(ByteView file) {
  MemoryFileSystem disk;
  const storage::SegmentPath path{1, {}};
  disk.create_directories(kStagingDirectory);
  disk.create_directories(get_event_directory(path.run));
  disk.open_file(path.to_string())->write(0, file);
  storage::rewrite_segment(disk, path, {});
  const auto result = disk.get_files().find(path.to_string());
  check_invariant(result == disk.get_files().end() ||
                  std::holds_alternative<SegmentIndex>(parse_segment(result->second->contents)));
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  const talvik::Bytes aligned(data, data + size);
  talvik::fuzz::parse_file(aligned);
  talvik::fuzz::salvage_file(aligned);
  return 0;
}
