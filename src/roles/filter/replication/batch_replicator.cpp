#include "roles/filter/replication/batch_replicator.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kCheckInterval = 5ms;
constexpr Duration kRetryDelay = 100ms;
// Each missing copy has this many open requests for credit. A request counts as open for the longer
// of kMinRequestTimeout and half of its batch's age.
constexpr size_t kRequestsPerCopy = 2;
constexpr Duration kMinRequestTimeout = 20ms;
constexpr Duration kMinPromotionAge = 250ms;
// A write is hedged after this multiple of the usual time, plus the time that its bytes take at a
// slow disk's rate. Each further hedge waits twice as long.
constexpr double kTimeoutFactor = 3;
constexpr Duration kMinWriteTimeout = 15ms;
constexpr Duration kTimeoutPerByte = 5ns;
constexpr Duration kInitialWriteTime = 15ms;
constexpr double kWriteTimeWindow = 16;

}  // namespace

BatchReplicator::BatchReplicator(FailureDomains domains, Transport& transport, uint64_t seed)
    : domains_(std::move(domains)),
      transport_(transport),
      random_(seed),
      write_seconds_(kWriteTimeWindow, to_seconds(kInitialWriteTime)) {}

void BatchReplicator::set_domains(FailureDomains domains) {
  domains_ = std::move(domains);
  update_usable_nodes();
}

void BatchReplicator::handle_connect(uint16_t node) {
  connected_nodes_[node] = {};
  update_usable_nodes();
}

void BatchReplicator::handle_disconnect(uint16_t node) {
  connected_nodes_.erase(node);
  standing_credits_.handle_disconnect(node);
  prober_.handle_disconnect(node);
  for (auto& [batch_id, batch] : batches_) {
    std::erase_if(batch.writes, [&](const Write& write) { return write.node == node; });
  }
  update_usable_nodes();
}

void BatchReplicator::set_writable_nodes(const std::vector<uint16_t>& nodes) {
  if (nodes == writable_nodes_) return;
  writable_nodes_ = nodes;
  update_usable_nodes();
}

bool BatchReplicator::handle_message(const Frame& frame, Time now) {
  const uint16_t node = frame.peer.index;
  return dispatch_message<WriteCredit>(
             frame, [&](const auto& credit) { handle_credit(node, credit, now); }) ||
         dispatch_message<WriteQueueHeartbeat>(
             frame,
             [&](const auto& heartbeat) {
               connected_nodes_[node].next_heartbeat_time =
                   now + std::clamp(heartbeat.interval, 0ns, WriteQueueHeartbeat::kMaxInterval);
             }) ||
         dispatch_message<CreditPollResult>(frame,
                                            [&](const auto& result) {
                                              if (prober_.handle_result(node, result)) return;
                                              standing_credits_.handle_poll_result(node, result,
                                                                                   now);
                                            }) ||
         dispatch_message<BatchWriteResult>(
             frame, [&](const auto& result) { handle_result(node, result, now); });
}

void BatchReplicator::add_batch(const BatchKey& key, std::span<const ByteView> parts,
                                WriteCreditRequest::Kind kind, Time now) {
  uint64_t size_bytes = 0;
  for (const ByteView part : parts) size_bytes += part.size();
  waiting_batches_[key.batch_id] = {key, parts, size_bytes, kind};
  queues_.at(kind).waiting_ids.push_back(key.batch_id);
  activate_batches(now);
}

void BatchReplicator::activate_batches(Time now) {
  for (auto& [active_count, waiting_ids] : queues_) {
    for (; active_count < kMaxActiveCount && !waiting_ids.empty(); waiting_ids.pop_front()) {
      auto entry = waiting_batches_.extract(waiting_ids.front());
      if (!entry) continue;
      ++active_count;
      entry.mapped().start_time = now;
      if (batches_.empty()) check_time_ = now + kMinWriteTimeout;
      update_batch(batches_.insert(std::move(entry)).position->second, now);
    }
  }
}

