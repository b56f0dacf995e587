#pragma once

#include "roles/readout/fragment_buffer.h"
#include "wire/readout_messages.h"

namespace talvik {

/// Verifies the stamp and checksum of some fragments of a masked source, which no filter requests.
class FragmentSampler {
 public:
  /// Notes that `event` has fired with `stamp`. Call it before `buffer` releases further events.
  void add_trigger(EventNumber event, Duration stamp, const FragmentBuffer& buffer);
  SampleResult get_result() const;

 private:
  void check_sample(const FragmentBuffer& buffer);

  std::optional<EventNumber> event_;       // Of the latest sample.
  std::optional<Duration> awaited_stamp_;  // Set until that sample is counted.
  uint64_t valid_count_ = 0;
  uint64_t unverified_count_ = 0;  // The samples since the last valid one.
};

}  // namespace talvik
