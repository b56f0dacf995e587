#pragma once

#include "base/types.h"

namespace talvik {

/// Limits the outcomes of one ledger entry to what the log writes in a third of `failover_timeout`.
/// A standby sees no change while a write is in flight, so a larger entry would turn a slow log
/// into a failover (journal/overload-tests.md).
class EntrySizeLimit {
 public:
  explicit EntrySizeLimit(Duration failover_timeout);

  size_t get_max_bytes() const;
  /// An entry with outcomes of `byte_count` was committed `duration` after its write began.
  void add_commit(size_t byte_count, Duration duration);

 private:
  double target_seconds_;
  double max_bytes_;
  Duration fixed_time_{};    // Of the latest small entry. No limit would shorten it.
  int entries_until_probe_;  // At 0, the next entry is small, to measure `fixed_time_` again.
};

}  // namespace talvik
