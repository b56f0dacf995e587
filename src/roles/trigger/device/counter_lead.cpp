#include "roles/trigger/device/counter_lead.h"

#include <algorithm>

#include "roles/trigger/device/counter_rules.h"

namespace talvik {
namespace {

constexpr size_t kMaxReadingCount = 1024;

}  // namespace

void CounterLead::add_reading(const talvik_trigger_counters& counters) {
  if (!counts_.empty()) {
    if (counters.next_event == counts_.back().next_event) return;
    if (counters.next_event < counts_.back().next_event ||
        counters.time_ns < counts_.back().time_ns) {
      clear_lead();
    }
  }
  if (counts_.size() == kMaxReadingCount) counts_.pop_front();
  counts_.push_back({counters.time_ns, counters.next_event});
}

void CounterLead::add_fragment(FragmentStamp fragment) {
  if (fragment.stamp_ns < 0 || Duration(fragment.stamp_ns) > kMaxEncodedDuration) return;
  const auto find_count_after = [&](Duration offset) {
    return std::ranges::upper_bound(counts_, fragment.stamp_ns + offset.count(), {},
                                    &Count::time_ns);
  };
  if (const auto next = find_count_after(-kMaxCounterSkew); next != counts_.begin()) {
    const EventInterval early_events{fragment.event, std::prev(next)->next_event};
    event_count_ = std::max(event_count_, early_events.count_events());
  }
  if (const auto next = find_count_after(kMaxCounterSkew); next != counts_.end()) {
    const EventInterval later_events{fragment.event + 1, next->next_event};
    event_count_ = std::min(event_count_, later_events.count_events());
  }
}

}  // namespace talvik
