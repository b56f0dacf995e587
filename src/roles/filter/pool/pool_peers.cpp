#include "roles/filter/pool/pool_peers.h"

#include <utility>

#include "base/log.h"
#include "config/preferred_filters.h"

namespace talvik {
namespace {

constexpr double kTransitsPerTimeout = 3;

auto find_position(std::vector<PoolPeers::Peer>& peers, uint16_t filter) {
  return std::ranges::lower_bound(peers, get_spread_position(filter), {}, [](const auto& peer) {
    return get_spread_position(peer.filter);
  });
}

}  // namespace

PoolPeers::PoolPeers(uint16_t self, Duration timeout, Transport& transport)
    : self_(self), min_timeout_(timeout), transport_(transport), peers_{{self}} {}

void PoolPeers::add_peer(uint16_t filter) {
  peers_.insert(find_position(peers_, filter), {filter});
  handle_change();
}

void PoolPeers::remove_peer(uint16_t filter) {
  std::erase_if(peers_, [&](const Peer& peer) { return peer.filter == filter; });
  handle_change();
}

PoolPeers::Peer* PoolPeers::find_peer(uint16_t filter) {
  const auto peer = find_position(peers_, filter);
  return peer != peers_.end() && peer->filter == filter ? &*peer : nullptr;
}

void PoolPeers::handle_contact(uint16_t filter) {
  if (std::exchange(find_peer(filter)->missed_check_count, 0) > kProbeCheckCount) handle_change();
}

void PoolPeers::set_slot_count(uint16_t filter, uint16_t slot_count) {
  if (filter == self_ && slot_count == own_slot_count_) return;
  if (std::exchange(find_peer(filter)->slot_count, slot_count) != slot_count) handle_change();
}

void PoolPeers::set_may_lend(uint16_t filter, bool may_lend) {
  if (std::exchange(find_peer(filter)->may_lend, may_lend) != may_lend) handle_change();
}

// The limit keeps a pause of one filter from extending the timeout of the others for long.
void PoolPeers::add_hand_over(Duration transit_time, Duration selection_time) {
  transit_seconds_.add_sample(to_seconds(std::clamp(transit_time, 0ns, 2 * min_timeout_)));
  selection_seconds_.add_sample(to_seconds(selection_time));
}

uint8_t PoolPeers::get_transit_percent() const {
  const double share =
      transit_seconds_.get_value() / std::max(selection_seconds_.get_value(), 1e-6);
  return static_cast<uint8_t>(100 * std::min(share, 1.0));
}

std::vector<uint16_t> PoolPeers::check_peers(const std::function<bool(const Peer&)>& is_awaited,
                                             Time now) {
  const Duration interval =
      std::max(min_timeout_, from_seconds(kTransitsPerTimeout * transit_seconds_.get_value())) /
      kChecksPerTimeout;
  check_time_ = now + interval;
  std::vector<uint16_t> silent_filters;
  bool has_new_late_peer = false;
  for (Peer& peer : peers_) {
    int& count = peer.missed_check_count;
    if (count == kSilentCheckCount || peer.filter == self_) continue;
    if (count < kProbeCheckCount) {
      count = is_awaited(peer) ? count + 1 : 0;
      if (count == kProbeCheckCount) send_probe(peer);
      continue;
    }
    // The probe may be behind a large event on a slow link.
    const NodeId node{Role::kFilter, peer.filter};
    if (transport_.get_payload_progress_time(node, now) > now - interval) continue;
    has_new_late_peer |= ++count == kProbeCheckCount + 1;
    if (count < kSilentCheckCount) continue;
    spdlog::info("filter={} is silent with event_count={}", peer.filter, peer.used_count);
    silent_filters.push_back(peer.filter);
  }
  if (!has_new_late_peer) return silent_filters;
  // Filters fail together. Each would otherwise cost a timeout of its own.
  for (Peer& peer : peers_) {
    if (peer.missed_check_count == 0 && peer.filter != self_) send_probe(peer);
  }
  handle_change();
  return silent_filters;
}

void PoolPeers::send_probe(Peer& peer) {
  peer.missed_check_count = kProbeCheckCount;
  transport_.send({Role::kFilter, peer.filter}, PoolProbe{});
}

const PoolPeers::Peer& PoolPeers::get_dispatcher() const {
  const auto peer = std::ranges::find_if(
      peers_, [](const Peer& other) { return other.may_lend && !other.is_late(); });
  return peer != peers_.end() ? *peer : *std::ranges::find(peers_, self_, &Peer::filter);
}

std::optional<uint16_t> PoolPeers::get_pool() const {
  if (peers_.size() == 1 || 2 * usable_slot_count_ < offered_slot_count_) return std::nullopt;
  return peers_.front().filter;
}

std::optional<uint32_t> PoolPeers::get_reachable_slot_count() const {
  if (usable_slot_count_ == offered_slot_count_) return std::nullopt;
  return usable_slot_count_;
}

void PoolPeers::handle_change() {
  ++version_;
  own_slot_count_ = find_peer(self_)->slot_count;
  offered_slot_count_ = usable_slot_count_ = 0;
  for (const Peer& peer : peers_) {
    offered_slot_count_ += peer.slot_count;
    usable_slot_count_ += peer.count_usable_slots();
  }
}

}  // namespace talvik
