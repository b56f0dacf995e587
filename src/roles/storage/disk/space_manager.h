#pragma once

#include "roles/storage/context.h"

namespace talvik::storage {

/// Deletes the event files whose batches are all pruned, and keeps the total size of the others.
class SpaceManager {
 public:
  SpaceManager(const Context& context, DiskQueue& maintenance_queue)
      : context_(context), queue_(maintenance_queue) {}

  bool is_pruning() const { return deleted_ != get_prune_state(); }
  /// False until the files have been listed, and while that fails.
  bool is_measured() const { return is_measured_; }
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  void add_stored_bytes(uint64_t size_bytes) { stored_bytes_ += size_bytes; }
  /// Call it after batches were removed from a file, which may leave only pruned ones.
  void invalidate_stored_bytes() {
    measurement_needed_ = true;
    deleted_ = {};
  }
  Time advance(Time now);

 private:
  /// Changes with each record that prunes anything.
  using PruneState = std::tuple<RunNumber, size_t, EventNumber>;

  PruneState get_prune_state() const;
  void prune_files();
  void measure_files();

  const Context& context_;
  DiskQueue& queue_;
  PruneState deleted_{};  // Everything that was pruned in this state is deleted.
  uint64_t stored_bytes_ = 0;
  bool is_measured_ = false;
  bool measurement_needed_ = true;
  bool job_running_ = false;
  Time next_prune_time_;
  Time next_measurement_time_;
};

}  // namespace talvik::storage
