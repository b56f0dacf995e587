#pragma once

#include <deque>
#include <map>

#include "base/moving_average.h"
#include "base/random.h"
#include "roles/common/failure_domains.h"
#include "roles/filter/replication/standing_credits.h"
#include "roles/filter/replication/storage_prober.h"

namespace talvik {

/// Sends each batch to storage nodes until two failure domains have synced it. It asks more nodes
/// for credit than it needs, and sends the batch to those that grant first. A write that takes much
/// longer than usual is hedged in the same way.
class BatchReplicator {
 public:
  /// Of each kind. Further batches wait in order, so that a backlog costs neither this filter nor
  /// the storage nodes any time.
  static constexpr size_t kMaxActiveCount = 256;

  struct StoredBatch {
    uint64_t batch_id = 0;
    std::array<uint16_t, kCopyCount> nodes{};
    std::array<uint64_t, kCopyCount> incarnations{};
  };

  BatchReplicator(FailureDomains domains, Transport& transport, uint64_t seed);

  void set_domains(FailureDomains domains);
  void set_filter_count(uint16_t count) {
    standing_credits_.set_filter_count(count);
    prober_.set_filter_count(count);
  }
  void handle_connect(uint16_t node);
  void handle_disconnect(uint16_t node);
  /// `nodes` is ManagerStatus::writable_storage.
  void set_writable_nodes(const std::vector<uint16_t>& nodes);
  /// Takes any message of a storage node. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);

  /// The batch is the concatenation of `parts`. They and the span must stay valid until `advance`
  /// has returned the batch, or until cancel_batch.
  void add_batch(const BatchKey& key, std::span<const ByteView> parts,
                 WriteCreditRequest::Kind kind, Time now);
  void cancel_batch(uint64_t batch_id);
  /// The memory of the ended batches' remainders that slow nodes have yet to take.
  size_t sum_retained_bytes() const;
  /// Keeps standing credit ready for the next batch. Returns the time of the next call.
  Time poll_credits(Time now);
  /// Appends to `stored` the batches that have two copies. Returns the time of the next call.
  Time advance(std::vector<StoredBatch>& stored, Time now);

  /// An unusable storage node, if fewer than two domains are usable; or a silent one that a batch
  /// needs.
  std::optional<uint16_t> find_blocking_node() const;
  /// Counts the nodes that block like that one, although the manager lists them as writable.
  uint16_t count_blocking_nodes() const;
  /// True if fewer than two domains are usable and reachable. A backlog does not make it true.
  bool is_storage_unreachable() const { return unusable_node_ || has_unreachable_domains_; }
  /// Probes the usable nodes, which is otherwise done only for a batch. Returns false if fewer than
  /// two domains are reachable.
  bool probe_nodes(Time now);

 private:
  struct Write {
    enum State : uint8_t { kRequested, kSent, kSynced, kFailed };
    uint16_t node;
    State state;
    Time time;  // Of the last change of `state`.
    uint64_t incarnation = 0;

    bool is_waiting() const { return state == kRequested || state == kSent; }
  };
  struct Batch {
    BatchKey key;
    std::span<const ByteView> parts;
    uint64_t size_bytes;
    WriteCreditRequest::Kind kind;
    Time start_time;
    std::vector<Write> writes;  // At most one for each node.
  };
  struct Queue {
    size_t active_count = 0;
    std::deque<uint64_t> waiting_ids;  // Includes those of cancelled batches.
  };
  struct StorageNode {
    Time answer_time;  // Of its last result.
    Time next_heartbeat_time;
  };
  using NodeList = std::vector<uint16_t>;

  void handle_credit(uint16_t node, const WriteCredit& credit, Time now);
  void handle_result(uint16_t node, const BatchWriteResult& result, Time now);
  void activate_batches(Time now);
  void update_usable_nodes();
  bool spans_two_domains(const NodeList& nodes) const;
  void update_batch(Batch& batch, Time now);
  NodeList find_unexpired_copies(const Batch& batch, Time now) const;
  NodeList list_candidates(std::span<const Write> writes);
  size_t count_holder_domains(const Batch& batch) const;
  void withdraw_requests(Batch& batch);
  void request_credits(Batch& batch, NodeList candidates, size_t copy_count, Time now);
  void send_batch(Batch& batch, uint16_t node, Time now);
  size_t count_in_domain(uint16_t node, const NodeList& nodes) const;
  NodeList list_silent_nodes(Time now) const;

  FailureDomains domains_;
  Transport& transport_;
  Random random_;
  StandingCredits standing_credits_{transport_};
  StorageProber prober_{transport_};
  std::map<uint16_t, StorageNode> connected_nodes_;
  NodeList writable_nodes_;
  NodeList usable_nodes_;              // Connected and writable; sorted.
  std::map<uint64_t, Batch> batches_;  // The active ones, by batch id.
  std::map<uint64_t, Batch> waiting_batches_;
  std::array<Queue, WriteCreditRequest::kKindCount> queues_;
  std::vector<StoredBatch> stored_;
  MovingAverage write_seconds_;
  Time check_time_;
  std::optional<uint16_t> unusable_node_ = 0;
  NodeList silent_nodes_;
  bool has_unreachable_domains_ = false;
};

}  // namespace talvik
