#pragma once

#include <deque>
#include <map>

#include "config/storage_config.h"
#include "wire/storage_messages.h"

namespace talvik::storage {

/// Grants filters the credit to send batches. Batches then wait in the filters, where another node
/// can still take them, and not in front of this node's disk. A credit lasts until its batch is
/// acknowledged.
///
/// A filter writes to the nodes that grant first, so a slow node delays its grants. Incomplete
/// events have a small limit of their own, so that a flood of them delays no accepted event much.
class CreditIssuer {
 public:
  CreditIssuer(const StorageConfig& config, Transport& transport);

  /// Returns false if `request` is malformed.
  [[nodiscard]] bool handle_request(uint16_t filter, const WriteCreditRequest& request, Time now);
  /// Records that a batch has arrived, with or without a credit.
  void use_credit(uint16_t filter, uint64_t batch_id, uint64_t size_bytes);
  /// Ends a request or a credit.
  void release_credit(uint16_t filter, uint64_t batch_id);
  void handle_disconnect(uint16_t filter);
  /// Sets the time that the disk took for its latest group of writes.
  void set_sync_time(Duration time) { sync_time_ = time; }

  /// Returns BatchWriteResult::standing_credit_bytes. `write_latency` is the time that the node
  /// currently needs from the arrival of a batch to its acknowledgement.
  uint32_t get_standing_credit(Duration write_latency) const;
  /// Sends the credits that are due, and returns the time of the next one.
  Time grant_credits(Duration write_latency, Time now);

 private:
  using Kind = WriteCreditRequest::Kind;
  using Key = std::pair<uint16_t, uint64_t>;  // The filter and the batch id.
  struct Credit {
    enum State : uint8_t { kRequested, kGranted, kUsed };
    uint64_t size_bytes = 0;
    Kind kind = WriteCreditRequest::kAccepted;
    State state = kRequested;
    Time time;  // Of the request, and then of the grant.
  };

  /// Drops the keys from the front of `queue` whose credit is not in `state`, and returns the
  /// credit of the next one, or nullptr.
  Credit* find_first(std::deque<Key>& queue, Credit::State state);
  bool has_room(const Credit& credit) const;
  uint64_t get_limit_bytes() const;
  bool has_backlog() const;
  void set_state(Credit& credit, Credit::State state);

  Transport& transport_;
  uint64_t limit_bytes_;
  double max_write_rate_;
  Duration sync_time_{};
  uint64_t incomplete_limit_bytes_;
  std::array<uint64_t, WriteCreditRequest::kKindCount> granted_bytes_{};
  std::map<Key, Credit> credits_;
  std::array<std::deque<Key>, WriteCreditRequest::kKindCount> requests_;
  std::deque<Key> grants_;
};

}  // namespace talvik::storage
