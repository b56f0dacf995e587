#pragma once

#include <memory>

#include "config/config.h"
#include "service/data/sample_buffer.h"
#include "wire/storage_messages.h"

namespace talvik {

/// Serves the read-only HTTP routes of docs/reference/data-access.md on the `http_port` of a
/// trigger or storage node. It runs on its own threads, which sleep while idle. On a storage node
/// it also keeps the copy of the trigger record.
class DataServer {
 public:
  /// Throws InputError if the port cannot be bound. It also serves `samples`, if not null, which
  /// must outlive it. With `awaits_disk_result`, it searches for no batch before
  /// set_disk_refusal.
  DataServer(const Config& config, NodeId node, SampleBuffer* samples = nullptr,
             bool awaits_disk_result = false);
  /// Cancels the requests in progress and joins the threads.
  ~DataServer();
  DataServer(const DataServer&) = delete;
  DataServer& operator=(const DataServer&) = delete;

  /// While `is_foreign` is set, the files are of another cluster, and requests for them get 503.
  /// A query is answered only from ledger entries up to `synced_sequence`.
  void set_archive_state(bool is_foreign, uint64_t synced_sequence);
  /// Only for a storage node; see TriggerRecordCopier.
  TriggerCopyProgress get_copy_progress() const;
  /// Likewise.
  void request_trigger_copy(const TriggerProgress& closed_block);
  /// Likewise.
  void set_members(const Config& config);
  /// Takes a DiskResult::refusal. Unless that is empty, requests for files get 503. Thread-safe.
  void set_disk_refusal(const std::string& refusal);
  /// Sets the ledger whose trigger files a request expects unless it names one. Thread-safe.
  void set_ledger_id(uint64_t ledger_id);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace talvik
