#include "roles/readout/fragment_buffer.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kBatchSize = 256;
/// Bounds the time that a flood of fragments can take from the requests.
constexpr size_t kMaxFragmentsPerRead = 4096;
constexpr double kMeanSizeWindow = 256;
/// The most missed triggers that are kept while an event before them is pending.
constexpr uint64_t kMaxMissedTriggers = 1 << 20;
/// So many consecutive fragments show whether a source is synchronized.
constexpr int64_t kMinVerifiedCount = 4;
/// A source that answers every trigger gives these soon, and scattered faults never do.
constexpr int64_t kMinDesynchronizedCount = 64;
/// For a front end that pushes its fragments. ResyncMonitor counts as many outcomes.
constexpr uint64_t kMinMisnumberedCount = 8;
/// The fragments that a previous process has left unread arrive within this time.
constexpr Duration kMaxBacklogTime = 1s;

const FragmentHeader& get_header(ByteView fragment) {
  return *reinterpret_cast<const FragmentHeader*>(fragment.data());
}

Duration get_stamp(ByteView fragment) { return Duration(get_header(fragment).trigger_time_ns); }

}  // namespace

FragmentBuffer::FragmentBuffer(const BufferSettings& settings, FragmentSource& source,
                               ChunkPool& pool, const ReleasedEvents& released,
                               RawFragmentQueue& raw, RunNumber run, EventNumber first_event,
                               std::optional<Contents> contents)
    : settings_(settings),
      source_(source),
      properties_(source.get_properties()),
      pool_(pool),
      released_(released),
      raw_(raw),
      run_(run),
      index_(first_event),
      timeouts_(settings.source_timeout, settings.gap_timeout, first_event),
      limits_(settings_, properties_, pool, first_event),
      gaps_(first_event),
      mean_size_(kMeanSizeWindow),
      sampler_(settings.source_timeout),
      resolved_below_(first_event),
      announced_(first_event) {
  if (contents) {
    index_ = std::move(contents->index);
    recovered_ = std::move(contents->recovered);
    mean_size_ = contents->mean_size.value_or(mean_size_);
    conflicts_ = std::move(contents->conflicts);
    delivered_end_ = std::min(delivered_end_, contents->delivered_end);
    for (const EventInterval events : contents->unverified_events)
      add_unverified_events({events.first, std::min(events.end, first_event)});
    check_early_fragments();
  }
  resolve_below(first_event);
}

void FragmentBuffer::close() {
  is_closed_ = true;
  remove_fragments({0, UINT64_MAX});
}

// With `may_wait`, it ends when the queue is half full. Returns the first event that it has not
// passed, or `events.end`.
EventNumber FragmentBuffer::move_to_raw_queue(EventInterval events, bool may_wait) {
  for (EventNumber event = index_.skip_gap(events.first);
       event < std::min(events.end, index_.get_end_event()); event = index_.skip_gap(event + 1)) {
    if (index_.find_fragment(event).empty()) continue;
    if (may_wait && raw_.is_half_full()) return event;
    // store_conflicting_fragment has queued all fragments of an event that has several.
    if (const ByteView fragment = find_intact_fragment(event);
        !fragment.empty() && !conflicts_.contains(event)) {
      raw_.add_fragment(fragment);
    }
    remove_fragments({event, event + 1});
  }
  return events.end;
}

bool FragmentBuffer::move_raw_tail(EventNumber end_event, EventNumber missing_end) {
  // The limit ends the tail of a front end that never stops sending.
  if (!tail_) tail_ = {end_event, std::max(index_.get_end_event(), get_credit_limit())};
  const EventNumber end =
      std::clamp(index_.get_end_event(), tail_->first, std::max(tail_->first, tail_->end));
  tail_->first = move_to_raw_queue({tail_->first, end}, true);
  resolve_below(resolved_below_);
  if (!has_source_finished_ && !is_backlog_awaited(missing_end)) {
    discard_withheld_fragments();
    has_source_finished_ = true;
  }
  return has_source_finished_;
}