void BatchReplicator::cancel_batch(uint64_t batch_id) {
  if (waiting_batches_.erase(batch_id) > 0) return;
  const auto entry = batches_.extract(batch_id);
  if (!entry) {
    std::erase_if(stored_, [&](const StoredBatch& stored) { return stored.batch_id == batch_id; });
    return;
  }
  --queues_.at(entry.mapped().kind).active_count;
  withdraw_requests(entry.mapped());
  for (const auto& [node, state] : connected_nodes_)
    transport_.release_payload({Role::kStorage, node}, entry.mapped().parts);
}

size_t BatchReplicator::sum_retained_bytes() const {
  size_t size = 0;
  for (const auto& [node, state] : connected_nodes_)
    size += transport_.get_retained_size({Role::kStorage, node});
  return size;
}

Time BatchReplicator::poll_credits(Time now) {
  if (now >= standing_credits_.get_poll_time())
    standing_credits_.poll_nodes(list_candidates({}), now);
  return standing_credits_.get_poll_time();
}

Time BatchReplicator::advance(std::vector<StoredBatch>& stored, Time now) {
  stored.insert(stored.end(), stored_.begin(), stored_.end());
  stored_.clear();
  activate_batches(now);
  if (batches_.empty()) {
    silent_nodes_.clear();
    has_unreachable_domains_ = false;
    return kNever;
  }
  if (now < check_time_) return check_time_;
  for (auto& [batch_id, batch] : batches_) update_batch(batch, now);
  silent_nodes_ = list_silent_nodes(now);
  has_unreachable_domains_ = !silent_nodes_.empty() && !probe_nodes(now);
  return check_time_ = now + kCheckInterval;
}

std::optional<uint16_t> BatchReplicator::find_blocking_node() const {
  return unusable_node_ || silent_nodes_.empty() ? unusable_node_ : silent_nodes_.front();
}

uint16_t BatchReplicator::count_blocking_nodes() const {
  return unusable_node_ ? writable_nodes_.size() - usable_nodes_.size() : silent_nodes_.size();
}

void BatchReplicator::handle_credit(uint16_t node, const WriteCredit& credit, Time now) {
  const auto entry = batches_.find(credit.batch_id);
  if (entry == batches_.end()) return;
  Batch& batch = entry->second;
  const auto write = std::ranges::find(batch.writes, node, &Write::node);
  if (write == batch.writes.end() || write->state != Write::kRequested) return;
  batch.writes.erase(write);
  // If other nodes store the batch first, the transport must copy what this one has not taken.
  if (transport_.is_congested({Role::kStorage, node})) {
    transport_.send({Role::kStorage, node}, WriteCreditReturn{credit.batch_id});
  } else {
    send_batch(batch, node, now);
  }
  update_batch(batch, now);
}

void BatchReplicator::handle_result(uint16_t node, const BatchWriteResult& result, Time now) {
  const uint64_t batch_id = result.key.batch_id;
  connected_nodes_[node].answer_time = now;
  standing_credits_.handle_write_result(node, result, now);
  const auto entry = batches_.find(batch_id);
  if (entry == batches_.end()) return;
  std::vector<Write>& writes = entry->second.writes;
  const auto write = std::ranges::find(writes, node, &Write::node);
  if (write == writes.end() || !write->is_waiting()) return;
  if (write->state == Write::kRequested) {
    // The result is that of a write before a reconnection. The node may have ended the new request
    // with it, and then grants no credit.
    transport_.send({Role::kStorage, node}, WriteCreditReturn{batch_id});
  } else if (result.synced) {
    write_seconds_.add_sample(to_seconds(now - write->time));
  }
  *write = {node, result.synced ? Write::kSynced : Write::kFailed, now, result.incarnation};
  const auto other = std::ranges::find_if(writes, [&](const Write& copy) {
    return copy.state == Write::kSynced && !domains_.share_domain(copy.node, node);
  });
  if (!result.synced || other == writes.end()) return update_batch(entry->second, now);
  const StoredBatch stored{batch_id, {other->node, node}, {other->incarnation, result.incarnation}};
  cancel_batch(batch_id);
  stored_.push_back(stored);
}

