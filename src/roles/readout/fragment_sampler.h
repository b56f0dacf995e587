#pragma once

#include "roles/readout/fragment_buffer.h"
#include "wire/readout_messages.h"

namespace talvik {

/// Verifies the stamp and checksum of about one fragment for each ManagerStatus. No filter does so
/// while the source is masked or down.
class FragmentSampler {
 public:
  /// Notes that `event` has fired with `stamp`. Call it before `buffer` releases further events.
  void add_trigger(EventNumber event, Duration stamp, const FragmentBuffer& buffer);
  /// Makes `get_result` ignore the samples so far.
  void reset_result() { valid_count_ = unverified_count_ = misnumbered_count_ = 0; }
  SampleResult get_result() const;
  /// True if the samples of `duration` have had wrong checksums, and none has been valid since.
  bool is_source_corrupt(Duration duration) const;

 private:
  void check_sample(const FragmentBuffer& buffer);

  std::optional<EventNumber> event_;       // Of the latest sample.
  std::optional<Duration> awaited_stamp_;  // Set until that sample is counted.
  uint64_t valid_count_ = 0;
  // These are of the samples since the last valid one.
  uint64_t unverified_count_ = 0;
  uint64_t misnumbered_count_ = 0;
  uint64_t corrupt_count_ = 0;
  Duration first_corrupt_stamp_{};
  Duration last_corrupt_stamp_{};
};

}  // namespace talvik