// The events that lack the source may have been decided without waiting for it, as after a restart
// of this readout. It gets the same timeout for their fragments as for those of a pending event.
bool FragmentBuffer::is_backlog_awaited(EventNumber missing_end) const {
  if (!is_saving_raw() || properties_.needs_triggers || received_end_ >= missing_end) return false;
  // A counter that lags never reaches `missing_end`.
  if (final_event_ && position_.find_delivered_number(*final_event_)) return false;
  return timeouts_.get_clock() < received_clock_ + settings_.source_timeout;
}

Duration FragmentBuffer::get_initial_silence() const {
  if (received_end_ > 0 || !first_pending_clock_) return 0ns;
  return timeouts_.get_clock() - *first_pending_clock_;
}

Duration FragmentBuffer::get_silence_after_loss() const {
  constexpr uint64_t kRecentEventCount = 4096;
  if (!expired_end_ || *expired_end_ + kRecentEventCount < resolved_below_) return 0ns;
  return timeouts_.get_clock() - received_clock_;
}

size_t FragmentBuffer::discard_from(EventNumber event) {
  const size_t count = index_.get_count();
  discard_withheld_fragments();
  move_to_raw_queue({event, UINT64_MAX}, false);
  resolve_below(resolved_below_);
  return count - index_.get_count();
}

FragmentBuffer::Contents FragmentBuffer::take_contents() {
  add_unverified_events({announced_.get_end_event(), UINT64_MAX});
  return {std::exchange(index_, FragmentIndex(0)),
          std::exchange(conflicts_, ConflictingFragments(pool_.get_conflict_area())),
          std::move(recovered_),
          mean_size_,
          delivered_end_,
          std::move(unverified_events_)};
}

EventNumber FragmentBuffer::get_verified_end() const {
  return std::min(unverified_events_.empty() ? UINT64_MAX : unverified_events_.front().first,
                  announced_.get_end_event());
}

void FragmentBuffer::add_unverified_events(EventInterval events) {
  if (needs_verification() && !is_masked_ && events.count_events() > 0)
    add_intervals(unverified_events_, {&events, 1});
}

FragmentLookup FragmentBuffer::find_fragment(EventNumber event,
                                             std::optional<Duration> stamp) const {
  const ByteView fragment = find_intact_fragment(event);
  if (fragment.empty()) {
    if (released_.contains(event)) return {FragmentLookup::kReleased};
    const bool is_lost =
        event < resolved_below_ || announced_.get_kind(event) == AnnouncedTriggers::kUnanswered;
    return {is_lost ? FragmentLookup::kLost : FragmentLookup::kPending};
  }
  if (properties_.needs_triggers && event >= announced_.get_end_event())
    return {FragmentLookup::kPending};
  if (stamp && get_stamp(fragment) != *stamp) {
    const ByteView other = conflicts_.find_fragment(event, *stamp);
    if (!other.empty()) return {FragmentLookup::kHeld, other};
    if (!has_stamp_expired(event)) return {FragmentLookup::kPending};
    return {FragmentLookup::kHeld, fragment, event < gaps_.get_expected_end()};
  }
  return {FragmentLookup::kHeld, fragment};
}

bool FragmentBuffer::is_desynchronized() const {
  const bool is_partial = settings_.answered_types.is_partial();
  const int64_t min_count =
      is_partial || is_source_silent_ ? kMinVerifiedCount : kMinDesynchronizedCount;
  const bool uses_min_count = is_partial || (properties_.needs_triggers && !is_excluded_);
  return -verified_count_ >= min_count ||
         sampler_.get_misnumbered_count() >= (uses_min_count ? min_count : kMinMisnumberedCount);
}

SampleResult FragmentBuffer::get_verification_result() const {
  if (is_desynchronized()) return SampleResult::kInvalid;
  const bool is_valid = settings_.answered_types.is_partial()
                            ? verified_count_ >= kMinVerifiedCount
                            : is_excluded_ && sampler_.has_proved_healthy();
  return is_valid ? SampleResult::kValid : SampleResult::kUnknown;
}

