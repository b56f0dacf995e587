#pragma once

#include <deque>

#include "roles/trigger/record/record_recovery.h"

namespace talvik {

/// Writes the trigger record, and reads it back after a restart. The chunks that wait for the disk
/// are merged, so that each sync covers one record: then only the last record can be torn.
class Recorder {
 public:
  using ChunkCallback = std::function<void(const TriggerChunk&, Time now)>;
  using ReadCallback = std::function<void(const RecoveredRecord&, Time now)>;

  /// `on_synced` receives the appended chunks, in order and with their checksums, once they are
  /// durable.
  Recorder(DiskQueue& disk, ChunkCallback on_synced);

  /// Switches to the run and drops the chunks that are not yet written. `on_read` receives the
  /// result of `recover_record`. No chunk may be appended before then.
  void open_run(const RecordOrigin& origin, ReadCallback on_read);
  /// True until the disk has the chunks that `on_read` has received.
  bool needs_repair() const { return repair_state_ != RepairState::kDone; }
  /// Lets `advance` write the repaired files, once the ledger has confirmed the origin. No chunk
  /// may be appended while `needs_repair`.
  void start_repair();
  void append(TriggerChunk chunk);
  /// Starts the next disk job, if any is due. A failed job is repeated.
  void advance(Time now);
  /// How long the disk has kept chunks waiting.
  Duration get_wait_time(Time now) const;
  std::optional<uint64_t> get_free_bytes() const { return free_bytes_; }
  /// The error of the last read or write, or an empty string.
  const std::string& get_error() const { return error_; }

 private:
  struct Files;
  enum class RepairState : uint8_t { kDone, kAwaitsClaim, kStarted };

  void submit_space_query();
  void submit_read();
  void submit_repair();
  void submit_write();
  bool finish_job(const Files& files, std::error_code error, Time now);

  DiskQueue& disk_;
  ChunkCallback on_synced_;
  ReadCallback on_read_;          // Set until the run has been read.
  std::shared_ptr<Files> files_;  // Used only by disk jobs.
  std::deque<TriggerChunk> unwritten_;
  RepairState repair_state_ = RepairState::kDone;
  bool has_job_ = false;
  std::optional<Time> wait_start_;
  Time retry_time_;
  std::string error_;
  Time space_query_time_;  // kNever while a query is running.
  std::optional<uint64_t> free_bytes_;
};

}  // namespace talvik