void BatchReplicator::update_usable_nodes() {
  check_time_ = {};
  usable_nodes_ = writable_nodes_;
  std::erase_if(usable_nodes_, [&](uint16_t node) { return !connected_nodes_.contains(node); });
  unusable_node_.reset();
  if (spans_two_domains(usable_nodes_)) return;
  // A node of the one usable domain would not help.
  const auto would_help = [&](uint16_t node) { return count_in_domain(node, usable_nodes_) == 0; };
  const auto unreachable = std::ranges::find_if(writable_nodes_, would_help);
  uint16_t node = unreachable != writable_nodes_.end() ? *unreachable : 0;
  while (!would_help(node)) ++node;
  unusable_node_ = node;
}

bool BatchReplicator::spans_two_domains(const NodeList& nodes) const {
  return !nodes.empty() && count_in_domain(nodes[0], nodes) < nodes.size();
}

bool BatchReplicator::probe_nodes(Time now) {
  NodeList reachable_nodes;
  for (const uint16_t node : usable_nodes_) {
    prober_.probe_node(node, now);
    if (!prober_.is_unreachable(node, now)) reachable_nodes.push_back(node);
  }
  return spans_two_domains(reachable_nodes);
}

void BatchReplicator::update_batch(Batch& batch, Time now) {
  NodeList copies = find_unexpired_copies(batch, now);
  const auto is_redundant = [&](uint16_t node) {
    return copies.size() >= kCopyCount || count_in_domain(node, copies) > 0;
  };
  NodeList candidates = copies.size() < kCopyCount ? list_candidates(batch.writes) : NodeList{};
  standing_credits_.rank_nodes(candidates, now);
  for (const uint16_t node : candidates) {
    if (is_redundant(node)) continue;
    // To go on to another node with standing credit would keep the filter on one pair of nodes.
    if (batch.kind != WriteCreditRequest::kAccepted ||
        !standing_credits_.has_credit(node, batch.size_bytes, now)) {
      break;
    }
    send_batch(batch, node, now);
    copies.push_back(node);
  }
  std::erase_if(batch.writes, [&](const Write& write) {
    if (write.state == Write::kFailed) return now - write.time > kRetryDelay;
    if (write.state == Write::kSent && std::ranges::count(copies, write.node) == 0) {
      standing_credits_.revoke_credit(write.node);
    }
    if (write.state != Write::kRequested || !is_redundant(write.node)) return false;
    transport_.send({Role::kStorage, write.node}, WriteCreditReturn{batch.key.batch_id});
    return true;
  });
  std::erase_if(candidates, is_redundant);
  if (!candidates.empty())
    request_credits(batch, std::move(candidates), kCopyCount - copies.size(), now);
}

// Returns one node of each domain that has synced the batch, or is expected to do so in time.
BatchReplicator::NodeList BatchReplicator::find_unexpired_copies(const Batch& batch,
                                                                 Time now) const {
  Duration timeout =
      std::max(kMinWriteTimeout, from_seconds(kTimeoutFactor * write_seconds_.get_value())) +
      kTimeoutPerByte * static_cast<int64_t>(batch.size_bytes);
  NodeList copies;
  size_t sent_count = 0;
  for (const Write& write : batch.writes) {
    if (write.state != Write::kSent && write.state != Write::kSynced) continue;
    if (++sent_count > kCopyCount) timeout = std::min<Duration>(2 * timeout, 1h);
    const bool is_within_timeout =
        write.state == Write::kSynced ||
        (now - write.time < timeout && std::ranges::binary_search(usable_nodes_, write.node));
    if (is_within_timeout && count_in_domain(write.node, copies) == 0) copies.push_back(write.node);
  }
  return copies;
}

// Returns the usable nodes that have none of `writes` and are not congested, in random order.
BatchReplicator::NodeList BatchReplicator::list_candidates(std::span<const Write> writes) {
  NodeList candidates;
  for (const uint16_t node : usable_nodes_) {
    if (std::ranges::count(writes, node, &Write::node) > 0 ||
        transport_.is_congested({Role::kStorage, node}))
      continue;
    candidates.push_back(node);
    std::swap(candidates.back(), candidates[random_.draw_below(candidates.size())]);
  }
  return candidates;
}