size_t FragmentBuffer::add_triggers(std::span<const talvik_trigger> triggers, Time now) {
  const bool is_partial = settings_.answered_types.is_partial();
  const size_t initial_count = index_.get_count();
  std::vector<talvik_trigger> answered;
  for (const talvik_trigger& trigger : triggers) {
    TALVIK_ASSERT(trigger.event == announced_.get_end_event(), "event={} announced_end={}",
                  trigger.event, announced_.get_end_event());
    const Duration stamp(trigger.time_ns);
    const bool is_answered = settings_.answered_types.contains(trigger.type);
    announced_.add_trigger(
        is_answered ? AnnouncedTriggers::kAnswered : AnnouncedTriggers::kUnanswered, stamp);
    if (is_partial && is_answered) last_answered_trigger_ = answered.emplace_back(trigger);
    const ByteView early = early_count_ > 0 ? index_.find_fragment(trigger.event) : ByteView{};
    if (early.empty()) continue;
    const ByteView other = conflicts_.find_fragment(trigger.event, stamp);
    if (verify_fragment(other.empty() ? early : other)) {
      timeouts_.mark_overtaken(trigger.event);
    } else {
      if (!conflicts_.contains(trigger.event) && get_stamp(early) != stamp) discard_fragment(early);
      remove_fragments({trigger.event, trigger.event + 1});
    }
  }
  start_timeouts(announced_.get_end_event(), now);
  if (is_partial && answered.size() < triggers.size()) {
    mean_size_.add_sample(sizeof(FragmentHeader),
                          static_cast<double>(triggers.size() - answered.size()));
    resolve_below(resolved_below_);
    triggers = answered;
  }
  if (properties_.needs_triggers && !triggers.empty()) source_.add_triggers(triggers, now);
  return initial_count - index_.get_count();
}

bool FragmentBuffer::skip_to(EventNumber event) {
  const EventNumber first_missed = announced_.get_end_event();
  if (event <= first_missed) return false;
  gaps_.mark_missed_below(event);
  add_unverified_events({first_missed, event});
  const bool may_arrive = !properties_.needs_triggers;
  if (!may_arrive) remove_fragments({first_missed, event});
  if ((may_arrive || resolved_below_ < first_missed) &&
      event - resolved_below_ <= kMaxMissedTriggers) {
    while (announced_.get_end_event() < event) announced_.add_trigger(AnnouncedTriggers::kMissed);
    gaps_.expect_below(event);
    timeouts_.mark_triggered(event, 0);
    // The source may answer none of them, so they must not wait for `source_timeout`.
    if (may_arrive) timeouts_.mark_overtaken(event);
    return true;
  }
  if (!is_source_silent_) timeouts_.mark_delivery(0);  // No fragment is outstanding.
  announced_ = AnnouncedTriggers(event);
  resolve_below(event);
  return true;
}

void FragmentBuffer::mark_triggered(EventNumber end_event, Time now) {
  if (!needs_announcements()) start_timeouts(end_event, now);
  if (!is_excluded_) gaps_.end_exemption(end_event);
}

void FragmentBuffer::mark_last_trigger(EventNumber event, Duration stamp, bool is_final) {
  has_trigger_stopped_ = is_final;
  if (properties_.needs_triggers) return;
  std::optional last = talvik_trigger{event, stamp.count()};
  if (needs_announcements()) {
    is_final &= event < announced_.get_end_event();
    last = last_answered_trigger_;
  }
  if (!last) return;
  position_.add_trigger(last->event, last->time_ns, resolved_below_);
  final_event_ = is_final ? std::optional(last->event) : std::nullopt;
}

void FragmentBuffer::mark_requested(EventNumber end_event, Time now) {
  requested_end_ = std::max(requested_end_, end_event);
  if (!needs_announcements()) start_timeouts(end_event, now);
}

void FragmentBuffer::expect_gaps(Time now) {
  if (!properties_.needs_triggers) gaps_.open_period(now + 2 * settings_.source_timeout);
}

void FragmentBuffer::set_excluded(bool is_excluded, Time now) {
  if (is_excluded) expect_gaps(now);
  if (is_excluded_ && !is_excluded && !is_source_silent_) timeouts_.mark_delivery(0);
  if (!is_excluded_) sampler_.restart_proof();
  is_excluded_ = is_excluded;
}

