#include "roles/filter/batch_writer.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr Duration kCheckInterval = 10ms;
constexpr Duration kRetryDelay = 100ms;
// A write is hedged to a further node after the minimum, plus this multiple of the usual time
// beyond half of the minimum, plus the time that its bytes take at a slow disk's rate.
constexpr int kTimeoutFactor = 4;
constexpr Duration kMinTimeout = 50ms;
constexpr Duration kTimeoutPerByte = 10ns;
constexpr int kMeanWindow = 8;
// A node that a batch waits for is reported as blocking once it has answered nothing for this time.
constexpr Duration kSilenceTimeout = 1s;

}  // namespace

BatchWriter::BatchWriter(const Config& config, Transport& transport, uint64_t seed)
    : transport_(transport),
      random_(seed),
      nodes_(config.cluster.storage_nodes),
      domains_(config.nodes) {}

void BatchWriter::handle_disconnect(uint16_t node) {
  nodes_[node].connected = false;
  nodes_[node].unanswered_count = 0;
  for (Batch& batch : batches_) {
    std::erase_if(batch.writes, [&](const Write& write) { return write.node == node; });
  }
}

void BatchWriter::handle_status(const ManagerStatus& status) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    nodes_[node].writable = std::ranges::binary_search(status.writable_storage, node);
  }
}

void BatchWriter::handle_result(uint16_t node, const BatchWriteResult& result, Time now) {
  nodes_[node].unanswered_count -= std::min<size_t>(nodes_[node].unanswered_count, 1);
  nodes_[node].wait_start = now;
  for (Batch& batch : batches_) {
    const auto write = std::ranges::find(batch.writes, node, &Write::node);
    if (batch.header.batch_id != result.key.batch_id || write == batch.writes.end()) continue;
    if (result.synced) mean_write_time_ += (now - write->time - mean_write_time_) / kMeanWindow;
    *write = {node, now, result.synced ? Write::kSynced : Write::kFailed, result.incarnation};
  }
}

void BatchWriter::add_batch(const std::shared_ptr<Attempt>& attempt, OutcomeReport report,
                            Time now) {
  Batch& batch = batches_.emplace_back(Batch{attempt, std::move(report), now});
  BlockOutcome& outcome = batch.report.outcome;
  BlockBuilder& builder = *attempt->builder;
  const uint32_t first_index = outcome.first_event - attempt->assignment.events.first;
  outcome.batch_id = random_.draw_bits();
  batch.header = {.source_count = builder.get_source_count(),
                  .run = outcome.run,
                  .batch_id = outcome.batch_id,
                  .size = sizeof(BatchHeader),
                  .first_event = outcome.first_event,
                  .event_count = outcome.event_count,
                  .stored_count = static_cast<uint32_t>(outcome.kept.size())};
  batch.parts.push_back(view_object(batch.header));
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
    header.checksum = compute_header_checksum(header);
    batch.header.size += header.size;
  }
  batch.header.checksum = compute_header_checksum(batch.header);
  TALVIK_ASSERT(batch.header.size <= kMaxPayloadSize, "event={} has a batch of size={}",
                outcome.first_event, batch.header.size);
}

void BatchWriter::cancel_batches(AttemptId attempt) {
  std::erase_if(batches_, [&](const Batch& batch) { return batch.report.attempt == attempt; });
}

Time BatchWriter::advance(std::vector<OutcomeReport>& stored, Time now) {
  for (auto batch = batches_.begin(); batch != batches_.end();) {
    if (!finish_batch(*batch)) {
      send_writes(*batch++, now);
      continue;
    }
    batch->report.storage_time = now - batch->start_time;
    stored.push_back(std::move(batch->report));
    batch = batches_.erase(batch);
  }
  silent_node_ = find_silent_node(now);
  return batches_.empty() ? kNever : now + kCheckInterval;
}

std::optional<uint16_t> BatchWriter::find_blocking_node() const {
  const auto is_usable = [](const StorageNode& node) { return node.connected && node.writable; };
  if (std::cmp_greater_equal(std::ranges::count_if(nodes_, is_usable), kCopyCount)) {
    return silent_node_;
  }
  return std::ranges::find_if_not(nodes_, is_usable) - nodes_.begin();
}

