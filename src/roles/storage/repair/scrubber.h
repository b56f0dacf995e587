#pragma once

#include "roles/storage/context.h"

namespace talvik::storage {

/// Reads every published byte from the disk at `scrub_rate`, again and again. It rewrites a damaged
/// segment without the damaged batches and calls `report_loss`, so that they are fetched.
class Scrubber {
 public:
  Scrubber(const StorageConfig& config, DiskQueue& maintenance_queue,
           std::function<void()> report_loss);
  /// True if a segment's index may list a damaged batch, because its rewrite has failed.
  bool has_unrepaired_damage() const { return has_unrepaired_damage_; }
  Time advance(Time now);

 private:
  class Pass;

  const StorageConfig& config_;
  DiskQueue& queue_;
  std::function<void()> report_loss_;
  std::shared_ptr<Pass> pass_;  // A running disk job has sole use of it.
  bool job_running_ = false;
  bool has_unrepaired_damage_ = false;
  Time next_step_time_;
};

}  // namespace talvik::storage