FragmentBuffer::ReadResult FragmentBuffer::read_fragments(std::optional<Duration> run_time,
                                                          Time now) {
  timeouts_.advance_clock(!is_full(), now);
  if (!first_pending_clock_ && has_pending_events()) first_pending_clock_ = timeouts_.get_clock();
  is_gap_expected_ = expects_gaps(now);
  if (is_gap_expected_) {
    gaps_.set_expected_end(std::max(
        {limits_.get_accepted_end(), timeouts_.get_triggered_end(), index_.get_end_event()}));
  }
  ReadResult result;
  std::array<FragmentHeader*, kBatchSize> fragments{};
  for (size_t count = 1; count > 0;) {
    if (is_full_) free_memory_for_request(now);
    result.has_more_input = !is_full() && result.fragment_count >= kMaxFragmentsPerRead;
    if (is_full() || result.has_more_input) return result;
    blocked_time_.reset();
    const std::span<const talvik_buffer> buffers = pool_.assign_buffers(properties_.buffer_count);
    Duration stamp = run_time.value_or(0ns);
    if (run_time && !properties_.needs_triggers) stamp = position_.estimate_next_stamp(*run_time);
    const size_t max_count =
        stamp < run_time ? std::min(position_.count_close_fragments(), kBatchSize) : kBatchSize;
    const talvik_fragment_batch batch{.struct_size = sizeof batch,
                                      .buffer_count = static_cast<uint32_t>(buffers.size()),
                                      .buffers = buffers.data(),
                                      .fragments = fragments.data(),
                                      .max_fragment_count = max_count,
                                      .max_fragment_size = pool_.get_max_fragment_size(),
                                      .reference_event = position_.begin_read(resolved_below_),
                                      .run_time_ns = stamp.count()};
    count = std::min(source_.read_fragments(batch, now), max_count);
    result.fragment_count += count;
    if (count > 0)
      result.discarded_count += store_batch(std::span(fragments).first(count), run_time, now);
  }
  position_.mark_drained(run_time);
  // No later fragment may follow to show the numbers of the withheld ones.
  if (const std::optional<EventNumber> end_event = position_.find_withheld_end()) {
    result.discarded_count += store_withheld_fragments(*end_event);
    resolve_below(resolved_below_);
  }
  find_overtaken_events();
  resolve_final_events();
  // To declare the source down would hide the cause, which only a resync removes.
  if (is_desynchronized() && !is_source_silent_ && !is_excluded_) timeouts_.mark_delivery(0);
  // A closed buffer discards the fragments that a masked source still owes.
  if (is_closed_ && !is_source_silent_) timeouts_.mark_delivery(0);
  timeouts_.expire_events();
  is_source_silent_ = timeouts_.is_source_silent();
  expire_below(timeouts_.get_expired_end());
  return result;
}

EventNumber FragmentBuffer::release_events(std::span<const EventInterval> events, Time now,
                                           std::span<const EventInterval> missing_events) {
  timeouts_.advance_clock(!is_full(), now);
  for (const EventInterval released : events)
    add_unverified_events({std::max(released.first, announced_.get_end_event()), released.end});
  std::vector<EventInterval> raw_events = unverified_events_;
  if (!raw_events.empty()) {
    add_intervals(raw_events, missing_events);
    missing_events = raw_events;
  }
  for (EventInterval rest : events) {
    auto missing = std::ranges::upper_bound(missing_events, rest.first, {}, &EventInterval::end);
    for (; missing != missing_events.end() && missing->first < rest.end; ++missing)
      remove_fragments({std::exchange(rest.first, missing->end), missing->first}, true);
    remove_fragments(rest, true);
  }
  EventNumber first_kept = UINT64_MAX;
  for (EventInterval rest : missing_events) {
    while (first_kept == UINT64_MAX &&
           (rest.first = released_.find_released(rest.first)) < rest.end) {
      const EventNumber end = std::min(released_.find_unreleased(rest.first), rest.end);
      rest.first = move_to_raw_queue({rest.first, end}, true);
      if (rest.first < end) first_kept = rest.first;
    }
  }
  remove_events_below(unverified_events_, std::min(first_kept, released_.find_unreleased(0)));
  resolve_below(resolved_below_);
  return first_kept;
}

