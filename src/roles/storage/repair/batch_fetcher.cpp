#include "roles/storage/repair/batch_fetcher.h"

#include <algorithm>

#include "roles/storage/intake/transfer_deadline.h"

namespace talvik::storage {
namespace {

constexpr Duration kTimeoutRetryInterval = 500ms;
/// A peer answers the probes that wait for its disk with one job.
constexpr size_t kMaxRequestCount = 64;

/// At least one batch is read while another is sent. The sender holds each response in memory.
size_t get_max_payload_count(uint64_t largest_size) {
  constexpr uint64_t kRequestedBytes = 4 << 20;
  return largest_size == 0 ? 2 : std::clamp<size_t>(kRequestedBytes / largest_size, 2, 16);
}

}  // namespace

void BatchFetcher::add_batch(const BatchKey& key, const Placement& placement, bool is_probe) {
  if (placement.other_holder) return waiting_.push_back({key, placement, is_probe});
  waiting_.push_front({key, placement, /*is_probe=*/true});  // Its removal may make room.
  ++surplus_count_;
}

std::optional<uint16_t> BatchFetcher::select_peer(const Fetch& fetch, Time now) const {
  std::optional<uint16_t> selected;
  for (const uint16_t peer : context_.peers) {
    if (std::ranges::count(fetch.asked_peers, peer) > 0) continue;
    if (const auto retry = retry_times_.find(peer);
        retry != retry_times_.end() && now < retry->second)
      continue;
    if (!fetch.placement.other_holder && std::ranges::count(fetch.placement.holders, peer) == 0)
      continue;
    if (peer == fetch.placement.other_holder || (!selected && !context_.is_down(peer))) {
      selected = peer;
    }
  }
  return selected;
}

void BatchFetcher::handle_response(NodeId peer, const FetchResponse& response,
                                   std::optional<StagingArea::Arrival> arrival, Time now) {
  const BatchKey& key = response.key;
  const auto request = std::ranges::find(requested_, key, &Fetch::key);
  if (request == requested_.end() || request->asked_peers.back() != peer.index) return;
  Fetch fetch = std::move(*request);
  requested_.erase(request);
  handle_payload_start(peer, 0, now);  // The other requests have waited for this one.
  if (!fetch.placement.other_holder) {
    // The holders read their copies only once both list them, because a refusal is retried.
    const auto [first, second] = fetch.placement.holders;
    if (response.is_present && ++fetch.confirmation_count == kCopyCount &&
        !context_.domains.share_domain(first, second)) {
      fetch.asked_peers.clear();
    }
    return waiting_.push_front(std::move(fetch));
  }
  if (response.is_present) {
    ++failures_.batch_count;
    failures_.has_present_batch = true;
    return;
  }
  if (!arrival) {
    fetch.is_absent_on_other_holder |=
        response.is_final && peer.index == fetch.placement.other_holder;
    return waiting_.push_front(std::move(fetch));
  }
  largest_size_ = std::max(largest_size_, arrival->header.size);
  next_request_time_ = std::max(next_request_time_, now - kRateLimitBurst) +
                       get_transfer_time(arrival->header.size, context_.config.repair_rate);
  ++unsynced_count_;
  unsynced_bytes_ += arrival->header.size;
  arrival->acknowledge = [this, size_bytes = arrival->header.size](bool synced, Time /*now*/) {
    --unsynced_count_;
    unsynced_bytes_ -= size_bytes;
    if (!synced) ++failures_.batch_count;
  };
  staging_.add_batch(std::move(*arrival), now);
  staging_.place_batch(key, fetch.placement.sequence);
}

void BatchFetcher::handle_payload_start(NodeId peer, uint64_t size_bytes, Time now) {
  for (Fetch& fetch : requested_) {
    if (fetch.asked_peers.back() != peer.index) continue;
    fetch.deadline = std::max(fetch.deadline, now + get_transfer_timeout(size_bytes));
  }
}

void BatchFetcher::handle_disconnect(NodeId peer) {
  std::erase_if(requested_, [&](const Fetch& fetch) {
    if (fetch.asked_peers.back() != peer.index) return false;
    waiting_.push_front(fetch);
    return true;
  });
}

void BatchFetcher::record_failure(const Fetch& fetch) {
  const Placement& placement = fetch.placement;
  const bool is_lost = fetch.is_absent_on_other_holder || context_.is_down(*placement.other_holder);
  ++failures_.batch_count;
  LostEvents loss{fetch.key.run, *placement.other_holder, 1};
  if (is_raw_batch(fetch.key.first_event)) {
    loss.raw_batch_count = 1;
  } else {
    loss.event_count = std::max(placement.event_count, 1U);
    loss.first_event = fetch.key.first_event + placement.first_index;
    loss.last_event = fetch.key.first_event + placement.last_index;
  }
  add_lost_events(is_lost ? failures_.lost_events : failures_.unknown_events, loss);
}

void BatchFetcher::finish_surplus_probe(const Fetch& fetch) {
  --surplus_count_;
  if (fetch.confirmation_count == 2 * kCopyCount) {
    removable_keys_.insert(fetch.key);
  } else {
    ++failures_.kept_surplus_count;
  }
}

Time BatchFetcher::advance(Time now) {
  const auto may_fetch = [&] {
    const size_t payload_count = std::ranges::count(requested_, false, &Fetch::is_probe);
    return now >= next_request_time_ && unsynced_bytes_ <= 2 * context_.config.max_unsynced_size &&
           payload_count < get_max_payload_count(largest_size_);
  };
  while (!waiting_.empty() && requested_.size() < kMaxRequestCount &&
         (may_fetch() || is_fetching_stopped_ || waiting_.front().is_probe)) {
    Fetch fetch = std::move(waiting_.front());
    waiting_.pop_front();
    const bool is_surplus = !fetch.placement.other_holder;
    if (!is_surplus && context_.get_pruning_ledger().is_pruned(fetch.key)) continue;
    const std::optional<uint16_t> peer = select_peer(fetch, now);
    if (!peer) {
      is_surplus ? finish_surplus_probe(fetch) : record_failure(fetch);
      continue;
    }
    fetch.is_probe |=
        is_fetching_stopped_ ||
        !writer_.has_room(largest_size_, context_.follower.get_status().repair_reserve_bytes);
    context_.transport.send(
        get_storage_id(*peer),
        FetchRequest{fetch.key, fetch.is_probe, fetch.confirmation_count >= kCopyCount});
    fetch.asked_peers.push_back(*peer);
    fetch.deadline = now + get_transfer_timeout(0);
    requested_.push_back(std::move(fetch));
  }
  Time wake_time = !waiting_.empty() && now < next_request_time_ ? next_request_time_ : kNever;
  for (Fetch& fetch : requested_) {
    const uint16_t peer = fetch.asked_peers.back();
    if (close_stalled_transfer(context_.transport, get_storage_id(peer), "the fetch of a batch",
                               fetch.deadline, now)) {
      retry_times_[peer] = now + kTimeoutRetryInterval;
    }
    wake_time = std::min(wake_time, fetch.deadline);
  }
  return wake_time;
}

}  // namespace talvik::storage
