#include "roles/readout/credit_limits.h"

namespace talvik {

CreditLimits::CreditLimits(const BufferSettings& settings, const SourceProperties& properties,
                           const ChunkPool& pool, EventNumber first_event)
    : settings_(settings),
      properties_(properties),
      pool_(pool),
      reserved_slot_count_(settings.large_fragments.max_count *
                           (pool.count_needed_slots(pool.get_max_fragment_size()) - 1)),
      capacity_end_(first_event),
      accepted_end_(first_event),
      credit_limit_(first_event) {}

void CreditLimits::raise_limits(const Occupancy& occupancy) {
  const EventNumber base_limit = occupancy.base_limit;
  const uint64_t unusable_count = pool_.get_spilled_slot_count() + reserved_slot_count_;
  // An extended buffer grants no more credit than an empty base, which bounds what a failure of the
  // trigger node can cost.
  const uint64_t slot_count = count_events(
      unusable_count, extended_count_
                          ? std::min(pool_.get_free_slot_count(), pool_.count_empty_base_slots())
                          : pool_.count_free_base_slots());
  const uint64_t max_held_count = extended_count_.value_or(settings_.max_held_events);
  const auto raise_limit = [&](EventNumber& limit, uint64_t event_count) {
    event_count = std::min(event_count, count_events(occupancy.held_count, max_held_count));
    limit = std::max(limit, base_limit + event_count);
  };
  raise_limit(capacity_end_, slot_count);
  raise_limit(accepted_end_, slot_count);
  needs_extension_ = extended_count_ || capacity_end_ > base_limit + slot_count;
  if (properties_.has_flow_control && occupancy.mean_size.has_samples()) {
    const auto free_bytes = static_cast<double>(slot_count * pool_.get_slot_size());
    raise_limit(accepted_end_, static_cast<uint64_t>(free_bytes / occupancy.mean_size.get_value()));
  }
  if (properties_.needs_triggers) {
    // Only credit brings the triggers of the requested events, so a slot that spilling has freed
    // counts for them. They have fired already.
    const uint64_t free_count = std::min(pool_.get_free_slot_count(), settings_.max_held_events);
    accepted_end_ =
        std::max(accepted_end_, std::min(occupancy.requested_end, base_limit + free_count));
  }
  const uint64_t unread_count = count_events(occupancy.read_end, accepted_end_);
  credit_limit_ = std::max(
      credit_limit_, accepted_end_ - count_events(properties_.max_unread_fragments, unread_count));
}

}  // namespace talvik