// A previous process may have read fragments beyond the trigger's position. The source may yet
// deliver their events, so a damaged one must make room.
void FragmentBuffer::check_early_fragments() {
  for (EventNumber event = index_.skip_gap(resolved_below_); event < index_.get_end_event();
       event = index_.skip_gap(event + 1)) {
    early_count_ += index_.find_fragment(event).empty() ? 0 : 1;
    if (find_intact_fragment(event).empty()) remove_fragments({event, event + 1});
  }
  recovered_.mark_checked_from(resolved_below_);
}

// An earlier process may have granted credit for as many fragments as the memory can hold at all.
EventNumber FragmentBuffer::get_plausible_end() const {
  const uint64_t max_count =
      std::min(settings_.max_held_events, pool_.get_capacity_bytes() / sizeof(FragmentHeader));
  return limits_.get_accepted_end() + (is_gap_expected_ ? max_count : 0);
}

// The first reference of a narrow counter is the trigger's position, and a front end may have kept
// older fragments. One whose stamps stay old is left to the sampler.
inline bool FragmentBuffer::is_misplaced_backlog(const FragmentHeader& header) const {
  return previous_trigger_ && header.trigger_time_ns <= previous_trigger_->stamp_ns &&
         header.event > previous_trigger_->event && timeouts_.get_clock() < kMaxBacklogTime;
}

// Returns the number of discarded fragments.
size_t FragmentBuffer::store_batch(std::span<FragmentHeader* const> fragments,
                                   std::optional<Duration> run_time, Time now) {
  const size_t initial_count = index_.get_count();
  const size_t initial_bytes = pool_.get_held_bytes();
  size_t discarded_count = 0;
  for (FragmentHeader* header : fragments) {
    const MutableByteView fragment = receive_fragment(header);
    if (fragment.empty() || is_misplaced_backlog(*header)) {
      if (!fragment.empty()) discard_fragment(fragment);
      ++discarded_count;
      continue;
    }
    if (!position_.add_fragment(*header)) continue;
    if (position_.has_withheld_fragments())
      discarded_count += store_withheld_fragments(header->event);
    sampler_.add_fragment(*header, run_time, now);
    discarded_count += store_fragment(fragment, true) ? 0 : 1;
  }
  if (const auto count = static_cast<double>(index_.get_count() - initial_count); count > 0) {
    mean_size_.add_sample(static_cast<double>(pool_.get_held_bytes() - initial_bytes) / count,
                          count);
  }
  resolve_below(resolved_below_);
  if (std::exchange(has_delivery_, false)) {
    is_source_silent_ = false;
    // A gap before the latest fragment is no sign of silence.
    const EventNumber latest_event = std::max(timeouts_.get_overtaken_end(), recent_events_.back());
    timeouts_.mark_delivery(count_expected_fragments(
        std::max(index_.get_end_event(), latest_event + 1), timeouts_.get_triggered_end()));
  }
  return discarded_count;
}

// Returns the number of discarded fragments.
size_t FragmentBuffer::store_withheld_fragments(EventNumber next_event) {
  size_t discarded_count = 0;
  for (Bytes& withheld : position_.take_withheld_fragments(next_event))
    discarded_count += store_fragment(withheld, false) ? 0 : 1;
  return discarded_count;
}

void FragmentBuffer::discard_withheld_fragments() {
  for (const Bytes& withheld : position_.take_withheld_fragments()) discard_fragment(withheld);
}

// Returns an empty view if the fragment's address or header is invalid.
MutableByteView FragmentBuffer::receive_fragment(FragmentHeader* header) {
  auto* start = reinterpret_cast<uint8_t*>(header);
  if (!pool_.reclaim_bytes({start, sizeof *header})) return {};
  if (header->payload_size > settings_.max_payload_size) return {};
  const MutableByteView fragment(start, get_fragment_size(header->payload_size));
  if (!pool_.reclaim_bytes(fragment.subspan(sizeof *header))) return {};
  if (is_closed_ || header->run != run_) return {};
  if (header->source != settings_.source || header->flags != 0) return {};
  return fragment;
}