std::optional<uint16_t> BatchWriter::find_silent_node(Time now) const {
  for (const Batch& batch : batches_) {
    for (const Write& write : batch.writes) {
      const Time wait_start = std::max(write.time, nodes_[write.node].wait_start);
      if (write.state == Write::kSent && now - wait_start > kSilenceTimeout) return write.node;
    }
  }
  return std::nullopt;
}

bool BatchWriter::is_in_new_domain(uint16_t node, std::span<const uint16_t> other_nodes) const {
  return std::ranges::none_of(other_nodes,
                              [&](uint16_t other) { return domains_.share_domain(node, other); });
}

bool BatchWriter::finish_batch(Batch& batch) {
  const auto first = std::ranges::find(batch.writes, Write::kSynced, &Write::state);
  const auto second = std::find_if(first, batch.writes.end(), [&](const Write& write) {
    return write.state == Write::kSynced && is_in_new_domain(write.node, std::array{first->node});
  });
  if (second == batch.writes.end()) return false;
  batch.report.outcome.storage_nodes = {first->node, second->node};
  batch.report.storage_incarnations = {first->incarnation, second->incarnation};
  return true;
}

void BatchWriter::send_writes(Batch& batch, Time now) {
  std::erase_if(batch.writes, [&](const Write& write) {
    return write.state == Write::kFailed && now - write.time > kRetryDelay;
  });
  std::vector<uint16_t> open_nodes;
  std::vector<uint16_t> timely_nodes;
  const auto add_node = [this](std::vector<uint16_t>& nodes, uint16_t node) {
    if (is_in_new_domain(node, nodes)) nodes.push_back(node);
  };
  for (const Write& write : batch.writes) {
    const bool is_synced = write.state == Write::kSynced;
    if (!is_synced && (write.state != Write::kSent || !nodes_[write.node].writable)) continue;
    add_node(open_nodes, write.node);
    if (is_synced || now - write.time < get_write_timeout(batch))
      add_node(timely_nodes, write.node);
  }
  while (timely_nodes.size() < kCopyCount) {
    const std::optional<uint16_t> node =
        choose_node(batch, timely_nodes, open_nodes.size() >= kCopyCount, now);
    if (!node) return;
    add_node(open_nodes, *node);
    add_node(timely_nodes, *node);
    if (nodes_[*node].unanswered_count++ == 0) nodes_[*node].wait_start = now;
    batch.writes.push_back({*node, now});
    const BatchHeader& header = batch.header;
    transport_.send({Role::kStorage, *node},
                    BatchWrite{{header.run, header.first_event, header.batch_id}}, batch.parts);
  }
}

// Prefers the node that has kept this filter waiting least. A hedge goes only to one that has not
// kept it waiting at all, so hedges stop when all of storage is slow.
std::optional<uint16_t> BatchWriter::choose_node(const Batch& batch,
                                                 std::span<const uint16_t> timely_nodes,
                                                 bool is_hedge, Time now) {
  std::optional<uint16_t> best;
  Duration best_wait_time = is_hedge ? 1ns : Duration::max();
  const uint64_t rotation = random_.draw_below(nodes_.size());
  for (size_t step = 0; step < nodes_.size(); ++step) {
    const auto index = static_cast<uint16_t>((rotation + step) % nodes_.size());
    const StorageNode& node = nodes_[index];
    const Duration wait_time = node.unanswered_count > 0 ? now - node.wait_start + 1ns : 0ns;
    if (node.connected && node.writable && wait_time < best_wait_time &&
        is_in_new_domain(index, timely_nodes) &&
        std::ranges::count(batch.writes, index, &Write::node) == 0) {
      best = index;
      best_wait_time = wait_time;
    }
  }
  return best;
}

Duration BatchWriter::get_write_timeout(const Batch& batch) const {
  return kMinTimeout + kTimeoutFactor * std::max(mean_write_time_ - kMinTimeout / 2, 0ns) +
         kTimeoutPerByte * static_cast<int64_t>(batch.header.size);
}

}  // namespace talvik
