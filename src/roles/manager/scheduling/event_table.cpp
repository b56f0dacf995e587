#include "roles/manager/scheduling/event_table.h"

namespace talvik {

void EventTable::prefetch_events(const AttemptProgress& progress) const {
  const auto page = pages_.find(progress.events.first / kPageSize);
  if (page == pages_.end()) return;
  for (const RejectedEvent& rejected : progress.rejected) {
    const size_t offset = progress.events.first % kPageSize + rejected.index;
    if (offset < kPageSize) __builtin_prefetch(&page->second[offset], 1);
  }
}

EventNumber EventTable::find_unassigned(EventNumber event) {
  for (;; ++event) {
    if (event % kPageSize == 0) event = ledger_.find_undecided(event).first;
    if (get_event(event).needs_attempt()) return event;
  }
}

void EventTable::erase_decided_pages() {
  std::erase_if(pages_, [this](const auto& page) {
    const EventNumber first_event = page.first * kPageSize;
    return ledger_.find_undecided(first_event).first >= first_event + kPageSize &&
           std::ranges::none_of(page.second, &Event::active_attempt_count);
  });
  cached_page_ = nullptr;
}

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