// Returns false if the fragment is implausible, repeated or late.
bool FragmentBuffer::store_fragment(MutableByteView fragment, bool is_in_pool) {
  const EventNumber event = get_header(fragment).event;
  if (event >= get_plausible_end()) return discard_fragment(fragment);
  if (event >= received_end_) {
    received_end_ = event + 1;
    received_clock_ = timeouts_.get_clock();
  }
  if (event >= delivered_end_) record_newest_fragment(event);
  if (event < announced_.get_first_event()) return discard_fragment(fragment);
  const AnnouncedTriggers::Kind kind = announced_.get_kind(event);
  if (kind == AnnouncedTriggers::kMissed && properties_.needs_triggers) return false;
  const bool is_verified =
      kind == AnnouncedTriggers::kAnswered || kind == AnnouncedTriggers::kUnanswered;
  if (is_verified && !verify_fragment(fragment))
    return get_stamp(fragment) != announced_.get_stamp(event) && discard_fragment(fragment);

  if (const ByteView held = index_.find_fragment(event); !held.empty()) {
    return get_stamp(held) != get_stamp(fragment) && store_conflicting_fragment(fragment);
  }
  record_delivery(event, is_verified);
  // The events of a source that is masked or down may be decided before their fragments arrive.
  if (released_.contains(event)) {
    discard_fragment(fragment);
    return true;
  }
  if (event < resolved_below_) return discard_fragment(fragment);
  if (fragment.size() > pool_.get_slot_size() &&
      pool_.get_large_fragment_count() >= settings_.large_fragments.max_count) {
    // It would take the room that credit has promised to other events.
    if (pool_.get_spill_area().can_add(fragment.size())) {
      is_in_pool = false;
    } else if (!properties_.needs_triggers && !properties_.has_flow_control) {
      return discard_fragment(fragment);
    }
  }
  const MutableByteView kept =
      is_in_pool ? fragment : pool_.get_spill_area().add_copy(event, fragment);
  if (kept.empty()) return discard_fragment(fragment);
  if (is_awaited_) timeouts_.mark_progress(event, event >= index_.get_end_event());
  if (is_in_pool) pool_.keep_fragment(event, fragment);
  index_.set_fragment(event, kept);
  ++early_count_;
  return true;
}

// Returns false.
bool FragmentBuffer::discard_fragment(ByteView fragment) {
  if (is_saving_raw()) raw_.add_fragment(fragment);
  return false;
}

// Returns false if `fragment` contradicts its trigger, which must have been announced.
bool FragmentBuffer::verify_fragment(ByteView fragment) {
  const FragmentHeader& header = get_header(fragment);
  if (get_stamp(fragment) != announced_.get_stamp(header.event)) {
    verified_count_ = std::min<int64_t>(verified_count_, 0) - 1;
    return false;
  }
  // No filter verifies the checksums of an excluded source.
  const bool is_corrupt = is_excluded_ && settings_.answered_types.is_partial() &&
                          header.checksum != compute_fragment_checksum(header);
  verified_count_ = is_corrupt ? 0 : std::max<int64_t>(verified_count_, 0) + 1;
  return announced_.get_kind(header.event) == AnnouncedTriggers::kAnswered;
}

bool FragmentBuffer::store_conflicting_fragment(ByteView fragment) {
  const EventNumber event = get_header(fragment).event;
  if (!conflicts_.find_fragment(event, get_stamp(fragment)).empty()) return false;
  // At most one of them enters the event, and only a filter learns which.
  discard_fragment(fragment);
  const bool is_first_conflict = !conflicts_.contains(event);
  if (!conflicts_.add_fragment(event, fragment)) return false;
  if (const ByteView held = find_intact_fragment(event); is_first_conflict && !held.empty())
    discard_fragment(held);
  record_delivery(event, false);
  return true;
}

