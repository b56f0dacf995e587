#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/random.h"
#include "roles/filter/attempt.h"
#include "roles/filter/replication/raw_batch_writer.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Lays out kept events as batches, and completes their reports once they have two copies.
class BatchWriter {
 public:
  /// `seed` must differ at each start of each filter: it makes the batch ids.
  BatchWriter(const Membership& members, Transport& transport, uint64_t seed);

  void handle_membership(const Membership& members) {
    replicator_.set_domains(FailureDomains(members));
    replicator_.set_filter_count(members.filter_count);
  }
  void handle_connect(uint16_t node) { replicator_.handle_connect(node); }
  void handle_disconnect(uint16_t node) { replicator_.handle_disconnect(node); }
  void handle_status(const ManagerStatus& status) {
    replicator_.set_writable_nodes(status.writable_storage);
  }
  /// Keeps standing credit ready for the next batch. Returns the time of the next call.
  Time poll_credits(Time now) { return replicator_.poll_credits(now); }
  /// Takes any message of a storage node. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now) {
    return replicator_.handle_message(frame, now);
  }

  /// What a batch stores of one event.
  struct EventContents {
    std::vector<ByteView> fragments;  ///< In the memory of its attempt.
    Bytes trailer;
  };
  /// Starts to write `report.outcome.kept`, which are events of `attempt`, each with its
  /// `contents`.
  void add_batch(const std::shared_ptr<Attempt>& attempt, OutcomeReport report,
                 std::vector<EventContents> contents, Time now);
  void cancel_batches(AttemptId attempt);
  /// Sends the writes that are due, and returns the time of the next check. Appends to `stored`
  /// the completed report of each batch that has two copies.
  Time advance(std::vector<OutcomeReport>& stored, Time now);

  RawBatchWriter& get_raw_writer() { return raw_writer_; }
  /// Returns the reports of the raw batches that `advance` has completed since the last call.
  std::vector<RawReport> take_raw_reports() { return std::exchange(raw_reports_, {}); }

  /// An unusable storage node, if fewer than two are usable; or a silent one that a batch needs.
  std::optional<uint16_t> find_blocking_node() const { return replicator_.find_blocking_node(); }
  uint16_t count_blocking_nodes() const { return replicator_.count_blocking_nodes(); }
  bool is_storage_unreachable() const { return replicator_.is_storage_unreachable(); }
  bool probe_nodes(Time now) { return replicator_.probe_nodes(now); }
  size_t sum_retained_bytes() const { return replicator_.sum_retained_bytes(); }

 private:
  struct Batch {
    std::shared_ptr<Attempt> attempt;
    OutcomeReport report;
    Time start_time;
    BatchHeader header;
    std::vector<StoredEventHeader> event_headers;
    std::vector<EventContents> contents;
    std::vector<ByteView> parts;  // Views of the headers above, and of event memory.
  };

  Random random_;
  BatchReplicator replicator_;
  std::map<uint64_t, Batch> batches_;  // By batch id.
  std::set<std::pair<AttemptId, uint64_t>> attempt_batch_ids_;
  RawBatchWriter raw_writer_;
  std::vector<RawReport> raw_reports_;
};

}  // namespace talvik
