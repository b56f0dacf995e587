#include "format/raw_fragments.h"

namespace talvik {

void write_raw_batch_headers(const BatchKey& key, MutableByteView batch) {
  auto* header = new (batch.data()) BatchHeader{.source_count = 1,
                                                .run = key.run,
                                                .batch_id = key.batch_id,
                                                .size = batch.size(),
                                                .first_event = key.first_event,
                                                .event_count = 1,
                                                .stored_count = 1};
  auto* event = new (header + 1) StoredEventHeader{
      .fragment_count = 1, .event = key.first_event, .size = batch.size() - sizeof *header};
  auto* fragment = new (event + 1) FragmentHeader{.event = key.first_event, .run = key.run};
  fragment->payload_size = batch.size() - kRawBatchHeaderSize;
  header->checksum = compute_header_checksum(*header);
  event->checksum = compute_header_checksum(*event);
  fragment->checksum = compute_fragment_checksum(*fragment);
}

std::vector<const FragmentHeader*> split_raw_fragments(ByteView input) {
  std::vector<const FragmentHeader*> fragments;
  while (!input.empty()) {
    const auto* header = reinterpret_cast<const FragmentHeader*>(input.data());
    if (input.size() < sizeof *header || input.size() < get_fragment_size(header->payload_size))
      return {};
    fragments.push_back(header);
    input = input.subspan(get_fragment_size(header->payload_size));
  }
  return fragments;
}

}  // namespace talvik
