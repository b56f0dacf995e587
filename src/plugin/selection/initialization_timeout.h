#pragma once

#include <optional>
#include <vector>

#include "plugin/selection/task_queue.h"

namespace talvik {

/// A selection may initialize itself in its first call of `select`, which from outside looks like
/// an event that hangs. This class gives the time that an event has in addition to
/// `selection.timeout` until its worker's first verdict (journal/selection-runtime.md).
class InitializationTimeout {
 public:
  InitializationTimeout(uint32_t slot_count, Duration create_timeout)
      : slots_(slot_count), create_timeout_(create_timeout) {}

  size_t get_slot_count() const { return slots_.size(); }
  Duration get_extra_time(SlotIndex slot) const;
  void add_verdict(SlotIndex slot, Duration selection_time);
  /// An event has exceeded its timeout in `select`.
  void add_timeout(SlotIndex slot);
  void replace_worker(SlotIndex slot) { slots_[slot].is_initialized = false; }

 private:
  struct Slot {
    bool is_initialized = false;
    uint32_t timeout_count = 0;  // Of consecutive workers that had no verdict.
  };

  std::vector<Slot> slots_;
  Duration create_timeout_;
  std::optional<Duration> longest_time_;  // Of the first verdict of any worker.
};

}  // namespace talvik
