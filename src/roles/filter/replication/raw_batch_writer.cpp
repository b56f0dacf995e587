#include "roles/filter/replication/raw_batch_writer.h"

#include "format/raw_fragments.h"

namespace talvik {

PayloadTarget RawBatchWriter::get_payload_target(const Frame& frame) {
  if (frame.datagram || frame.payload_size > kMaxPayloadSize - kRawBatchHeaderSize) return {};
  Bytes& bytes = arrivals_[frame.peer.index];
  bytes.resize(kRawBatchHeaderSize + frame.payload_size);
  return {PayloadTarget::kReceive, &bytes[kRawBatchHeaderSize]};
}

bool RawBatchWriter::handle_write(const Frame& frame, Time now) {
  const std::optional<RawWrite> write = decode<RawWrite>(frame.body);
  auto arrival = arrivals_.extract(frame.peer.index);
  // A connection serves the following sources of its process too.
  if (!write || !arrival || write->contents.source < frame.peer.index) return false;
  if (!is_valid_raw_event(write->first_event)) return false;
  const SourceId source = write->contents.source;
  const ByteView fragments = ByteView(arrival.mapped()).subspan(kRawBatchHeaderSize);
  if (compute_crc64(fragments) != write->contents.hash) return true;  // The readout repeats it.
  if (const auto previous = batches_.find(source); previous != batches_.end()) {
    if (previous->second.record.contents == write->contents) return true;
    replicator_.cancel_batch(previous->second.record.batch_id);
  }
  const BatchKey key{write->contents.run, write->first_event, random_.draw_bits()};
  Batch& batch = batches_[source];
  batch = {{write->contents, key.first_event, key.batch_id}, std::move(arrival.mapped())};
  write_raw_batch_headers(key, batch.bytes);
  batch.view = batch.bytes;
  replicator_.add_batch(key, {&batch.view, 1}, WriteCreditRequest::kIncomplete, now);
  return true;
}

void RawBatchWriter::cancel_batches() {
  for (const auto& [source, batch] : batches_) replicator_.cancel_batch(batch.record.batch_id);
  batches_.clear();
}

std::optional<RawReport> RawBatchWriter::take_report(const BatchReplicator::StoredBatch& stored) {
  const auto entry = std::ranges::find(batches_, stored.batch_id, [](const auto& candidate) {
    return candidate.second.record.batch_id;
  });
  if (entry == batches_.end()) return std::nullopt;
  RawReport report{batches_.extract(entry).mapped().record, stored.incarnations};
  report.batch.storage_nodes = stored.nodes;
  return report;
}

}  // namespace talvik
