#pragma once

#include <functional>

#include "base/moving_average.h"
#include "wire/pool_messages.h"

namespace talvik {

/// The filters of this filter's pool that it is connected to, itself included: their slots, and
/// whether they answer.
class PoolPeers {
 public:
  struct Peer {
    uint16_t filter = 0;
    uint16_t slot_count = 0;      ///< Of its latest offer.
    uint16_t used_count = 0;      ///< The events of this filter that it holds.
    uint64_t grant_sequence = 0;  ///< Of its latest SlotGrant.
    int missed_check_count = 0;
    bool may_lend = true;

    /// Its answer to a probe is overdue. It gets no further events, and is not the dispatcher.
    bool is_late() const { return missed_check_count > kProbeCheckCount; }
    uint16_t count_usable_slots() const { return is_late() ? 0 : slot_count; }
  };

  /// Without a message, an awaited peer gets a probe after 2/3 of `timeout`, is late after
  /// `timeout`, and is silent after twice that. Slow hand-overs extend `timeout`, since a probe
  /// shares their queues.
  PoolPeers(uint16_t self, Duration timeout, Transport& transport);

  void add_peer(uint16_t filter);
  void remove_peer(uint16_t filter);
  /// Call it for each message of `filter`.
  void handle_contact(uint16_t filter);
  void set_slot_count(uint16_t filter, uint16_t slot_count);
  void set_may_lend(uint16_t filter, bool may_lend);
  /// A task and its result were on their way for `transit_time`, and its selection took
  /// `selection_time`.
  void add_hand_over(Duration transit_time, Duration selection_time);
  /// See SlotDemand.
  uint8_t get_transit_percent() const;
  /// Probes the peers for which `is_awaited` is true, and all others once one of those is late.
  /// Returns the peers that have become silent.
  std::vector<uint16_t> check_peers(const std::function<bool(const Peer&)>& is_awaited, Time now);
  Time get_check_time() const { return check_time_; }

  uint16_t get_self() const { return self_; }
  Peer* find_peer(uint16_t filter);
  /// In the order of get_spread_position.
  std::span<const Peer> get_peers() const { return peers_; }
  /// The first one that may lend and is not late, or else this filter.
  const Peer& get_dispatcher() const;
  /// Increases whenever a peer's usable slots, or the dispatcher, may have changed.
  uint64_t get_version() const { return version_; }
  uint32_t get_usable_slot_count() const { return usable_slot_count_; }
  /// See FilterStatus for these two.
  std::optional<uint16_t> get_pool() const;
  std::optional<uint32_t> get_reachable_slot_count() const;

 private:
  // Counting checks instead of time keeps a pause of this filter from making the others silent.
  static constexpr int kChecksPerTimeout = 3;
  static constexpr int kProbeCheckCount = kChecksPerTimeout - 1;
  static constexpr int kSilentCheckCount = 2 * kChecksPerTimeout;

  static constexpr double kHandOverWindow = 128;

  void send_probe(Peer& peer);
  void handle_change();

  uint16_t self_;
  Duration min_timeout_;
  MovingAverage transit_seconds_{kHandOverWindow};
  MovingAverage selection_seconds_{kHandOverWindow};
  Transport& transport_;
  std::vector<Peer> peers_;
  Time check_time_;
  uint64_t version_ = 0;
  uint32_t own_slot_count_ = 0;
  uint32_t offered_slot_count_ = 0;
  uint32_t usable_slot_count_ = 0;
};

}  // namespace talvik
