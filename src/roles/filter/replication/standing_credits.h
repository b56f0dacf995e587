#pragma once

#include <map>

#include "wire/storage_messages.h"

namespace talvik {

/// What a filter may send to each storage node without asking for credit.
///
/// Each acknowledgement renews the credit of its node. On a long path, where a request would delay
/// a batch by a round trip, the filter also polls the nodes while it builds and selects. It then
/// knows in advance which of them will sync a batch first.
class StandingCredits {
 public:
  using NodeList = std::vector<uint16_t>;

  explicit StandingCredits(Transport& transport) : transport_(transport) {}

  /// Filters do not poll if they are too many for the storage nodes.
  void set_filter_count(uint16_t count) { filter_count_ = count; }
  void handle_disconnect(uint16_t node) { nodes_.erase(node); }
  void handle_poll_result(uint16_t node, const CreditPollResult& result, Time now);
  void handle_write(uint16_t node, uint64_t batch_id, uint64_t size_bytes);
  void handle_write_result(uint16_t node, const BatchWriteResult& result, Time now);
  /// Ends the credit of a node that is late with an acknowledgement.
  void revoke_credit(uint16_t node) { nodes_[node].credit.size_bytes = 0; }

  bool has_credit(uint16_t node, uint64_t size_bytes, Time now);
  /// On a long path, moves the nodes that will sync a batch first to the front of `nodes`. Equally
  /// fast nodes keep their order.
  void rank_nodes(NodeList& nodes, Time now);

  /// Returns kNever once the path is known to be short.
  Time get_poll_time() const;
  /// Polls the fastest few of `nodes`, which must be in random order, and as many others.
  void poll_nodes(const NodeList& nodes, Time now);

 private:
  struct StorageNode {
    StandingCredit credit;
    Time expiry;
    Duration round_trip{};                              // Of the last poll.
    std::map<uint64_t, uint64_t> unacknowledged_sizes;  // By batch id.
    uint64_t unacknowledged_bytes = 0;
  };

  bool has_long_path() const;

  Transport& transport_;
  std::map<uint16_t, StorageNode> nodes_;
  // The shortest of all polls, so that the queues of an overload cause no further ones.
  std::optional<Duration> min_round_trip_;
  Time poll_time_;
  uint16_t filter_count_ = 1;
};

}  // namespace talvik
