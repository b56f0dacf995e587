#include "roles/storage/batch_fetcher.h"

#include <algorithm>

#include "roles/storage/peer_messages.h"

namespace talvik::storage {
namespace {

/// One batch is read while another is sent. More would multiply the sender's memory.
constexpr size_t kMaxRequestCount = 2;

}  // namespace

void BatchFetcher::add_batch(const BatchKey& key, const Placement& placement) {
  waiting_.push_back({key, placement});
}

std::optional<uint16_t> BatchFetcher::select_peer(const Fetch& fetch) const {
  std::optional<uint16_t> selected;
  for (const uint16_t peer : context_.peers) {
    if (std::ranges::count(fetch.asked_peers, peer) > 0) continue;
    if (peer == fetch.placement.other_holder || (!selected && !context_.is_down(peer))) {
      selected = peer;
    }
  }
  return selected;
}

void BatchFetcher::handle_response(NodeId peer, const BatchKey& key,
                                   std::optional<StagingArea::Arrival> arrival, Time now) {
  const auto request = std::ranges::find(requested_, key, &Fetch::key);
  if (request == requested_.end() || request->asked_peers.back() != peer.index) return;
  Fetch fetch = std::move(*request);
  requested_.erase(request);
  if (!arrival) return waiting_.push_front(std::move(fetch));
  next_request_time_ = std::max(next_request_time_, now) +
                       get_transfer_time(arrival->header.size, context_.config.repair_rate);
  arrival->acknowledge = [](bool /*synced*/) {};  // StagingArea reports a lost placed batch.
  staging_.add_batch(std::move(*arrival), now);
  if (!staging_.place_batch(key, fetch.placement.sequence)) ++failure_count_;
}

void BatchFetcher::handle_payload_start(NodeId peer, uint64_t size_bytes, Time now) {
  for (Fetch& fetch : requested_) {
    if (fetch.asked_peers.back() != peer.index) continue;
    fetch.deadline = now + get_transfer_timeout(size_bytes);
  }
}

void BatchFetcher::handle_disconnect(NodeId peer) {
  std::erase_if(requested_, [&](const Fetch& fetch) {
    if (fetch.asked_peers.back() != peer.index) return false;
    waiting_.push_front(fetch);
    return true;
  });
}

Time BatchFetcher::advance(Time now) {
  while (!waiting_.empty() && requested_.size() < kMaxRequestCount && now >= next_request_time_) {
    Fetch fetch = std::move(waiting_.front());
    waiting_.pop_front();
    const std::optional<uint16_t> peer = select_peer(fetch);
    if (!peer || !writer_.is_writable()) {
      ++failure_count_;
      continue;
    }
    context_.transport.send(get_storage_id(*peer), FetchRequest{fetch.key});
    fetch.asked_peers.push_back(*peer);
    fetch.deadline = now + get_transfer_timeout(0);
    requested_.push_back(std::move(fetch));
  }
  Time wake_time = !waiting_.empty() && now < next_request_time_ ? next_request_time_ : kNever;
  for (Fetch& fetch : requested_) {
    if (now >= fetch.deadline) {
      fetch.deadline = kNever;
      context_.transport.disconnect(get_storage_id(fetch.asked_peers.back()));
    }
    wake_time = std::min(wake_time, fetch.deadline);
  }
  return wake_time;
}

}  // namespace talvik::storage
