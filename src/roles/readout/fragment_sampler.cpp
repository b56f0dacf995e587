#include "roles/readout/fragment_sampler.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr uint64_t kMinSampleCount = 8;
constexpr Duration kSampleInterval = 100ms;  // Between the stamps of two samples.
// A source whose fragments are this much later than usual has stopped delivering.
constexpr Duration kOverdueMargin = 800ms;
// A backlog of old fragments is read in far less than 8 such intervals.
constexpr Duration kSuspectInterval = 900ms;
constexpr size_t kMaxTriggerCount = 1 << 20;
constexpr size_t kMaxEarlyCount = 1 << 14;

// Either stamp may be any value.
bool is_within(Duration left, Duration right, Duration distance) {
  const auto [low, high] = std::minmax(left, right);
  return static_cast<uint64_t>(high.count()) - static_cast<uint64_t>(low.count()) <
         static_cast<uint64_t>(distance.count());
}

}  // namespace

void FragmentSampler::add_fragment(const FragmentHeader& header, std::optional<Duration> run_time,
                                   Time now) {
  read_time_ = now;
  Fragment fragment{header.event, Duration(header.trigger_time_ns)};
  if (!sample_stamp_ || !is_within(fragment.stamp, *sample_stamp_, kSampleInterval)) {
    sample_stamp_ = fragment.stamp;
    fragment.is_sample = true;
    if (!verify_checksum(header, now)) return;
  }
  fragment.is_stray =
      run_time && !is_within(fragment.stamp, *run_time, source_timeout_) && !is_awaited(fragment);
  if (precedes_last_trigger(fragment)) return compare_fragment(fragment);
  if (fragment.is_stray) return add_suspect(fragment);
  if (early_fragments_.size() >= kMaxEarlyCount) early_fragments_.pop_front();
  early_fragments_.push_back(fragment);
}

void FragmentSampler::add_triggers(EventNumber first_event, std::span<const Duration> stamps) {
  const bool is_first_call = triggers_.empty();
  for (const Duration stamp : stamps) {
    const EventNumber event = first_event++;
    if (triggers_.empty() || (event > triggers_.back().event && stamp >= triggers_.back().stamp))
      triggers_.push_back({event, stamp});
  }
  if (triggers_.empty()) return;
  if (misnumbered_stamp_ && mark_misnumbered(*misnumbered_stamp_)) misnumbered_stamp_.reset();
  std::erase_if(early_fragments_, [this](const Fragment& fragment) {
    const bool is_comparable = precedes_last_trigger(fragment);
    if (is_comparable) compare_fragment(fragment);
    return is_comparable;
  });
  // The first fragments may have left the front end before its reset.
  if (is_first_call) misnumbered_count_ = std::min<uint64_t>(misnumbered_count_, 1);
  check_overdue_fragments();
  while (triggers_.size() > kMaxTriggerCount ||
         (triggers_.size() > 1 && triggers_[1].event <= pending_event_ &&
          triggers_.back().stamp - triggers_[1].stamp > source_timeout_)) {
    triggers_.pop_front();
  }
}

bool FragmentSampler::has_proved_healthy() const { return valid_count_ >= kMinSampleCount; }

bool FragmentSampler::take_valid_sample() { return std::exchange(has_valid_sample_, false); }

bool FragmentSampler::is_source_corrupt() const {
  return corrupt_count_ >= kMinSampleCount &&
         last_corrupt_time_ - first_corrupt_time_ >= source_timeout_;
}

bool FragmentSampler::verify_checksum(const FragmentHeader& header, Time now) {
  if (header.checksum == compute_fragment_checksum(header)) {
    corrupt_count_ = 0;
    return true;
  }
  if (corrupt_count_++ == 0) first_corrupt_time_ = now;
  last_corrupt_time_ = now;
  valid_count_ = 0;
  return false;
}

// True if its event is pending, and its stamp is in the time of the triggers that are kept.
bool FragmentSampler::is_awaited(const Fragment& fragment) const {
  return fragment.event >= pending_event_ && !triggers_.empty() &&
         fragment.stamp <= triggers_.back().stamp &&
         (fragment.stamp >= triggers_.front().stamp ||
          is_within(fragment.stamp, triggers_.front().stamp, source_timeout_));
}

bool FragmentSampler::precedes_last_trigger(const Fragment& fragment) const {
  return !triggers_.empty() &&
         (fragment.event <= triggers_.back().event || fragment.stamp <= triggers_.back().stamp);
}

void FragmentSampler::compare_fragment(const Fragment& fragment) {
  // Few triggers are known, so most fragments lie between the same two as their predecessor.
  const auto& [lower, upper] = neighbors_;
  if (lower.event < fragment.event && fragment.event < upper.event &&
      lower.stamp < fragment.stamp && fragment.stamp < upper.stamp && !fragment.is_stray) {
    return;
  }
  const auto trigger = std::ranges::lower_bound(triggers_, fragment.event, {}, &Trigger::event);
  if (trigger != triggers_.begin() && trigger != triggers_.end())
    neighbors_ = {*std::prev(trigger), *trigger};
  const bool has_number = trigger != triggers_.end() && trigger->event == fragment.event;
  if (has_number && trigger->stamp == fragment.stamp) return add_match(fragment);
  if (fragment.event < outdated_end_) return;
  if (mark_misnumbered(fragment.stamp) || has_number) {
    add_mismatch(fragment);
  } else if (fragment.is_stray ||
             trigger != std::ranges::lower_bound(triggers_, fragment.stamp, {}, &Trigger::stamp)) {
    add_suspect(fragment);
  }
  if (fragment.stamp > triggers_.back().stamp) misnumbered_stamp_ = fragment.stamp;
}

// Returns false if no known trigger has `stamp`.
bool FragmentSampler::mark_misnumbered(Duration stamp) {
  const auto trigger = std::ranges::lower_bound(triggers_, stamp, {}, &Trigger::stamp);
  if (trigger == triggers_.end() || trigger->stamp != stamp) return false;
  misnumbered_end_ = std::max(misnumbered_end_, trigger->event + 1);
  return true;
}

void FragmentSampler::add_match(const Fragment& fragment) {
  misnumbered_count_ = 0;
  matched_event_ = fragment.event;
  if (valid_count_ == 0) max_delay_ = {};
  max_delay_ = std::max(max_delay_, triggers_.back().stamp - fragment.stamp);
  valid_count_ += fragment.is_sample ? 1 : 0;
  has_valid_sample_ |= fragment.is_sample;
}

// A rare wrong fragment must not keep a source masked, so only a sample ends the proof.
void FragmentSampler::add_mismatch(const Fragment& fragment) {
  if (++misnumbered_count_ >= kMinSampleCount || fragment.is_sample) valid_count_ = 0;
}

// Neither its number nor its stamp is that of a known trigger. One wrong trigger record, or a
// backlog, makes many such fragments at once.
void FragmentSampler::add_suspect(const Fragment& fragment) {
  if (misnumbered_count_ > 0 && read_time_ < suspect_time_ + kSuspectInterval) return;
  suspect_time_ = read_time_;
  add_mismatch(fragment);
}

void FragmentSampler::check_overdue_fragments() {
  const auto awaited = std::ranges::upper_bound(triggers_, matched_event_, {}, &Trigger::event);
  if (awaited != triggers_.end() &&
      triggers_.back().stamp - awaited->stamp > max_delay_ + kOverdueMargin) {
    valid_count_ = 0;
  }
}

}  // namespace talvik
