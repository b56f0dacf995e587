#include "roles/trigger/device/counter_comparison.h"

#include "roles/trigger/device/counter_rules.h"

namespace talvik {
namespace {

// So many consecutive exact readings show that the hardware has no skew that matters at this rate.
constexpr uint32_t kMinExactCount = 32;
constexpr uint32_t kMinMismatchCount = 8;

}  // namespace

CounterComparison::Result CounterComparison::add_reading(EventNumber count, int64_t time_ns,
                                                         const Stamps& stamps_ns) {
  const int64_t last_stamp_ns = stamps_ns[1];
  const int64_t next_stamp_ns = stamps_ns[2];
  const auto exceeds_skew = [&](int64_t skew_ns) {
    return last_stamp_ns > time_ns + skew_ns ||
           (next_stamp_ns != kNoStamp && next_stamp_ns < time_ns - skew_ns);
  };
  Result result = Result::kNoMismatch;
  if (exceeds_skew(0))
    result = exceeds_skew(kMaxCounterSkew.count()) ? Result::kMismatch : Result::kWithinSkew;
  if (count < compared_end_ || (result == Result::kNoMismatch && last_stamp_ns == kNoStamp))
    return result;
  compared_end_ = count + 1;
  if (result == Result::kNoMismatch) {
    is_off_by_one_ = false;
  } else if (has_lasting_mismatch()) {
    is_off_by_one_ |= last_stamp_ns > time_ns ? stamps_ns[0] != kNoStamp && stamps_ns[0] <= time_ns
                                              : stamps_ns[3] == kNoStamp || stamps_ns[3] > time_ns;
  }
  if (result == Result::kNoMismatch) {
    if (mismatch_count_ > 0) exact_count_ = mismatch_count_ = 0;
    if (next_stamp_ns != kNoStamp) exact_count_ = std::min(exact_count_ + 1, kMinExactCount);
  } else if (result == Result::kMismatch || exact_count_ == kMinExactCount) {
    mismatch_count_ = std::min(mismatch_count_ + 1, kMinMismatchCount);
  } else {
    exact_count_ = 0;
  }
  return has_lasting_mismatch() ? Result::kMismatch : result;
}

bool CounterComparison::has_lasting_mismatch() const {
  return mismatch_count_ == kMinMismatchCount;
}

}  // namespace talvik
