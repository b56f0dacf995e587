#include "roles/readout/request_queue.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr size_t kMaxEntryCount = 1024;

}  // namespace

void RequestQueue::remove_filter(NodeId filter) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.filter == filter; });
}

bool RequestQueue::contains_filter(NodeId filter) const {
  return std::ranges::find(entries_, filter, &Entry::filter) != entries_.end();
}

bool RequestQueue::is_full() const { return entries_.size() >= kMaxEntryCount; }

}  // namespace talvik
