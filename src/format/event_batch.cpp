#include "format/event_batch.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "format/damaged_batch.h"

namespace talvik {
namespace {

/// Copies a Header from `input`. Returns false if its checksum or its `size` is invalid.
template <class Header>
bool read_header(ByteView input, Header& header) {
  if (input.size() < sizeof header) return false;
  std::memcpy(&header, input.data(), sizeof header);
  return header.checksum == compute_header_checksum(header) && header.size >= sizeof header &&
         header.size <= input.size();
}

std::optional<std::string> parse_fragments(ByteView input, const BatchHeader& batch,
                                           const uint8_t* verified_end, StoredEventView& event) {
  event.fragments.reserve(event.header.fragment_count);
  while (!input.empty() && event.fragments.size() < event.header.fragment_count) {
    const auto* fragment = reinterpret_cast<const FragmentHeader*>(input.data());
    if (input.size() < sizeof *fragment ||
        input.size() < get_fragment_size(fragment->payload_size)) {
      return fmt::format("fragment {} is truncated", event.fragments.size());
    }
    const size_t size = get_fragment_size(fragment->payload_size);
    const ByteView padding = input.first(size).subspan(sizeof *fragment + fragment->payload_size);
    if ((input.data() >= verified_end &&
         fragment->checksum != compute_fragment_checksum(*fragment)) ||
        std::ranges::any_of(padding, [](uint8_t byte) { return byte != 0; })) {
      return fmt::format("fragment {} has a bad checksum or padding", event.fragments.size());
    }
    const FragmentHeader* previous = event.fragments.empty() ? nullptr : event.fragments.back();
    if (fragment->run != batch.run || fragment->event != event.header.event ||
        fragment->flags != 0 || fragment->source >= batch.source_count ||
        (previous != nullptr && (fragment->source <= previous->source ||
                                 fragment->trigger_time_ns != previous->trigger_time_ns))) {
      return fmt::format("fragment {} has the wrong stamp (run={}, event={}, source={})",
                         event.fragments.size(), fragment->run, fragment->event, fragment->source);
    }
    event.fragments.push_back(fragment);
    input = input.subspan(size);
  }
  const bool incomplete = (event.header.flags & kEventIncomplete) != 0;
  if (event.fragments.size() != event.header.fragment_count ||
      (event.is_reduced() ? event.header.flags != kEventReduced || batch.version < 4
                          : incomplete != (event.fragments.size() < batch.source_count))) {
    return fmt::format("{} fragments contradict fragment_count={} or flags={}",
                       event.fragments.size(), event.header.fragment_count, event.header.flags);
  }
  if (input.empty()) return std::nullopt;
  std::optional<EventTrailerView> trailer = parse_event_trailer(input, event.header.event);
  if (!trailer || batch.version < 2) return "the bytes after its fragments are no valid trailer";
  event.trailer = std::move(*trailer);
  return std::nullopt;
}

}  // namespace

std::optional<size_t> verify_batch_fragments(ByteView received, size_t verified_size) {
  if (received.size() < sizeof(BatchHeader)) return 0;
  size_t offset = std::max(verified_size, sizeof(BatchHeader));
  for (StoredEventHeader event; read_header(received.subspan(offset), event);
       offset += event.size) {
    if (event.size % 8 != 0) return std::nullopt;
    ByteView input = received.subspan(offset, event.size).subspan(sizeof event);
    for (size_t count = 0; count < event.fragment_count; ++count) {
      const auto* fragment = reinterpret_cast<const FragmentHeader*>(input.data());
      if (input.size() < sizeof *fragment ||
          input.size() < get_fragment_size(fragment->payload_size) ||
          fragment->checksum != compute_fragment_checksum(*fragment)) {
        return std::nullopt;
      }
      input = input.subspan(get_fragment_size(fragment->payload_size));
    }
  }
  return offset;
}

std::variant<BatchView, std::string> parse_batch(ByteView input, size_t verified_size) {
  const uint8_t* verified_end = input.data() + verified_size;
  BatchView batch;
  const BatchHeader& header = batch.header;
  if (!read_header(input, batch.header) || header.magic != kBatchMagic) {
    return "the batch header is damaged or the batch is truncated";
  }
  if (header.version < 1 || header.version > kBatchVersion) {
    return fmt::format("batch version={} is not supported", header.version);
  }
  input = input.first(header.size).subspan(sizeof header);
  for (EventNumber next_event = header.first_event; !input.empty();) {
    StoredEventView& event = batch.events.emplace_back();
    if (!read_header(input, event.header) || event.header.event < next_event ||
        event.header.event - header.first_event >= header.event_count) {
      return fmt::format("event header {} of the batch at first_event={} is damaged",
                         batch.events.size() - 1, header.first_event);
    }
    const ByteView fragments = input.first(event.header.size).subspan(sizeof event.header);
    if (const auto error = parse_fragments(fragments, header, verified_end, event)) {
      return fmt::format("run={} event={}: {}", header.run, event.header.event, *error);
    }
    next_event = event.header.event + 1;
    input = input.subspan(event.header.size);
  }
  if (batch.events.size() != header.stored_count) {
    return fmt::format("the batch at first_event={} has {} events but stored_count={}",
                       header.first_event, batch.events.size(), header.stored_count);
  }
  return batch;
}

std::vector<IntactEvent> find_intact_events(ByteView input, const BatchHeader& batch) {
  std::vector<IntactEvent> events;
  while (input.size() >= sizeof(StoredEventHeader)) {
    StoredEventView event;
    std::memcpy(&event.header, input.data(), sizeof event.header);
    const bool is_intact =
        event.header.size != 0 && event.header.size % 8 == 0 &&
        event.header.event - batch.first_event < batch.event_count &&
        read_header(input, event.header) &&
        !parse_fragments(input.first(event.header.size).subspan(sizeof event.header), batch,
                         input.data(), event);
    const size_t size = is_intact ? event.header.size : 8;
    if (is_intact) events.push_back({input.first(size), std::move(event)});
    input = input.subspan(size);
  }
  return events;
}

}  // namespace talvik
