#pragma once

#include <list>

#include "base/random.h"
#include "config/config.h"
#include "roles/common/failure_domains.h"
#include "roles/filter/attempt.h"
#include "wire/manager_messages.h"
#include "wire/storage_messages.h"

namespace talvik {

/// Writes batches of kept events to storage nodes until two failure domains have synced them.
class BatchWriter {
 public:
  /// `seed` must differ at each start of each filter: it makes the batch ids.
  BatchWriter(const Config& config, Transport& transport, uint64_t seed);

  void handle_connect(uint16_t node) { nodes_[node].connected = true; }
  void handle_disconnect(uint16_t node);
  void handle_status(const ManagerStatus& status);
  void handle_result(uint16_t node, const BatchWriteResult& result, Time now);

  /// Starts to write `report.outcome.kept`, which are events of `attempt`.
  void add_batch(const std::shared_ptr<Attempt>& attempt, OutcomeReport report, Time now);
  void cancel_batches(AttemptId attempt);
  /// Sends the writes that are due, and returns the time of the next check. Appends to `stored`
  /// the completed report of each batch that has two copies.
  Time advance(std::vector<OutcomeReport>& stored, Time now);

  /// An unusable storage node, if fewer than two are usable; or a silent one that a batch needs.
  std::optional<uint16_t> find_blocking_node() const;

 private:
  struct Write {
    enum State : uint8_t { kSent, kSynced, kFailed };
    uint16_t node;
    Time time;
    State state = kSent;
    uint64_t incarnation = 0;
  };
  struct Batch {
    std::shared_ptr<Attempt> attempt;
    OutcomeReport report;
    Time start_time;
    BatchHeader header;
    std::vector<StoredEventHeader> event_headers;
    std::vector<ByteView> parts;  // Views of the headers above, and of event memory.
    std::vector<Write> writes;
  };
  struct StorageNode {
    bool connected = false;
    bool writable = false;
    size_t unanswered_count = 0;
    Time wait_start;  // Of the present wait for an answer.
  };

  bool is_in_new_domain(uint16_t node, std::span<const uint16_t> other_nodes) const;
  bool finish_batch(Batch& batch);
  std::optional<uint16_t> find_silent_node(Time now) const;
  void send_writes(Batch& batch, Time now);
  std::optional<uint16_t> choose_node(const Batch& batch, std::span<const uint16_t> timely_nodes,
                                      bool is_hedge, Time now);
  Duration get_write_timeout(const Batch& batch) const;

  Transport& transport_;
  Random random_;
  std::vector<StorageNode> nodes_;
  FailureDomains domains_;
  std::list<Batch> batches_;
  std::optional<uint16_t> silent_node_;
  Duration mean_write_time_{};
};

}  // namespace talvik
