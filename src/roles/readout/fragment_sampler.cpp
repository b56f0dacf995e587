#include "roles/readout/fragment_sampler.h"

#include <utility>

namespace talvik {
namespace {

constexpr uint64_t kMinSampleCount = 8;

}  // namespace

void FragmentSampler::add_trigger(EventNumber event, Duration stamp, const FragmentBuffer& buffer) {
  if (awaited_stamp_) check_sample(buffer);
  if (awaited_stamp_ || event <= event_) return;
  event_ = event;
  awaited_stamp_ = stamp;
  check_sample(buffer);
}

SampleResult FragmentSampler::get_result() const {
  if (misnumbered_count_ >= kMinSampleCount) return SampleResult::kInvalid;
  return valid_count_ >= kMinSampleCount ? SampleResult::kValid : SampleResult::kUnknown;
}

bool FragmentSampler::is_source_corrupt(Duration duration) const {
  return corrupt_count_ >= kMinSampleCount &&
         last_corrupt_stamp_ - first_corrupt_stamp_ >= duration;
}

void FragmentSampler::check_sample(const FragmentBuffer& buffer) {
  const auto [state, fragment] = buffer.find_fragment(*event_);
  // The event may be released before a lagging counter reaches its number.
  const bool is_lagging =
      buffer.get_position().is_counter_lagging(*event_, awaited_stamp_->count());
  if (state == FragmentLookup::kPending && !is_lagging) return;
  const Duration stamp = *std::exchange(awaited_stamp_, std::nullopt);
  if (state == FragmentLookup::kHeld) {
    const auto& header = *reinterpret_cast<const FragmentHeader*>(fragment.data());
    if (header.checksum != compute_fragment_checksum(header)) {
      if (corrupt_count_++ == 0) first_corrupt_stamp_ = stamp;
      last_corrupt_stamp_ = stamp;
    } else if (Duration(header.trigger_time_ns) == stamp) {
      ++valid_count_;
      unverified_count_ = misnumbered_count_ = corrupt_count_ = 0;
      return;
    } else {
      ++misnumbered_count_;
    }
  } else if (is_lagging) {
    ++misnumbered_count_;
  }
  // Events do not wait for a masked source, so a few are released before their fragments arrive.
  if (++unverified_count_ >= kMinSampleCount || state != FragmentLookup::kReleased)
    valid_count_ = 0;
}

}  // namespace talvik
