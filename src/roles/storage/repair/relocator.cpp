#include "roles/storage/repair/relocator.h"

#include "roles/storage/intake/transfer_deadline.h"

namespace talvik::storage {
namespace {

/// Bounds the copying that one abort can waste.
constexpr uint64_t kMaxGroupBytes = 256 << 20;
constexpr uint64_t kMaxSentBytes = 16 << 20;
/// A group is abandoned after this many requests, so that it cannot block other repairs.
constexpr uint32_t kMaxRequestCount = 10;

}  // namespace

std::optional<uint16_t> Relocator::select_new_node() {
  std::vector<uint16_t> candidates;
  for (const uint16_t node : context_.follower.get_status().writable_storage) {
    if (context_.peers.contains(node) && !context_.is_down(node) &&
        !context_.domains.share_domain(context_.index, node)) {
      candidates.push_back(node);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[(context_.index + group_count_) % candidates.size()];
}

void Relocator::start_group(uint16_t old_node, const std::vector<BatchKey>& keys) {
  const std::optional<uint16_t> new_node = select_new_node();
  // A node that runs although it is down hands over only the copies that no other node can.
  if (!new_node || (context_.is_down(context_.index) && !context_.is_down(old_node))) return;
  ++group_count_;
  const auto end = keys.begin() + static_cast<ptrdiff_t>(std::min(keys.size(), kMaxGroupBatches));
  group_ = Group{.term = context_.get_own_term(),
                 .request = {.relocation = {context_.index, old_node, *new_node}},
                 .waiting = {keys.begin(), end}};
}

void Relocator::copy_next_batch() {
  const BatchKey key = group_->waiting.front();
  group_->waiting.pop_front();
  reading_ = true;
  reader_.read(key,
               [this, key, group_number = group_count_](std::optional<ByteView> result, Time now) {
                 reading_ = false;
                 const ByteView batch = result.value_or(ByteView{});
                 if (!group_ || group_number != group_count_ || batch.empty()) return;
                 context_.transport.send(get_storage_id(group_->request.relocation.new_node),
                                         CopyRequest{key, group_->term}, {&batch, 1});
                 group_->sent_sizes[key] = batch.size();
                 group_->sent_bytes += batch.size();
                 group_->total_bytes += batch.size();
                 group_->copy_deadline = now + get_transfer_timeout(group_->sent_bytes);
                 if (group_->total_bytes >= kMaxGroupBytes) group_->waiting.clear();
                 next_copy_time_ = std::max(next_copy_time_, now - kRateLimitBurst) +
                                   get_transfer_time(batch.size(), context_.config.repair_rate);
               });
}

void Relocator::stop_copying() {
  group_->waiting.clear();
  group_->sent_sizes.clear();
  group_->sent_bytes = 0;
  ++group_count_;  // Drops the running read.
}

void Relocator::handle_response(NodeId peer, const CopyResponse& response, Time now) {
  if (!group_ || peer.index != group_->request.relocation.new_node ||
      response.term != group_->term || !group_->sent_sizes.contains(response.key)) {
    return;
  }
  group_->sent_bytes -= group_->sent_sizes.extract(response.key).mapped();
  group_->copy_deadline = now + get_transfer_timeout(group_->sent_bytes);
  if (!response.synced) return group_->waiting.clear();
  // All responses of a group come over one connection, and so from one incarnation.
  group_->request.new_incarnation = response.incarnation;
  group_->request.relocation.batches.push_back(response.key);
}

void Relocator::handle_disconnect(NodeId peer) {
  if (group_ && peer.index == group_->request.relocation.new_node) stop_copying();
}

Time Relocator::send_request(Time now) {
  Group& group = *group_;
  if (now < group.request_time) return group.request_time;
  if (group.request.relocation.batches.empty() || group.request_count++ == kMaxRequestCount) {
    group_.reset();
    return kNever;
  }
  group.request.basis_sequence = context_.get_pruning_ledger().position.sequence;
  context_.follower.send(group.request);
  return group.request_time = now + kRetryInterval;
}

Time Relocator::advance(Time now) {
  if (group_ && group_->term != context_.get_own_term()) {
    group_.reset();
  }
  if (!group_) return kNever;
  if (!group_->sent_sizes.empty() &&
      close_stalled_transfer(context_.transport,
                             get_storage_id(group_->request.relocation.new_node),
                             "the relocation of a batch", group_->copy_deadline, now)) {
    stop_copying();
  }
  const Time wake_time = group_->sent_sizes.empty() ? kNever : group_->copy_deadline;
  if (reading_) return wake_time;
  if (group_->waiting.empty()) return group_->sent_sizes.empty() ? send_request(now) : wake_time;
  if (group_->sent_bytes >= kMaxSentBytes) return wake_time;
  if (now < next_copy_time_) return std::min(wake_time, next_copy_time_);
  copy_next_batch();
  return wake_time;
}

}  // namespace talvik::storage
