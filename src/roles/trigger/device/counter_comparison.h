#pragma once

#include "wire/evidence_messages.h"

namespace talvik {

/// Compares the event counter of one front end with the hardware's, where no record can. A reading
/// that has counted N events lies between the stamps of the fragments N - 1 and N, or else one of
/// the two counters is wrong. See journal/bugs/next-triggers-fragment.md.
class CounterComparison {
 public:
  enum class Result : uint8_t {
    kNoMismatch,
    kWithinSkew,  ///< Hardware that latches its count and its time apart would explain the stamps.
    kMismatch,
  };

  /// Of the fragments from two below a count to one above it. Each may be kNoStamp.
  using Stamps = std::array<int64_t, 4>;

  /// The hardware had counted `count` events at `time_ns`. Only is_off_by_one needs the first and
  /// the last of `stamps_ns`.
  Result add_reading(EventNumber count, int64_t time_ns, const Stamps& stamps_ns);
  /// True if so many consecutive counts mismatch that no stray stamp explains them.
  bool has_lasting_mismatch() const;
  /// True if a reading since then has shown that the two counters differ by one trigger.
  bool is_off_by_one() const { return is_off_by_one_; }

 private:
  EventNumber compared_end_ = 0;  // Each count is compared once.
  uint32_t exact_count_ = 0;      // Of the consecutive readings that lay between two stamps.
  uint32_t mismatch_count_ = 0;   // Since the last match.
  bool is_off_by_one_ = false;
};

}  // namespace talvik