// Events are decided without a masked source, so a slow one has to deliver those before it reaches
// the pending ones. That is progress, however late it is.
void FragmentBuffer::record_newest_fragment(EventNumber event) {
  delivered_end_ = event + 1;
  if (event >= resolved_below_ || !released_.contains(event)) return;
  if (!is_awaited_ || is_source_silent_ || sampler_.get_misnumbered_count() > 0) return;
  timeouts_.mark_progress(event, true);
  has_delivery_ = true;
}

void FragmentBuffer::record_delivery(EventNumber event, bool is_verified) {
  if (event < timeouts_.get_overdue_end()) return;
  has_delivery_ = true;
  if (is_verified) {
    timeouts_.mark_overtaken(event);
  } else if (event >= timeouts_.get_overtaken_end()) {
    recent_events_ = {recent_events_[1], recent_events_[2], event};
  }
}

inline ByteView FragmentBuffer::find_intact_fragment(EventNumber event) const {
  const ByteView fragment = index_.find_fragment(event);
  return fragment.empty() || recovered_.is_damaged(event, fragment) ? ByteView() : fragment;
}

void FragmentBuffer::remove_fragments(EventInterval events, bool are_released) {
  index_.remove_fragments(events.first, events.end, [&](EventNumber event, ByteView fragment) {
    are_released ? pool_.release_fragment(fragment) : pool_.discard_fragment(fragment);
    early_count_ -= event >= resolved_below_ ? 1 : 0;
    highest_released_fragment_ = std::max(highest_released_fragment_, event);
  });
  conflicts_.remove_fragments(events.first, events.end);
}

// The events that fired without this readout's credit must not make a required source silent.
// Missed announcements must not make any source silent: it may have got, or answer, none of them.
uint64_t FragmentBuffer::count_expected_fragments(EventNumber first, EventNumber end) const {
  first = std::max(first, is_excluded_ ? gaps_.get_missed_end() : gaps_.get_exempt_end());
  return count_events(first, end) - announced_.count_unanswered(first, end);
}

void FragmentBuffer::start_timeouts(EventNumber end_event, Time now) {
  const EventNumber first = std::max(timeouts_.get_triggered_end(), index_.get_end_event());
  timeouts_.advance_clock(!is_full(), now);
  if (end_event > get_credit_limit()) expect_gaps(now);
  if (expects_gaps(now)) gaps_.expect_below(end_event);
  gaps_.add_triggers(end_event);
  timeouts_.mark_triggered(end_event, count_expected_fragments(first, end_event));
}

// A fragment whose stamp is unknown may be wild or stale. It shows a gap before it only if its
// event has been triggered, and the source's latest fragments all lie beyond the gap too.
void FragmentBuffer::find_overtaken_events() {
  // A counter that lags reaches these events only with further triggers, which may need their
  // credit.
  timeouts_.mark_overtaken(std::min(sampler_.get_misnumbered_end(), timeouts_.get_triggered_end()));
  if (needs_announcements()) return;
  const EventNumber lowest = std::max(timeouts_.get_overtaken_end(), highest_released_fragment_);
  const EventNumber source_position = std::ranges::min(recent_events_);
  if (source_position <= timeouts_.get_overtaken_end()) return;
  // An expected gap may be longer than all requests, which then show no trigger beyond it.
  timeouts_.mark_overtaken(
      std::min({timeouts_.get_triggered_end(), source_position, gaps_.get_expected_end()}));
  EventNumber end = std::min(timeouts_.get_triggered_end(), source_position + 1);
  while (end > lowest && index_.find_fragment(end - 1).empty()) --end;
  timeouts_.mark_overtaken(end > lowest ? end - 1 : std::min(lowest, source_position));
}

// Once the fragment of the last trigger is here, the source has no further one to send.
void FragmentBuffer::resolve_final_events() {
  // No fragment that such a source still sends can enter an event.
  if (has_trigger_stopped_ && is_desynchronized())
    timeouts_.mark_overtaken(timeouts_.get_triggered_end());
  if (!final_event_) return;
  const std::optional<EventNumber> number = position_.find_delivered_number(*final_event_);
  if (!number) return;
  timeouts_.mark_overtaken(*final_event_ + 1);
  // A counter that lags never reaches the last events.
  if (*number + 1 == resolved_below_) expire_below(*final_event_ + 1);
}

