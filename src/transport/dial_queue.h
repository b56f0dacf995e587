#pragma once

#include <optional>

#include "base/random.h"
#include "base/types.h"

namespace talvik {

/// Decides when a node dials each of its peers of one role, so that all the nodes of its own role
/// together never overload a listener's machine (journal/connecting.md). It has no I/O.
///
/// A window limits the dials in flight. The first dial to a peer, and the first after a lasting
/// connection, are free. Every other one is a retry, which backs off and draws on a budget. Time
/// refills the budget, and a successful retry frees those of two further peers.
class DialQueue {
 public:
  explicit DialQueue(uint64_t seed) : random_(seed) { set_dialer_count(1); }

  /// `dialer_count` nodes, this one included, dial the same peers.
  void set_dialer_count(size_t dialer_count);
  /// Peers are first dialed in a random order.
  void add_peer(uint16_t index, Time now);
  /// Returns a peer to dial now. Its previous dial may still be unanswered.
  std::optional<uint16_t> take_due_peer(Time now);
  /// Before this time, `take_due_peer` returns nothing unless another method is called.
  Time get_deadline() const { return deadline_; }

  /// The peer's machine has accepted the dial, and the handshake begins.
  void handle_answer(uint16_t index, Time now);
  void handle_connect(uint16_t index);
  /// The dial, handshake or connection has ended. The next dial waits for at least `min_delay`.
  void handle_failure(uint16_t index, Duration min_delay, Time now);
  /// The dial sent no packet, so the next one, after `delay`, is free.
  void postpone_dial(uint16_t index, Duration delay, Time now);

 private:
  enum class State : uint8_t { kUnused, kWaiting, kUnanswered, kAnswered, kConnected };
  struct Peer {
    State state = State::kUnused;
    bool is_free = true;          // The next dial does not draw on the budget.
    bool is_unreachable = false;  // The previous dial found no listener.
    uint32_t rank = 0;            // Random; orders the free dials.
    Time outage_start;
    Time dial_time;
    Time due_time;  // Of the next dial. Until then, a dial in flight occupies the window.
  };

  Duration add_jitter(Duration delay);
  Duration draw_backoff(const Peer& peer, Time now);
  double get_priority(const Peer& peer, Time now) const;

  Random random_;
  std::vector<Peer> peers_;
  size_t window_size_ = 0;
  Duration retry_interval_{};  // The budget gains one retry in this time.
  Time budget_time_;           // The budget is empty until then.
  Time deadline_ = kNever;
};

}  // namespace talvik
