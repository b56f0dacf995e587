#pragma once

#include <set>

#include "roles/readout/raw_fragment_queue.h"
#include "wire/manager_messages.h"
#include "wire/raw_messages.h"

namespace talvik {

/// Sends the oldest batch of its queue to one filter after another, until a manager commits it.
class RawFragmentSender {
 public:
  /// The references must outlive it.
  RawFragmentSender(SourceId source, Transport& transport, SpillArea& area)
      : source_(source), transport_(transport), queue_(area), next_filter_(source) {}

  RawFragmentQueue& get_queue() { return queue_; }
  const RawFragmentQueue& get_queue() const { return queue_; }
  void discard_batches();
  void handle_connect(uint16_t filter) { filters_.insert(filter); }
  void handle_disconnect(uint16_t filter) { filters_.erase(filter); }
  void handle_commit(const RawCommit& commit);
  /// Returns the time of the next call. With `is_final`, no batch waits for further fragments.
  Time send_due_batch(const ManagerStatus& status, bool is_final, Time now);

 private:
  SourceId source_;
  Transport& transport_;
  RawFragmentQueue queue_;
  std::set<uint16_t> filters_;  // The connected ones.
  uint16_t next_filter_;
  uint32_t retry_count_ = 0;
  std::optional<RawContents> sent_contents_;  // Of the oldest batch.
  std::optional<Time> send_time_;
};

}  // namespace talvik
