#include "offline/reader/transferred/stream_file.h"

#include <fmt/core.h>
#include <zstd.h>

#include "base/disk.h"
#include "format/extended_record.h"
#include "offline/reader/events/event_context.h"
#include "offline/reader/events/segment_reader.h"

namespace talvik {
namespace {

// zstd needs at least 4 bytes for a block of 128 KiB.
constexpr uint64_t kMaxCompressionRatio = 32 << 10;

template <class T>
std::optional<T> decode_record(ByteView input, RecordFormat format) {
  const std::optional<ByteView> body = read_record(input, format);
  return body ? decode<T>(*body) : std::nullopt;
}

/// Returns the first `size` bytes of `input`, and advances it past their padding.
std::optional<ByteView> take_padded(ByteView& input, uint64_t size) {
  if (round_up(size, kStreamAlignment) > input.size()) return std::nullopt;
  const ByteView bytes = input.first(size);
  input = input.subspan(round_up(size, kStreamAlignment));
  return bytes;
}

std::optional<StreamFileHeader> decode_header(ByteView input) {
  const std::optional<ByteView> body = read_record(input, kExtendedHeaderFormat);
  if (!body) {
    return decode_extended_record<StreamFileHeader>(input, kStreamHeaderFormat,
                                                    std::optional<LuminosityBlockQuality>());
  }
  Decoder decoder(*body);
  StreamFileHeader header;
  if (!decoder.read(header) || !decoder.read(header.description.extension.emplace()) ||
      !decoder.get_remaining().empty()) {
    return std::nullopt;
  }
  return header;
}

bool take_fragment(ByteView& input, StoredEvent& event) {
  const auto* header = reinterpret_cast<const FragmentHeader*>(input.data());
  if (!take_padded(input, sizeof *header)) return false;
  const std::optional<ByteView> payload = take_padded(input, header->payload_size);
  if (!payload || header->checksum != compute_fragment_checksum(*header) ||
      header->run != event.run || header->event != event.event ||
      header->source >= event.fragments.size() ||
      event.fragments[header->source].data() != nullptr) {
    return false;
  }
  event.fragments[header->source] = *payload;
  return true;
}

std::optional<StoredEvent> decode_event(ByteView input, const LuminosityBlockDescription& block,
                                        const Reduction& reduction) {
  const RunStart& run = block.start;
  const bool is_version_1 = !block.quality;
  Decoder decoder(input);
  EventDescription description;
  std::optional<EventContext> context;
  if (!decoder.read(description) || !(is_version_1 || decoder.read(context)) ||
      (context && !is_valid_conditions_version(context->conditions_version)) ||
      !take_padded(input, input.size() - decoder.get_remaining().size())) {
    return std::nullopt;
  }
  const size_t missing_count = description.missing_sources.size();
  StoredEvent event{
      .run = run.run,
      .event = description.event,
      .trigger_time_ns = description.trigger_time_ns,
      .outcome = missing_count > 0 ? OutcomeKind::kIncomplete : OutcomeKind::kAccepted,
      .selected = description.selected,
      .selection_error = description.selection_error,
      .missing_sources = std::move(description.missing_sources),
      .path_indices = std::move(description.path_indices),
      .reduced = description.fragment_count + missing_count < run.source_count};
  if (!event.selection_error && reduction.is_reduced(event.path_indices)) {
    event.outcome = OutcomeKind::kRejected;
    event.reduced = true;
  }
  event.paths = get_path_mask(event.path_indices);
  set_event_context(event, std::move(context));
  event.fragments.resize(run.source_count);
  for (size_t count = 0; count < description.fragment_count; ++count) {
    if (!take_fragment(input, event)) return std::nullopt;
  }
  for (EventDescription::Product& product : description.products) {
    const std::optional<ByteView> data = take_padded(input, product.size);
    if (!data) return std::nullopt;
    event.products.push_back({std::move(product.name), *data});
  }
  if (!input.empty()) return std::nullopt;
  return event;
}

/// Returns false unless the padded `frame` fills `output`.
bool decompress_frame(ByteView frame, MutableByteView output) {
  const size_t size = ZSTD_findFrameCompressedSize(frame.data(), frame.size());
  return ZSTD_isError(size) == 0 &&
         ZSTD_decompress(output.data(), output.size(), frame.data(), size) == output.size();
}

}  // namespace

StreamFile::StreamFile(const std::filesystem::path& path, bool bypass_cache)
    : file_(path), size_(file_.get_size()) {
  if (bypass_cache) file_.bypass_cache();
  read_header();
  read_index();
}

StreamFile::StreamFile(const std::filesystem::path& path, HeaderOnly /*tag*/)
    : file_(path), size_(file_.get_size()) {
  read_header();
}

StreamFileHeader StreamFile::load_header(const std::filesystem::path& path) {
  return StreamFile(path, HeaderOnly{}).header_;
}

void StreamFile::throw_defect(std::string_view defect) const {
  throw std::runtime_error(fmt::format("{}: {}", get_path().string(), defect));
}

Bytes StreamFile::read_bytes(uint64_t offset, uint64_t size) const {
  if (offset > size_ || size > size_ - offset)
    throw_defect("it is truncated, or not a stream file");
  const uint64_t prefix_size = offset % kDirectIoAlignment;
  const std::shared_ptr<ReadBuffer> buffer = acquire_read_buffer();
  const MutableByteView aligned =
      buffer->allocate_bytes(round_up(prefix_size + size, kDirectIoAlignment));
  file_.read_at_least(offset - prefix_size, aligned, prefix_size + size);
  const ByteView bytes = aligned.subspan(prefix_size, size);
  return {bytes.begin(), bytes.end()};
}

void StreamFile::read_header() {
  constexpr uint64_t kMaxHeaderSize = 64 << 20;
  const uint64_t size = std::min(get_record_size(read_bytes(0, kRecordHeaderSize)), kMaxHeaderSize);
  const Bytes bytes = read_bytes(0, round_up(size, kStreamAlignment));
  std::optional<StreamFileHeader> header = decode_header(bytes);
  if (!header) throw_defect("the header is damaged or has an unsupported version");
  header_ = std::move(*header);
  reduction_ = create_reduction(header_.description.menus.menu);
  header_entry_ = {.end_offset = bytes.size(), .checksum = compute_crc32c(bytes)};
}

void StreamFile::read_index() {
  const auto offset = decode_record<uint64_t>(
      read_bytes(size_ - kStreamTrailerSize, kStreamTrailerSize), kStreamTrailerFormat);
  if (!offset) throw_defect("it is truncated, or its end is damaged");
  const Bytes bytes = read_bytes(*offset, size_ - *offset);
  auto compressed = decode_record<CompressedFileIndex>(bytes, kCompressedIndexFormat);
  auto index = compressed ? std::move(compressed->index)
                          : decode_record<StreamFileIndex>(bytes, kStreamIndexFormat);
  if (!index || (compressed && compressed->event_sizes.size() != index->entries.size()))
    throw_defect("the index is damaged");
  index_ = std::move(*index);
  is_compressed_ = compressed.has_value();
  if (const ByteView rest = ByteView(bytes).subspan(get_record_size(bytes));
      rest.size() > kStreamTrailerSize) {
    auto flags = decode_record<TimingFlagTable>(rest, kStreamFlagsFormat);
    if (!flags) throw_defect("the timing flags are damaged");
    timing_flags_ = std::move(*flags);
  }
  check_index(*offset, compressed ? compressed->event_sizes : std::span<const uint64_t>());
  checksum_ = compute_crc32c(bytes, get_previous_entry(index_.entries.size()).checksum);
}

void StreamFile::check_index(uint64_t index_offset, std::span<const uint64_t> event_sizes) {
  uint64_t remaining_size = 0;  // What the current frame can still hold.
  for (size_t position = 0; position < index_.entries.size(); ++position) {
    const StreamFileEntry& entry = index_.entries[position];
    const StreamFileEntry& previous = get_previous_entry(position);
    const uint64_t frame_size = entry.end_offset - previous.end_offset;
    const uint64_t size = is_compressed_ ? event_sizes[position] : frame_size;
    if (frame_size > 0) remaining_size = frame_size * kMaxCompressionRatio;
    if (entry.end_offset < previous.end_offset || entry.end_offset % kStreamAlignment != 0 ||
        size == 0 || size % kStreamAlignment != 0 || size > remaining_size ||
        (position > 0 && entry.event <= previous.event)) {
      throw_defect(fmt::format("the index lists event={} out of order", entry.event));
    }
    remaining_size -= size;
    content_offsets_.push_back(content_offsets_.back() + size);
  }
  if (get_previous_entry(index_.entries.size()).end_offset != index_offset)
    throw_defect("the index does not follow the last event");
}

size_t StreamFile::find_frame_end(size_t index) const {
  while (!starts_frame(++index)) continue;
  return index;
}

std::optional<StoredEvent> StreamFile::parse_event(size_t index, ByteView bytes) const {
  std::optional<StoredEvent> event = decode_event(bytes, header_.description, reduction_);
  if (!event || event->event != index_.entries[index].event) return std::nullopt;
  event->timing_flags = find_timing_flags(timing_flags_, event->event);
  return event;
}

std::deque<ReadResult> StreamFile::read_events(size_t first, size_t end, Adler32Sum* sum) const {
  size_t frame_first = first;
  while (!starts_frame(frame_first)) --frame_first;
  const size_t last_end = find_frame_end(end - 1);
  const uint64_t start =
      get_previous_entry(frame_first).end_offset / kDirectIoAlignment * kDirectIoAlignment;
  const uint64_t size = get_previous_entry(last_end).end_offset - start;
  const std::shared_ptr<ReadBuffer> buffer = acquire_read_buffer();
  const MutableByteView bytes = buffer->allocate_bytes(round_up(size, kDirectIoAlignment));
  file_.read_at_least(start, bytes, size);
  if (sum != nullptr) {
    const uint64_t offset = get_previous_entry(frame_first).end_offset;
    sum->add_bytes(offset, bytes.first(size).subspan(offset - start));
  }

  const std::shared_ptr<ReadBuffer> memory = is_compressed_ ? acquire_read_buffer() : buffer;
  const uint64_t content_start = content_offsets_[frame_first];
  const MutableByteView contents =
      is_compressed_ ? memory->allocate_bytes(content_offsets_[last_end] - content_start)
                     : bytes.subspan(get_previous_entry(first).end_offset - start);
  const auto get_contents = [&](size_t first_index, size_t end_index) {
    return contents.subspan(content_offsets_[first_index] - content_start,
                            content_offsets_[end_index] - content_offsets_[first_index]);
  };
  std::deque<ReadResult> results;
  for (size_t frame_end = 0; frame_first < end; frame_first = frame_end) {
    frame_end = find_frame_end(frame_first);
    const StreamFileEntry& previous = get_previous_entry(frame_first);
    const StreamFileEntry& entry = index_.entries[frame_first];
    const ByteView frame =
        bytes.subspan(previous.end_offset - start, entry.end_offset - previous.end_offset);
    const bool is_intact =
        compute_crc32c(frame, previous.checksum) == entry.checksum &&
        (!is_compressed_ || decompress_frame(frame, get_contents(frame_first, frame_end)));
    for (size_t index = std::max(frame_first, first); index < std::min(frame_end, end); ++index) {
      std::optional<StoredEvent> event =
          is_intact ? parse_event(index, get_contents(index, index + 1)) : std::nullopt;
      if (event) {
        event->memory = memory;
        results.emplace_back(std::move(*event));
      } else {
        results.emplace_back(std::runtime_error(fmt::format(
            "{}: event={} is damaged", get_path().string(), index_.entries[index].event)));
      }
    }
  }
  return results;
}

void StreamFile::verify_events(std::optional<uint32_t> expected_adler32,
                               const std::function<void(const StoredEvent&)>& handler) const {
  Adler32Sum sum(size_);
  const std::unique_ptr<EventReader> reader = create_reader({}, &sum);
  while (const std::optional<StoredEvent> event = reader->read_event()) handler(*event);
  const uint64_t index_offset = get_previous_entry(index_.entries.size()).end_offset;
  sum.add_bytes(0, read_bytes(0, header_entry_.end_offset));
  sum.add_bytes(index_offset, read_bytes(index_offset, size_ - index_offset));
  if (expected_adler32 && sum.get_checksum() != *expected_adler32) {
    throw_defect(fmt::format("adler32={:08x} differs from its manifest, which has {:08x}",
                             sum.get_checksum(), *expected_adler32));
  }
}

std::unique_ptr<EventReader> StreamFile::create_reader(EventSpan span, Adler32Sum* sum) const {
  const auto find_index = [this](EventNumber event) -> size_t {
    return std::ranges::lower_bound(index_.entries, event, {}, &StreamFileEntry::event) -
           index_.entries.begin();
  };
  return create_prefetching_reader(
      [file = shared_from_this(), sum, next = find_index(span.first_event),
       end = find_index(span.end_event)](uint64_t size_bytes) mutable -> ReadTask {
        if (next >= end) return {};
        const size_t first = next;
        const std::vector<uint64_t>& offsets = file->content_offsets_;
        while (next < end &&
               offsets[next] - offsets[first] + (next - first) * kEventOverheadBytes < size_bytes) {
          next = std::min(file->find_frame_end(next), end);
        }
        return [&file, sum, first, next] { return file->read_events(first, next, sum); };
      });
}

StreamFilePointer try_open_stream_file(const std::filesystem::path& path) {
  try {
    return std::make_shared<const StreamFile>(path);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

}  // namespace talvik
