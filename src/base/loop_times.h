#pragma once

#include "base/types.h"

namespace talvik {

/// The totals of one event loop since its start.
struct LoopTimes {
  Duration busy_time{};    ///< Not waiting for input. It includes the time without a processor.
  Duration cpu_time{};     ///< Of its thread.
  Duration queue_delay{};  ///< The sum, over all batches, of the time that their input had waited.
  uint64_t batch_count = 0;
};

}  // namespace talvik
