#include "roles/manager/event_table.h"

namespace talvik {

void EventTable::erase_below(EventNumber event) {
  pages_.erase(pages_.begin(), pages_.lower_bound(event / kPageSize));
  cached_page_ = nullptr;
}

void EventTable::load_page(uint64_t index) {
  const auto [page, is_new] = pages_.try_emplace(index);
  cached_page_ = &page->second;
  cached_index_ = index;
  const EventNumber first_event = index * kPageSize;
  if (!is_new || first_event >= ledger_.get_decided_end()) return;
  for (size_t offset = 0; offset < kPageSize; ++offset) {
    const EventNumber event = first_event + offset;
    page->second[offset].has_outcome = ledger_.find_undecided(event).first != event;
  }
}

}  // namespace talvik
