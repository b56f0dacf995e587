#include "transport/dial_queue.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

// These two limits are for all the nodes of one role together. At worst they all dial one machine,
// which must carry that beside its other work: a dial takes 2 to 9 packets.
constexpr size_t kTotalWindowSize = 1024;
constexpr Duration kTotalRetryInterval = 200us;

constexpr size_t kMaxWindowSize = 32;
constexpr Duration kMinRetryInterval = 2ms;
constexpr int kMaxBudgetCount = 8;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoffGrowth = 125ms;
// TCP repeats a lost SYN only after 1 s, so a further dial finds the end of a partition sooner.
constexpr Duration kMinAnswerTimeout = 50ms;
// A paused listener's kernel still answers. Its handshake leaves the window after this time.
constexpr Duration kMaxWindowTime = 1s;
// A shorter connection counts as a failed retry.
constexpr Duration kMinConnectionLifetime = 1s;
// Peers with longer outages get equal shares of the budget.
constexpr Duration kMaxWeightedOutage = 20s;

}  // namespace

void DialQueue::set_dialer_count(size_t dialer_count) {
  window_size_ = std::min((kTotalWindowSize + dialer_count - 1) / dialer_count, kMaxWindowSize);
  retry_interval_ = std::max<Duration>(kTotalRetryInterval * dialer_count, kMinRetryInterval);
}

void DialQueue::add_peer(uint16_t index, Time now) {
  if (index >= peers_.size()) peers_.resize(index + 1);
  peers_[index] = {.state = State::kWaiting,
                   .rank = static_cast<uint32_t>(random_.draw_bits()),
                   .outage_start = now};
  deadline_ = {};
}

std::optional<uint16_t> DialQueue::take_due_peer(Time now) {
  if (now < deadline_) return std::nullopt;
  Peer* next = nullptr;
  std::pair<bool, double> next_priority;
  size_t in_flight_count = 0;
  Time window_time = deadline_ = kNever;
  for (Peer& peer : peers_) {
    if (peer.state == State::kUnused || peer.state == State::kConnected) continue;
    if (peer.state != State::kWaiting && now < peer.due_time) {
      ++in_flight_count;
      window_time = std::min(window_time, peer.due_time);
    }
    if (peer.state == State::kAnswered) continue;
    const Time dial_time = peer.is_free ? peer.due_time : std::max(peer.due_time, budget_time_);
    if (now < dial_time) {
      deadline_ = std::min(deadline_, dial_time);
    } else if (const std::pair priority(peer.is_free, get_priority(peer, now));
               next == nullptr || priority > next_priority) {
      next = &peer;
      next_priority = priority;
    }
  }
  if (in_flight_count >= window_size_) deadline_ = window_time;
  if (in_flight_count >= window_size_ || next == nullptr) return std::nullopt;

  if (!std::exchange(next->is_free, false)) {
    // The jitter keeps the nodes that lost a peer together from retrying together.
    budget_time_ = std::max(budget_time_, now - kMaxBudgetCount * retry_interval_) +
                   add_jitter(retry_interval_ * 4 / 3);
  }
  if (next->state == State::kUnanswered) next->is_unreachable = true;
  next->state = State::kUnanswered;
  next->dial_time = deadline_ = now;
  next->due_time = now + std::max(draw_backoff(*next, now), kMinAnswerTimeout);
  return next - peers_.data();
}

void DialQueue::handle_answer(uint16_t index, Time now) {
  peers_[index].state = State::kAnswered;
  peers_[index].due_time = now + kMaxWindowTime;
}

void DialQueue::handle_connect(uint16_t index) {
  peers_[index].state = State::kConnected;
  deadline_ = {};
  if (!std::exchange(peers_[index].is_unreachable, false)) return;
  // Peers with adjacent indices tend to return together, as after the restart of a rack.
  const auto free_nearest_retry = [](auto first, auto last) {
    const auto peer =
        std::find_if(first, last, [](const Peer& candidate) { return candidate.is_unreachable; });
    if (peer == last || peer->state == State::kAnswered) return;
    peer->is_free = true;
    if (peer->state == State::kWaiting) peer->due_time = {};
  };
  free_nearest_retry(peers_.begin() + index, peers_.end());
  free_nearest_retry(peers_.rend() - index, peers_.rend());
}

void DialQueue::handle_failure(uint16_t index, Duration min_delay, Time now) {
  Peer& peer = peers_[index];
  peer.is_free = peer.state == State::kConnected && now - peer.dial_time >= kMinConnectionLifetime;
  if (peer.is_free) peer.outage_start = now;
  peer.is_unreachable = peer.state == State::kUnanswered;
  peer.state = State::kWaiting;
  peer.due_time = now + min_delay + draw_backoff(peer, now);
  deadline_ = {};
}

void DialQueue::postpone_dial(uint16_t index, Duration delay, Time now) {
  Peer& peer = peers_[index];
  peer.state = State::kWaiting;
  peer.is_free = true;
  peer.due_time = now + delay;
  deadline_ = {};
}

// Returns between half of `delay` and all of it.
Duration DialQueue::add_jitter(Duration delay) {
  return delay - Duration(random_.draw_below(delay.count() / 2));
}

Duration DialQueue::draw_backoff(const Peer& peer, Time now) {
  return add_jitter(std::max(retry_interval_, kMinBackoff) +
                    std::clamp((now - peer.outage_start) / 8, 0ns, kMaxBackoffGrowth));
}

// Retries share the budget in inverse proportion to the lengths of their outages, so peers that
// stay down hardly delay one that restarts.
double DialQueue::get_priority(const Peer& peer, Time now) const {
  if (peer.is_free) return peer.rank;
  const Duration outage = std::clamp(peer.dial_time - peer.outage_start, 0ns, kMaxWeightedOutage);
  return to_seconds(now - peer.dial_time) / to_seconds(outage + retry_interval_);
}

}  // namespace talvik
