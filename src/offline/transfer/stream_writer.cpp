#include "offline/transfer/stream_writer.h"

#include <isa-l/igzip_lib.h>

#include "base/assert.h"
#include "offline/reader/events/event_context.h"

namespace talvik {
namespace {

/// Smaller pieces are collected into writes of this size.
constexpr size_t kBufferSize = 256 << 10;

}  // namespace

StreamWriter::StreamWriter(const std::vector<std::filesystem::path>& paths,
                           const StreamFileHeader& header)
    : outputs_(paths.begin(), paths.end()),
      stream_(TriggerPaths(header.description.menus.menu).get_stream(header.stream)),
      kept_sources_(stream_.list_sources(header.description.start.source_count)),
      totals_{header.stream} {
  Bytes record;
  Bytes body = encode(header);
  const std::optional<LuminosityBlockExtension>& extension = header.description.extension;
  if (extension) Encoder(body).write(*extension);
  append_record(record, extension ? kExtendedHeaderFormat : kStreamHeaderFormat, body);
  append_padded(record);
  if (stream_.zstd_level == 0) return;
  compressor_.emplace(stream_.zstd_level, [this](ByteView frame, size_t event_count) {
    append_padded(frame);
    end_frame(event_count);
  });
}

void StreamWriter::add_event(const StoredEvent& event) {
  TALVIK_ASSERT(index_.entries.empty() || index_.entries.back().event < event.event,
                "event={} is out of order in stream={}", event.event, totals_.stream);
  EventDescription description{event.event,           event.trigger_time_ns, event.selected,
                               event.selection_error, event.path_indices,    event.missing_sources};
  std::vector<ByteView> parts;  // Fragments that are adjacent in memory are one part.
  for (const SourceId source : kept_sources_) {
    if (source >= event.fragments.size() || event.fragments[source].data() == nullptr) continue;
    const ByteView payload = event.fragments[source];
    ++description.fragment_count;
    const uint8_t* start = payload.data() - sizeof(FragmentHeader);
    if (parts.empty() || parts.back().data() + parts.back().size() != start)
      parts.emplace_back(start, start);
    parts.back() = {parts.back().data(), start + get_fragment_size(payload.size())};
  }
  for (const StoredProduct& product : event.products) {
    if (!stream_.keeps_product(product.name)) continue;
    description.products.push_back({product.name, static_cast<uint32_t>(product.data.size())});
    parts.push_back(product.data);
  }
  Bytes encoded_description = encode(description);
  Encoder(encoded_description).write(get_event_context(event));
  parts.insert(parts.begin(), encoded_description);
  index_.entries.push_back({event.event});
  if (event.timing_flags != 0) timing_flags_.push_back({event.event, event.timing_flags});
  if (!compressor_) {
    for (const ByteView part : parts) append_padded(part);
    return end_frame(1);
  }
  Bytes& input = compressor_->get_input();
  const size_t start = input.size();
  for (const ByteView part : parts) {
    input.insert(input.end(), part.begin(), part.end());
    input.resize(round_up(input.size(), kStreamAlignment));
  }
  event_sizes_.push_back(input.size() - start);
  compressor_->end_event();
}

void StreamWriter::end_frame(size_t event_count) {
  for (StreamFileEntry& entry : std::span(index_.entries).subspan(written_count_, event_count))
    entry = {entry.event, totals_.size, totals_.crc32c};
  written_count_ += event_count;
}

ManifestFile StreamWriter::finish_file(std::vector<EventNumber> lost_events) {
  index_.lost_events = std::move(lost_events);
  Bytes records;
  if (compressor_) {
    compressor_->finish_frames();
    append_record(records, kCompressedIndexFormat,
                  encode(CompressedFileIndex{index_, event_sizes_}));
  } else {
    append_record(records, kStreamIndexFormat, encode(index_));
  }
  if (!timing_flags_.empty()) append_record(records, kStreamFlagsFormat, encode(timing_flags_));
  append_record(records, kStreamTrailerFormat, view_object(totals_.size));
  append_bytes(records);
  write_bytes(buffer_);
  for (OutputFile& output : outputs_) output.finish_file();
  totals_.event_count = index_.entries.size();
  return totals_;
}

void StreamWriter::append_padded(ByteView bytes) {
  constexpr std::array<uint8_t, kStreamAlignment> kZeros{};
  append_bytes(bytes);
  append_bytes({kZeros.data(), round_up(bytes.size(), kStreamAlignment) - bytes.size()});
}

void StreamWriter::append_bytes(ByteView bytes) {
  totals_.crc32c = compute_crc32c(bytes, totals_.crc32c);
  totals_.size += bytes.size();
  if (buffer_.size() + bytes.size() > kBufferSize) {
    write_bytes(buffer_);
    buffer_.clear();
  }
  if (bytes.size() > kBufferSize) return write_bytes(bytes);
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

void StreamWriter::write_bytes(ByteView bytes) {
  totals_.adler32 = isal_adler32(totals_.adler32.value(), bytes.data(), bytes.size());
  for (OutputFile& output : outputs_) output.append_bytes(bytes);
}

}  // namespace talvik
