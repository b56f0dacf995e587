#pragma once

#include "ledger/records.h"

namespace talvik {

/// Returns a valid batch for a block of one event, which has one fragment of `payload_size` bytes.
inline Bytes build_batch(const BatchKey& key, uint32_t payload_size) {
  constexpr size_t kFragmentOffset = sizeof(BatchHeader) + sizeof(StoredEventHeader);
  Bytes batch(kFragmentOffset + get_fragment_size(payload_size));
  auto* fragment = reinterpret_cast<FragmentHeader*>(&batch[kFragmentOffset]);
  fragment->run = key.run;
  fragment->event = key.first_event;
  fragment->payload_size = payload_size;
  std::memset(fragment + 1, static_cast<uint8_t>(key.first_event) | 1, payload_size);
  fragment->checksum = compute_fragment_checksum(*fragment);

  StoredEventHeader event{
      .fragment_count = 1, .event = key.first_event, .size = batch.size() - sizeof(BatchHeader)};
  event.checksum = compute_header_checksum(event);
  BatchHeader header{.source_count = 1,
                     .run = key.run,
                     .batch_id = key.batch_id,
                     .size = batch.size(),
                     .first_event = key.first_event,
                     .event_count = 1,
                     .stored_count = 1};
  header.checksum = compute_header_checksum(header);
  std::memcpy(batch.data(), &header, sizeof header);
  std::memcpy(&batch[sizeof header], &event, sizeof event);
  return batch;
}

}  // namespace talvik
