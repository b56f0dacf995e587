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
  EventNumber create_first_event(uint32_t closed_block_count, Time now);

  SourceId source_;
  Transport& transport_;
  RawFragmentQueue queue_;
  std::set<uint16_t> filters_;  // The connected ones.
  uint16_t next_filter_;
  uint32_t retry_count_ = 0;
  std::optional<RawContents> sent_contents_;  // Of the oldest batch.
  std::optional<Time> send_time_;
  uint32_t write_count_ = 0;
  uint32_t first_block_ = 0;          // The first open luminosity block at its first write.
  uint32_t elapsed_block_count_ = 0;  // The blocks that have closed since, as of the last call.
};

}  // namespace talvik
