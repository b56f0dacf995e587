#include "roles/readout/fragment_buffer.h"

#include <algorithm>

namespace talvik {
namespace {

// The index has room for fragments that are on average this many times smaller than the maximum.
constexpr size_t kIndexEntriesPerSlot = 4;
// Bounds the time that a source which sends only invalid fragments can take in one call.
constexpr size_t kMaxDiscardsPerRead = 4096;
constexpr double kMeanSizeWindow = 64;

}  // namespace

FragmentBuffer::FragmentBuffer(const Config& config, SourceId source, MutableByteView memory,
                               RunNumber run, EventNumber first_event)
    : config_(config),
      source_(source),
      run_(run),
      memory_(memory),
      max_payload_size_(config.nodes.at({Role::kReadout, source}).max_payload_size),
      pool_(memory, get_fragment_size(max_payload_size_)),
      index_(std::bit_ceil(pool_.get_free_slot_count() * kIndexEntriesPerSlot)),
      max_held_events_(std::min<uint64_t>(config.nodes.at({Role::kReadout, source}).max_held_events,
                                          index_.size())),
      oldest_event_(first_event),
      resolved_below_(first_event),
      held_end_(first_event),
      next_event_(first_event),
      gap_end_(first_event) {}

EventNumber FragmentBuffer::get_credit_limit() const {
  return std::min(next_event_ - pending_count_ + pool_.get_free_slot_count(),
                  oldest_event_ + max_held_events_);
}

void FragmentBuffer::skip_to(EventNumber event) {
  if (event <= next_event_) return;
  resolve_below(next_event_);
  resolved_below_ = next_event_ = gap_end_ = event;
}

void FragmentBuffer::add_triggers(std::span<const Duration> times, FragmentSource& source,
                                  Time now) {
  if (times.empty()) return;
  triggers_.resize(times.size());
  for (size_t index = 0; index < times.size(); ++index, ++next_event_) {
    index_[next_event_ & (index_.size() - 1)] = {next_event_, times[index]};
    triggers_[index] = {next_event_, times[index].count(), run_};
  }
  pending_count_ += times.size();
  source_deadlines_.push_back({next_event_, now + config_.manager.source_timeout});
  source.add_triggers(triggers_, now);
}

size_t FragmentBuffer::read_fragments(FragmentSource& source, Time now) {
  const size_t initial_pending_count = pending_count_;
  size_t stored_bytes = 0;
  size_t discarded_count = 0;
  while (pending_count_ > 0 && discarded_count < kMaxDiscardsPerRead) {
    auto* fragment = reinterpret_cast<FragmentHeader*>(pool_.prepare_slot());
    if (!source.read_fragment(fragment, now)) break;
    const size_t size = store_fragment(*fragment);
    stored_bytes += size;
    discarded_count += size == 0 ? 1 : 0;
  }
  if (const auto count = static_cast<double>(initial_pending_count - pending_count_); count > 0) {
    const double weight = mean_fragment_bytes_ == 0 ? 1 : count / (count + kMeanSizeWindow);
    mean_fragment_bytes_ +=
        weight * (static_cast<double>(stored_bytes) / count - mean_fragment_bytes_);
    if (pending_count_ > 0)
      gap_deadlines_.push_back({held_end_, now + config_.readout.gap_timeout});
  }
  resolve_below(resolved_below_);
  if (discarded_count < kMaxDiscardsPerRead) expire_events(gap_deadlines_, now);
  expire_events(source_deadlines_, now);
  return discarded_count;
}

void FragmentBuffer::release_below(EventNumber event) {
  if (event <= oldest_event_) return;
  resolve_below(std::min(event, next_event_));
  skip_to(event);
  oldest_event_ = event;
  pool_.release_below(event);
}

FragmentBuffer::Entry* FragmentBuffer::find_pending_entry(EventNumber event) {
  Entry& entry = index_[event & (index_.size() - 1)];
  return entry.event == event && entry.size == 0 && event != kNoEvent ? &entry : nullptr;
}

// Returns the stored size, or 0 if the stamp does not match a pending trigger. The filter verifies
// the checksum, from end to end.
size_t FragmentBuffer::store_fragment(FragmentHeader& fragment) {
  Entry* entry = find_pending_entry(fragment.event);
  if (entry == nullptr || fragment.trigger_time_ns != entry->trigger_time.count() ||
      fragment.run != run_ || fragment.source != source_ || fragment.flags != 0 ||
      fragment.payload_size > max_payload_size_) {
    return 0;
  }
  auto* bytes = reinterpret_cast<uint8_t*>(&fragment);
  entry->word_offset = static_cast<uint32_t>((bytes - memory_.data()) / 8);
  entry->size = static_cast<uint32_t>(get_fragment_size(fragment.payload_size));
  pool_.commit_slot(entry->event, entry->size);
  held_end_ = std::max(held_end_, entry->event + 1);
  --pending_count_;
  return entry->size;
}

// Marks the pending events below `event` as lost, and advances to the next pending event.
void FragmentBuffer::resolve_below(EventNumber event) {
  for (; pending_count_ > 0; ++resolved_below_) {
    Entry* entry = find_pending_entry(resolved_below_);
    if (entry == nullptr) continue;
    if (resolved_below_ >= event) return;
    entry->event = kNoEvent;
    --pending_count_;
  }
  resolved_below_ = next_event_;
}

void FragmentBuffer::expire_events(std::deque<Deadline>& deadlines, Time now) {
  while (!deadlines.empty() &&
         (deadlines.front().end_event <= resolved_below_ || deadlines.front().time <= now)) {
    resolve_below(deadlines.front().end_event);
    deadlines.pop_front();
  }
}

}  // namespace talvik
