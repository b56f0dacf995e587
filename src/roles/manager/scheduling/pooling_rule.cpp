// The part of FarmModel that decides whether filters share their slots.
#include <cmath>

#include "roles/manager/scheduling/farm_model.h"

namespace talvik {
namespace {

// A filter with this many slots is a pool by itself.
constexpr double kMaxPooledSlotCount = 128;
// A filter's slots must take this many times as long for an event as its link does, because the
// link carries each event twice.
constexpr double kMinPooledLinkFactor = 3;
// A selection must take this many times as long as the hand-over of its event, during which its
// slot is idle. A hand-over must also be well below the wait for one of a filter's own slots.
constexpr double kMinPooledHandOverFactor = 12;
// The connection between two members is mostly idle, so its window doubles from about this size.
constexpr double kIdleTcpWindow = 64 << 10;
constexpr uint16_t kLargeFarmFilterCount = 256;
// In bytes a second. However fast the link is, a hand-over costs two copies and a checksum.
constexpr double kMaxHandOverRate = 1.25e9;
// The same while both filters also build blocks, as all filters of a small farm do
// (journal/large-events.md).
constexpr double kBusyHandOverRate = 125e6;
constexpr double kPoolingHysteresis = 1.3;

}  // namespace

// A short selection shows at once, and a long one only when it is late. So the selection counts as
// long until its first verdict.
bool FarmModel::should_pool(const FarmShape& farm, bool is_pooling) const {
  const double margin = is_pooling ? 1 : kPoolingHysteresis;
  // The mean includes the hand-overs, and the first verdicts are the fastest ones.
  const double seconds =
      std::min(selection_costs_.get_mean(), kTailFactor * selection_costs_.get_verdict_seconds()) /
      margin;
  const double event_bytes = event_bytes_.get_value();
  const double min_verdict_seconds =
      std::max(kMinBudgetShare * limit_seconds_,
               kMinPooledLinkFactor * farm.slot_count * event_bytes / kMaxHandOverRate);
  if (farm.slot_count >= kMaxPooledSlotCount ||
      selection_costs_.get_verdict_seconds() <= margin * min_verdict_seconds ||
      4 * margin * farm.slot_count * event_bytes >= farm.memory_size) {
    return false;
  }
  const double round_trip = min_round_trip_seconds_.get_value();
  const double transfer_seconds =
      farm_cost_.measured_bytes > 0 ? farm_cost_.byte_seconds * event_bytes
                                    : std::max(single_event_seconds_.get_value() - round_trip, 0.0);
  const double max_transfer_seconds = seconds / kMinPooledLinkFactor / farm.slot_count;
  const bool has_fast_links = transfer_seconds < max_transfer_seconds;
  // Without pools, its reports would load the manager, and lengthen the very times that decide
  // here. So the round trip does not count, and the first, cold transfers count as usual ones.
  if (farm.filter_count > kLargeFarmFilterCount) {
    return has_fast_links ||
           mean_costs_.get_transfer_count() < 2 * static_cast<uint64_t>(farm.filter_count);
  }
  const double hand_over_seconds = (1 + std::log2(1 + event_bytes / kIdleTcpWindow)) * round_trip +
                                   std::max(transfer_seconds, event_bytes / kBusyHandOverRate);
  return event_bytes_.has_samples() && has_fast_links &&
         seconds > std::max(2 * farm.slot_count, kMinPooledHandOverFactor) * hand_over_seconds;
}

}  // namespace talvik