bool FragmentBuffer::has_stamp_expired(EventNumber event) const {
  return event < std::max(timeouts_.get_expired_end(), stamp_expired_end_);
}

bool FragmentBuffer::is_stamp_awaited() const {
  if (stamp_requested_end_ == 0) return false;
  const EventNumber event = stamp_requested_end_ - 1;
  return !has_stamp_expired(event) && !index_.find_fragment(event).empty();
}

// A request can wait for a fragment that has no room: later or wild ones have taken it, or the
// block was assigned while the source was down. The next release may depend on that request.
void FragmentBuffer::free_memory_for_request(Time now) {
  if (requested_end_ <= resolved_below_ && !is_stamp_awaited()) return blocked_time_.reset();
  const EventNumber lowest = count_events(kMaxBlockEvents, resolved_below_);
  for (EventNumber event = index_.get_end_event(); is_full_ && event-- > lowest;) {
    if (!pool_.spill_fragment(index_, event)) break;
    pool_.compact_chunks(index_, true);
    is_full_ = pool_.get_free_slot_count() == 0;
  }
  if (!blocked_time_) blocked_time_ = now;
  if (!is_full_ || now - *blocked_time_ < settings_.source_timeout) return;
  blocked_time_.reset();
  if (is_stamp_awaited()) stamp_expired_end_ = stamp_requested_end_;
  if (early_count_ == 0) return;
  EventNumber gap_end = resolved_below_;
  while (index_.find_fragment(gap_end).empty()) ++gap_end;
  expire_below(std::min({gap_end, requested_end_, timeouts_.get_triggered_end()}));
}

void FragmentBuffer::expire_below(EventNumber event) {
  if (event > resolved_below_) expired_end_ = event;
  gaps_.add_losses(index_, resolved_below_, event);
  if (!properties_.needs_triggers && event > resolved_below_) {
    gaps_.add_initial_losses(index_, resolved_below_, std::min(event, limits_.get_accepted_end()));
  }
  resolve_below(event);
}

// Marks the pending events below `event` as lost, and advances to the next pending event.
void FragmentBuffer::resolve_below(EventNumber event) {
  // An early fragment is compared with its announcement first.
  const EventNumber end = needs_announcements() ? announced_.get_end_event() : UINT64_MAX;
  while (resolved_below_ < end) {
    if (early_count_ > 0 && !index_.find_fragment(resolved_below_).empty()) {
      --early_count_;
      ++resolved_below_;
      continue;
    }
    const AnnouncedTriggers::Kind kind = announced_.get_kind(resolved_below_);
    if (kind == AnnouncedTriggers::kUnanswered ||
        (kind == AnnouncedTriggers::kMissed && properties_.needs_triggers)) {
      gaps_.skip_event(resolved_below_);
      event = std::max(event, resolved_below_ + 1);
    }
    event = std::min(released_.find_unreleased(std::max(event, resolved_below_)), end);
    if (event == resolved_below_) break;
    resolved_below_ = early_count_ > 0 ? resolved_below_ + 1 : event;
  }
  index_.shrink_below(resolved_below_);
  sampler_.set_pending_event(is_source_silent_ ? resolved_below_
                                               : std::min(resolved_below_, delivered_end_));
  // A later fragment, even of a released event, shows that the source is not silent.
  const EventNumber first_expected = std::max(
      timeouts_.get_overdue_end(), std::min(resolved_below_, timeouts_.get_overtaken_end()));
  announced_.remove_below(first_expected);
  update_limits();
}

void FragmentBuffer::update_limits() {
  pool_.compact_chunks(index_, resolved_below_ < get_capacity_end());
  is_full_ = pool_.get_free_slot_count() == 0;
  const uint64_t unanswered_count = announced_.count_unanswered(resolved_below_, UINT64_MAX);
  // A front end may spend an entry of its memory on a trigger that it does not answer.
  const EventNumber read_end = resolved_below_ + early_count_;
  limits_.raise_limits(
      {read_end + unanswered_count, read_end, index_.get_count(), requested_end_, mean_size_});
}

}  // namespace talvik
