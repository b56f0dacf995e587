#pragma once

#include "roles/storage/peer_messages.h"
#include "roles/storage/repair/batch_reader.h"
#include "wire/storage_messages.h"

namespace talvik::storage {

/// Copies batches whose other holder is down, or in this node's failure domain, to a node in
/// another domain, and asks the manager to commit that. It handles one group of batches at a time,
/// within one relocation term.
class Relocator {
 public:
  /// Bounds the size of a Relocation record.
  static constexpr size_t kMaxGroupBatches = 1024;

  Relocator(Context& context, BatchReader& reader) : context_(context), reader_(reader) {}

  /// Ends the group with the batches that it has read so far.
  void shorten_group() {
    if (group_) group_->waiting.clear();
  }
  bool is_active() const { return group_.has_value(); }
  /// Starts to relocate some of `keys`, unless no other domain is writable. `keys` must be
  /// placed on this node and `old_node` as of Context::get_pruning_ledger. The ledger shows the
  /// result.
  void start_group(uint16_t old_node, const std::vector<BatchKey>& keys);
  void handle_response(NodeId peer, const CopyResponse& response, Time now);
  void handle_disconnect(NodeId peer);
  Time advance(Time now);

 private:
  struct Group {
    uint64_t term = 0;
    RelocationRequest request;  ///< Lists the acknowledged batches.
    std::deque<BatchKey> waiting;
    std::map<BatchKey, uint64_t> sent_sizes;  ///< Not yet acknowledged.
    uint64_t sent_bytes = 0;                  ///< The sum of `sent_sizes`.
    uint64_t total_bytes = 0;
    Time copy_deadline = kNever;
    Time request_time;
    uint32_t request_count = 0;
  };

  std::optional<uint16_t> select_new_node();
  void copy_next_batch();
  void stop_copying();
  Time send_request(Time now);

  Context& context_;
  BatchReader& reader_;
  std::optional<Group> group_;
  bool reading_ = false;
  size_t group_count_ = 0;
  Time next_copy_time_;
};

}  // namespace talvik::storage
