#include "offline/reader/transferred/stream_file.h"

#include <fmt/core.h>

#include "base/disk.h"
#include "format/extended_record.h"
#include "offline/reader/events/event_context.h"
#include "offline/reader/events/prefetching_reader.h"
#include "offline/reader/events/segment_reader.h"

namespace talvik {
namespace {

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

std::optional<StoredEvent> decode_event(ByteView input, const LuminosityBlockDescription& block) {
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
  header_entry_ = {.end_offset = bytes.size(), .checksum = compute_crc32c(bytes)};
}

void StreamFile::read_index() {
  const auto offset = decode_record<uint64_t>(
      read_bytes(size_ - kStreamTrailerSize, kStreamTrailerSize), kStreamTrailerFormat);
  if (!offset) throw_defect("it is truncated, or its end is damaged");
  const Bytes bytes = read_bytes(*offset, size_ - *offset);
  auto index = decode_record<StreamFileIndex>(bytes, kStreamIndexFormat);
  if (!index) throw_defect("the index is damaged");
  index_ = std::move(*index);
  if (const ByteView rest = ByteView(bytes).subspan(get_record_size(bytes));
      rest.size() > kStreamTrailerSize) {
    auto flags = decode_record<TimingFlagTable>(rest, kStreamFlagsFormat);
    if (!flags) throw_defect("the timing flags are damaged");
    timing_flags_ = std::move(*flags);
  }
  for (size_t position = 0; position < index_.entries.size(); ++position) {
    const StreamFileEntry& entry = index_.entries[position];
    const StreamFileEntry& previous = get_previous_entry(position);
    if (entry.end_offset <= previous.end_offset || entry.end_offset % kStreamAlignment != 0 ||
        (position > 0 && entry.event <= previous.event)) {
      throw_defect(fmt::format("the index lists event={} out of order", entry.event));
    }
  }
  const StreamFileEntry& last = get_previous_entry(index_.entries.size());
  if (last.end_offset != *offset) throw_defect("the index does not follow the last event");
  checksum_ = compute_crc32c(bytes, last.checksum);
}

StoredEvent StreamFile::parse_event(size_t index, ByteView bytes) const {
  const StreamFileEntry& entry = index_.entries[index];
  if (compute_crc32c(bytes, get_previous_entry(index).checksum) == entry.checksum) {
    std::optional<StoredEvent> event = decode_event(bytes, header_.description);
    if (event && event->event == entry.event) {
      event->timing_flags = find_timing_flags(timing_flags_, entry.event);
      return std::move(*event);
    }
  }
  throw_defect(fmt::format("event={} is damaged", entry.event));
}

std::unique_ptr<EventReader> StreamFile::open_events(EventSpan span) const {
  const auto find_index = [this](EventNumber event) -> size_t {
    return std::ranges::lower_bound(index_.entries, event, {}, &StreamFileEntry::event) -
           index_.entries.begin();
  };
  const auto read_events = [this](size_t first, size_t end) {
    const uint64_t start =
        get_previous_entry(first).end_offset / kDirectIoAlignment * kDirectIoAlignment;
    const uint64_t size = get_previous_entry(end).end_offset - start;
    const std::shared_ptr<ReadBuffer> buffer = acquire_read_buffer();
    const MutableByteView bytes = buffer->allocate_bytes(round_up(size, kDirectIoAlignment));
    file_.read_at_least(start, bytes, size);
    std::deque<ReadResult> results;
    for (size_t index = first; index < end; ++index) {
      const uint64_t offset = get_previous_entry(index).end_offset;
      try {
        StoredEvent event = parse_event(
            index, bytes.subspan(offset - start, index_.entries[index].end_offset - offset));
        event.memory = buffer;
        results.emplace_back(std::move(event));
      } catch (const std::runtime_error& error) {
        results.emplace_back(error);
      }
    }
    return results;
  };
  return create_prefetching_reader(
      [file = shared_from_this(), read_events, next = find_index(span.first_event),
       end = find_index(span.end_event)](uint64_t size_bytes) mutable -> ReadTask {
        if (next >= end) return {};
        const size_t first = next;
        const uint64_t end_offset = file->get_previous_entry(first).end_offset + size_bytes;
        while (next < end &&
               file->get_previous_entry(next).end_offset + (next - first) * kEventOverheadBytes <
                   end_offset) {
          ++next;
        }
        return [read_events, first, next] { return read_events(first, next); };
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
