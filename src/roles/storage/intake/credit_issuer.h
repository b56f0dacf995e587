#pragma once

#include <deque>
#include <map>
#include <set>

#include "config/tables/storage_config.h"
#include "roles/storage/intake/link_window.h"
#include "roles/storage/intake/write_rate_limit.h"
#include "wire/storage_messages.h"

namespace talvik::storage {

/// Grants filters the credit to send batches. Batches then wait in the filters, where another node
/// can still take them, and not in front of this node's disk. A credit lasts until its batch is
/// acknowledged.
///
/// A filter writes to the nodes that grant first. Each node delays a grant by an eighth of the time
/// that it predicts for the batch, so those are the nodes that will sync it first. Incomplete
/// events have a small limit of their own, so that a flood of them delays no accepted event much.
/// Under `max_write_rate` they get what accepted events leave, and at least a tenth.
class CreditIssuer {
 public:
  struct WriteState {
    Duration latency{};  ///< These three are the SegmentWriter's.
    Duration sync_time{};
    uint64_t queued_bytes = 0;
    bool has_alternatives = true;  ///< A batch can get all its copies without this node.
    WriteRateLimit::State rate_limit;
  };

  CreditIssuer(const StorageConfig& config, Transport& transport);

  /// Returns false if `request` is malformed.
  [[nodiscard]] bool handle_request(uint16_t filter, const WriteCreditRequest& request, Time now);
  /// Records that a batch has arrived, with or without a credit.
  void use_credit(uint16_t filter, uint64_t batch_id, uint64_t size_bytes, Time now);
  /// Ends a request or a credit.
  void release_credit(uint16_t filter, uint64_t batch_id);
  void handle_disconnect(uint16_t filter);

  StandingCredit issue_standing_credit(const WriteState& state, Time now);
  /// Sends the credits that are due, and returns the time of the next one.
  Time grant_credits(const WriteState& state, Time now);
  bool is_link_full() const { return link_.is_full(); }

 private:
  using Kind = WriteCreditRequest::Kind;
  using Key = std::pair<uint16_t, uint64_t>;  // The filter and the batch id.
  struct Credit {
    enum State : uint8_t { kRequested, kGranted, kUsed };
    uint64_t size_bytes = 0;
    Kind kind = WriteCreditRequest::kAccepted;
    State state = kRequested;
    Time time;                    // Of the request, and then of the grant.
    uint64_t received_bytes = 0;  // By the node before the grant.
    Time expiry;                  // Of the grant.
    uint64_t sequence = 0;        // Of the request.
  };

  /// Drops the keys from the front of `grants_` whose credit is not kGranted, and returns the
  /// credit of the next one, or nullptr.
  Credit* find_first_grant();
  void promote_request(const Key& key);
  /// Returns the earliest request that may be granted now, or else lowers `wake_time`.
  std::optional<Key> find_next_request(Time& wake_time, Time now);
  Duration predict_time(uint64_t size_bytes, Time now) const;
  Duration get_grant_delay(const Credit& credit, Time now) const;
  Time get_grant_time(const Credit& credit, Time now) const;
  bool has_incomplete_request(uint16_t filter) const;
  Time send_heartbeats(Time now);
  bool is_sending(uint16_t filter, Time now) const;
  size_t count_senders(Time now) const;
  bool has_competing_request(uint16_t filter, Kind kind) const;
  bool should_expire(uint16_t filter, const Credit& credit, size_t sender_count, Time now) const;
  bool has_capacity(const Credit& credit) const;
  uint64_t get_limit_bytes() const;
  bool has_backlog() const;
  void set_state(const Key& key, Credit& credit, Credit::State state);

  Transport& transport_;
  uint64_t limit_bytes_;
  double max_write_rate_;
  WriteState write_state_;
  LinkWindow link_;
  uint64_t received_bytes_ = 0;
  Time arrival_time_ = Time::min();  // Of the last batch.
  Time arrived_grant_time_;          // The latest grant whose batch has arrived.
  uint64_t incomplete_limit_bytes_;
  Time incomplete_share_time_;  // From then on, incomplete events have had under their share.
  std::multimap<Time, uint16_t> heartbeats_;          // The next one of each filter.
  std::map<uint16_t, Duration> heartbeat_intervals_;  // Of the same filters.
  std::array<uint64_t, WriteCreditRequest::kKindCount> granted_bytes_{};
  std::map<Key, Credit> credits_;
  std::map<Key, Credit> expired_credits_;  // Their batches may still arrive, over a slow link.
  uint64_t promotion_count_ = 0;           // The sequences of promoted requests precede all others.
  uint64_t request_count_ = uint64_t{1} << 63;
  int64_t complete_grant_count_ = 0;  // Since the last grant for incomplete events.
  // The credits in state kRequested, by kind and sequence.
  std::array<std::map<uint64_t, Key>, WriteCreditRequest::kKindCount> requests_;
  std::array<std::set<Key>, WriteCreditRequest::kKindCount> request_keys_;  // Of the same credits.
  std::set<Key> awaited_keys_;  // Of the credits that are kGranted or expired.
  std::deque<Key> grants_;
};

}  // namespace talvik::storage
