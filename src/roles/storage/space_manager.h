#pragma once

#include "roles/storage/context.h"

namespace talvik::storage {

/// Deletes the event files of pruned runs, and keeps the total size of the others.
class SpaceManager {
 public:
  SpaceManager(const Context& context, DiskQueue& maintenance_queue)
      : context_(context), queue_(maintenance_queue) {}

  bool is_pruning() const {
    return pruned_count_ < context_.get_pruning_ledger().pruned_runs.size();
  }
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  void add_stored_bytes(uint64_t size_bytes) { stored_bytes_ += size_bytes; }
  void invalidate_stored_bytes() { measurement_needed_ = true; }
  Time advance(Time now);

 private:
  void prune_files();
  void measure_files();

  const Context& context_;
  DiskQueue& queue_;
  size_t pruned_count_ = 0;  // The first elements of LedgerSummary::pruned_runs are deleted.
  uint64_t stored_bytes_ = 0;
  bool measurement_needed_ = true;
  bool job_running_ = false;
  Time next_prune_time_;
  Time next_measurement_time_;
};

}  // namespace talvik::storage