// Counts the domains that have acknowledged the batch, or may still do so.
size_t BatchReplicator::count_holder_domains(const Batch& batch) const {
  NodeList holders;
  for (const Write& write : batch.writes) {
    if ((write.state == Write::kSent || write.state == Write::kSynced) &&
        std::ranges::binary_search(usable_nodes_, write.node) &&
        count_in_domain(write.node, holders) == 0) {
      holders.push_back(write.node);
    }
  }
  return holders.size();
}

void BatchReplicator::withdraw_requests(Batch& batch) {
  std::erase_if(batch.writes, [&](const Write& write) {
    if (write.state != Write::kRequested) return false;
    transport_.send({Role::kStorage, write.node}, WriteCreditReturn{batch.key.batch_id});
    return true;
  });
}

void BatchReplicator::request_credits(Batch& batch, NodeList candidates, size_t copy_count,
                                      Time now) {
  const Duration timeout = std::max(kMinRequestTimeout, (now - batch.start_time) / 2);
  NodeList asked_nodes;
  for (const Write& write : batch.writes) {
    if (write.state == Write::kRequested && now - write.time < timeout &&
        std::ranges::binary_search(usable_nodes_, write.node)) {
      asked_nodes.push_back(write.node);
    }
  }
  const bool is_hedge =
      batch.kind == WriteCreditRequest::kAccepted && count_holder_domains(batch) >= kCopyCount;
  while (asked_nodes.size() < kRequestsPerCopy * copy_count && !candidates.empty()) {
    const auto node = std::ranges::min_element(candidates, {}, [&](uint16_t candidate) {
      return count_in_domain(candidate, asked_nodes);
    });
    transport_.send({Role::kStorage, *node},
                    WriteCreditRequest{batch.key.batch_id, batch.size_bytes,
                                       is_hedge ? WriteCreditRequest::kHedge : batch.kind});
    batch.writes.push_back({*node, Write::kRequested, now});
    asked_nodes.push_back(*node);
    candidates.erase(node);
  }
}

void BatchReplicator::send_batch(Batch& batch, uint16_t node, Time now) {
  standing_credits_.handle_write(node, batch.key.batch_id, batch.size_bytes);
  const bool had_all_holders = count_holder_domains(batch) >= kCopyCount;
  batch.writes.push_back({node, Write::kSent, now});
  transport_.send({Role::kStorage, node}, BatchWrite{batch.key}, batch.parts, Delivery::kBorrow);
  // Any further copy is a hedge, which needs a new request. The nodes would grant the open ones as
  // first copies, however long their backlog is.
  if (!had_all_holders && count_holder_domains(batch) >= kCopyCount) withdraw_requests(batch);
  // Long queues differ in their order, and would spend the links on first copies.
  if (had_all_holders || now < batch.start_time + kMinPromotionAge) return;
  for (const Write& write : batch.writes) {
    if (write.state != Write::kRequested || domains_.share_domain(write.node, node)) continue;
    transport_.send({Role::kStorage, write.node},
                    WriteCreditRequest{batch.key.batch_id, batch.size_bytes, batch.kind, true});
  }
}

size_t BatchReplicator::count_in_domain(uint16_t node, const NodeList& nodes) const {
  return std::ranges::count_if(nodes,
                               [&](uint16_t other) { return domains_.share_domain(node, other); });
}

BatchReplicator::NodeList BatchReplicator::list_silent_nodes(Time now) const {
  NodeList nodes;
  for (const auto& [batch_id, batch] : batches_) {
    for (const Write& write : batch.writes) {
      const auto& node = connected_nodes_.at(write.node);
      Time wait_start = std::max(write.time, node.answer_time);
      if (batch.kind == WriteCreditRequest::kIncomplete && write.state == Write::kRequested)
        wait_start = std::max(wait_start, node.next_heartbeat_time);
      if (write.is_waiting() && now - wait_start > kStorageSilenceTimeout &&
          std::ranges::count(nodes, write.node) == 0)
        nodes.push_back(write.node);
    }
  }
  return nodes;
}

}  // namespace talvik
