#include "roles/filter/replication/batch_writer.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {

BatchWriter::BatchWriter(const Membership& members, Transport& transport, uint64_t seed)
    : random_(seed),
      replicator_(FailureDomains(members), transport, random_.draw_bits()),
      raw_writer_(replicator_, combine_seeds(seed, 1)) {
  replicator_.set_filter_count(members.filter_count);
}

void BatchWriter::add_batch(const std::shared_ptr<Attempt>& attempt, OutcomeReport report,
                            std::vector<Bytes> trailers, Time now) {
  const uint64_t batch_id = random_.draw_bits();
  Batch& batch = batches_[batch_id] = {attempt, std::move(report), now};
  BlockOutcome& outcome = batch.report.outcome;
  BlockBuilder& builder = *attempt->builder;
  const uint32_t first_index = outcome.first_event - attempt->assignment.events.first;
  outcome.batch_id = batch_id;
  batch.header = {.source_count = builder.get_source_count(),
                  .run = outcome.run,
                  .batch_id = outcome.batch_id,
                  .size = sizeof(BatchHeader),
                  .first_event = outcome.first_event,
                  .event_count = outcome.event_count,
                  .stored_count = static_cast<uint32_t>(outcome.kept.size())};
  batch.parts.push_back(view_object(batch.header));
  batch.trailers = std::move(trailers);
  batch.event_headers.reserve(outcome.kept.size());
  for (const KeptEvent& kept : outcome.kept) {
    StoredEventHeader& header = batch.event_headers.emplace_back(
        StoredEventHeader{.flags = kept.flags,
                          .event = outcome.first_event + kept.index,
                          .size = sizeof(StoredEventHeader),
                          .paths = kept.paths});
    batch.parts.push_back(view_object(header));
    for (SourceId source = 0; source < builder.get_source_count(); ++source) {
      const ByteView fragment = builder.get_fragment(source, first_index + kept.index);
      if (fragment.empty()) continue;
      batch.parts.push_back(fragment);
      header.size += fragment.size();
      ++header.fragment_count;
    }
    const Bytes& trailer = batch.trailers.at(kept.index);
    if (!trailer.empty()) batch.parts.emplace_back(trailer);
    header.size += trailer.size();
    header.checksum = compute_header_checksum(header);
    batch.header.size += header.size;
  }
  batch.header.checksum = compute_header_checksum(batch.header);
  TALVIK_ASSERT(batch.header.size <= kMaxPayloadSize, "event={} has a batch of size={}",
                outcome.first_event, batch.header.size);
  replicator_.add_batch({outcome.run, outcome.first_event, batch_id}, batch.parts,
                        get_batch_kind(outcome), now);
}

void BatchWriter::cancel_batches(AttemptId attempt) {
  std::erase_if(batches_, [&](const auto& entry) {
    if (entry.second.report.attempt != attempt) return false;
    replicator_.cancel_batch(entry.first);
    return true;
  });
}

Time BatchWriter::advance(std::vector<OutcomeReport>& stored, Time now) {
  std::vector<BatchReplicator::StoredBatch> stored_batches;
  const Time deadline = replicator_.advance(stored_batches, now);
  for (const auto& [batch_id, nodes, incarnations] : stored_batches) {
    if (const auto raw_report = raw_writer_.take_report({batch_id, nodes, incarnations})) {
      raw_reports_.push_back(*raw_report);
      continue;
    }
    const auto entry = batches_.extract(batch_id);
    OutcomeReport& report = stored.emplace_back(std::move(entry.mapped().report));
    report.outcome.storage_nodes = nodes;
    report.storage_incarnations = incarnations;
    report.storage_time = now - entry.mapped().start_time;
  }
  return deadline;
}

}  // namespace talvik
