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
                            std::vector<EventContents> contents, Time now) {
  const uint64_t batch_id = random_.draw_bits();
  Batch& batch = batches_[batch_id] = {attempt, std::move(report), now};
  attempt_batch_ids_.emplace(batch.report.attempt, batch_id);
  BlockOutcome& outcome = batch.report.outcome;
  outcome.batch_id = batch_id;
  batch.header = {.source_count = attempt->builder->get_source_count(),
                  .run = outcome.run,
                  .batch_id = outcome.batch_id,
                  .size = sizeof(BatchHeader),
                  .first_event = outcome.first_event,
                  .event_count = outcome.event_count,
                  .stored_count = static_cast<uint32_t>(outcome.kept.size())};
  batch.parts.push_back(view_object(batch.header));
  batch.contents = std::move(contents);
  batch.event_headers.reserve(outcome.kept.size());
  for (KeptEvent& kept : outcome.kept) {
    const auto& [fragments, trailer] = batch.contents.at(batch.event_headers.size());
    StoredEventHeader& header = batch.event_headers.emplace_back(
        StoredEventHeader{.flags = kept.flags,
                          .event = outcome.first_event + kept.index,
                          .size = sizeof(StoredEventHeader),
                          .paths = kept.paths});
    batch.parts.push_back(view_object(header));
    for (const ByteView fragment : fragments) {
      batch.parts.push_back(fragment);
      header.size += fragment.size();
      ++header.fragment_count;
    }
    if (!trailer.empty()) batch.parts.emplace_back(trailer);
    header.size += trailer.size();
    if (kept.is_reduced()) kept.record_size = header.size;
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
  for (auto entry = attempt_batch_ids_.lower_bound({attempt, 0});
       entry != attempt_batch_ids_.end() && entry->first == attempt;
       entry = attempt_batch_ids_.erase(entry)) {
    replicator_.cancel_batch(entry->second);
    batches_.erase(entry->second);
  }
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
    attempt_batch_ids_.erase({report.attempt, batch_id});
    report.outcome.storage_nodes = nodes;
    report.storage_incarnations = incarnations;
    report.storage_time = now - entry.mapped().start_time;
  }
  return deadline;
}

}  // namespace talvik
