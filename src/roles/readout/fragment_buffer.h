#pragma once

#include <array>

#include "roles/readout/announced_triggers.h"
#include "roles/readout/conflicting_fragments.h"
#include "roles/readout/credit_limits.h"
#include "roles/readout/expected_gaps.h"
#include "roles/readout/fragment_sampler.h"
#include "roles/readout/fragment_store.h"
#include "roles/readout/fragment_timeouts.h"
#include "roles/readout/raw_fragment_queue.h"
#include "roles/readout/recovered_fragments.h"
#include "roles/readout/released_events.h"
#include "roles/readout/source_position.h"
#include "wire/readout_messages.h"

namespace talvik {

/// The fragments of one source in one run. Each event is pending, then held or lost, then released.
/// A fragment is stored when it arrives, in any order, whether or not its trigger is known. The
/// filter verifies its checksum and stamp, from end to end. An event that the source does not
/// answer counts as lost once it is announced; a filter that knows its type ignores that.
class FragmentBuffer {
 public:
  struct ReadResult {
    size_t fragment_count = 0;
    size_t discarded_count = 0;   ///< A part of `fragment_count`.
    bool has_more_input = false;  ///< The call ended only to bound its duration.
  };

  /// What outlasts a resync or a restart: the fragments of the undecided events before it.
  struct Contents {
    FragmentIndex index;
    ConflictingFragments conflicts;
    RecoveredFragments recovered;
    std::optional<MovingAverage> mean_size;
    /// A slow source that was masked has yet to reach the resync.
    EventNumber delivered_end = UINT64_MAX;
    std::vector<EventInterval> unverified_events;  ///< See get_verified_end.
  };

  /// Starts at `first_event`; lower events are lost unless `contents` has them. With a `run` of 0
  /// it discards every new fragment. `raw` gets those that are late or contradict their
  /// triggers. The references must outlive the buffer. Its fragments stay in `pool` until `close`.
  FragmentBuffer(const BufferSettings& settings, FragmentSource& source, ChunkPool& pool,
                 const ReleasedEvents& released, RawFragmentQueue& raw, RunNumber run,
                 EventNumber first_event, std::optional<Contents> contents = {});
  FragmentBuffer(const FragmentBuffer&) = delete;
  FragmentBuffer& operator=(const FragmentBuffer&) = delete;

  RunNumber get_run() const { return run_; }
  /// True if the source needs the triggers, or the buffer needs their types.
  bool needs_announcements() const {
    return properties_.needs_triggers || settings_.answered_types.is_partial();
  }
  /// Each lower event is held, lost or released.
  EventNumber get_resolved_below() const { return resolved_below_; }
  /// It holds no fragment of this or a later event.
  EventNumber get_held_end() const { return index_.get_end_event(); }
  /// For a source that needs_verification: each lower fragment was compared with its trigger. One
  /// that was not may have the number of an event that the source does not answer. No outcome then
  /// lacks it, so its release saves it raw.
  EventNumber get_verified_end() const;
  bool needs_verification() const {
    return settings_.answered_types.is_partial() && !properties_.needs_triggers;
  }
  EventNumber get_gap_end() const { return gaps_.get_gap_end(); }
  EventNumber get_capacity_end() const { return limits_.get_capacity_end(); }
  EventNumber get_credit_limit() const { return limits_.get_credit_limit(); }
  uint64_t get_held_count() const { return index_.get_count(); }
  bool has_credit_in_extension() const { return limits_.needs_extension(); }
  /// True if an event that is known to have been triggered is pending.
  bool has_pending_events() const { return resolved_below_ < timeouts_.get_triggered_end(); }
  /// Returns the time for which a source that has recently lost a fragment has delivered no later
  /// one. Returns 0 for any other source.
  Duration get_silence_after_loss() const;
  /// Follows the highest plausible fragment that this buffer has read, or is 0.
  EventNumber get_received_end() const { return received_end_; }
  const SourcePosition& get_position() const { return position_; }
  /// It sees each fragment that is read. The caller gives it the triggers.
  FragmentSampler& get_sampler() { return sampler_; }
  /// True if it has no room for a fragment, or for a raw copy of one. It then does not read.
  bool is_full() const { return is_full_ || (raw_.is_full() && is_saving_raw()); }
  /// The time for which an event has been pending, unless the source has delivered any fragment.
  Duration get_initial_silence() const;
  /// True if the source has delivered nothing, or only corrupt fragments, for `source_timeout`.
  bool is_source_silent() const { return is_source_silent_ || sampler_.is_source_corrupt(); }
  /// True if the sampler needs the stamps of all triggers, and not only of the latest.
  bool needs_all_stamps() const { return is_excluded_ || sampler_.get_misnumbered_count() > 0; }
  /// Whether the latest fragments have agreed with their triggers.
  SampleResult get_verification_result() const;
  /// True if enough of them have contradicted their triggers to justify a resync.
  bool is_desynchronized() const;
  uint32_t get_mean_fragment_bytes() const { return static_cast<uint32_t>(mean_size_.get_value()); }

  /// With `stamp`, a fragment with that stamp is preferred, and is awaited until the event's
  /// timeout. The bytes are valid until the next call of a method that is not const.
  FragmentLookup find_fragment(EventNumber event, std::optional<Duration> stamp = {}) const;

  /// Notes consecutive `triggers`, and passes those that it answers to a source that needs them.
  /// They must follow those of the last call, or start at the argument of skip_to. Returns the
  /// number of held fragments that they contradict, which are discarded.
  size_t add_triggers(std::span<const talvik_trigger> triggers, Time now);
  /// If triggers below `event` were missed, returns true. Their events are lost, unless a front end
  /// pushes their fragments within `gap_timeout`.
  bool skip_to(EventNumber event);
  /// Starts the timeouts of the events below `end_event`, which are all that have been triggered so
  /// far. With needs_announcements, only add_triggers does so.
  void mark_triggered(EventNumber end_event, Time now);
  /// Notes the `stamp` of the latest known trigger, that of `event`. `is_final` means that the
  /// trigger has stopped firing, so that no later fragment will show a gap.
  void mark_last_trigger(EventNumber event, Duration stamp, bool is_final);
  /// See EvidenceRequest::fired_event.
  void mark_fired_event(FragmentStamp fired) {
    if (!properties_.needs_triggers) position_.add_fired_event(fired, resolved_below_);
  }
  /// Notes the last trigger before this process has joined the run.
  void set_previous_trigger(FragmentStamp trigger) { previous_trigger_ = trigger; }
  /// Like mark_triggered, for events that a filter waits for. A full buffer makes room for them.
  void mark_requested(EventNumber end_event, Time now);
  /// Records that a filter waits for a fragment of `event` with another stamp than the held one. A
  /// full buffer makes room for that too.
  void mark_stamp_requested(EventNumber event) { stamp_requested_end_ = event + 1; }
  /// Records that a hardware trigger has fired, or may soon fire, events for which this buffer
  /// granted no credit. Their loss is a gap, like that of a missed announcement.
  void expect_gaps(Time now);
  bool expects_gaps(Time now) const { return gaps_.is_period_open(now); }
  /// Records whether the source is down or masked, so that the trigger ignores its credit.
  void set_excluded(bool is_excluded, Time now);
  /// Records whether an undecided or future event needs the source. Only then does its progress
  /// restart the timeouts, so that a mask of all those events ends the wait for a slow source.
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
  /// While the source is masked, a fragment that arrives too late is not saved raw.
  void set_masked(bool is_masked) { is_masked_ = is_masked; }
  /// See CreditLimits::set_extended_count.
  void set_extended_count(std::optional<uint64_t> count) {
    if (limits_.set_extended_count(count)) update_limits();
  }
  /// Call it after the usable size of the pool has changed.
  void update_limits();
  /// Takes the fragments that are ready, then marks the events whose timeout has passed as lost.
  ReadResult read_fragments(std::optional<Duration> run_time, Time now);
  /// Frees `events`, which ReleasedEvents::add_state has returned, except for unverified ones and
  /// `missing_events`; see ManagerStatus. The released ones of those move to the raw queue. Returns
  /// the first that stays until a later call, because that queue is too long, or UINT64_MAX.
  EventNumber release_events(std::span<const EventInterval> events, Time now,
                             std::span<const EventInterval> missing_events = {});
  /// Frees the fragments beyond the end of a stopped run, and discards all further ones.
  void close();
  /// Moves the next fragments from `end_event` on, the run's final count, to the raw queue. That
  /// stays empty only if none is left. Returns false while the source may yet deliver fragments
  /// below `missing_end`; see ManagerStatus.
  bool move_raw_tail(EventNumber end_event, EventNumber missing_end);
  /// Moves the fragments from `event` on to the raw queue, and returns their number.
  size_t discard_from(EventNumber event);
  /// Leaves the buffer empty.
  Contents take_contents();

 private:
  void check_early_fragments();
  EventNumber get_plausible_end() const;
  bool is_misplaced_backlog(const FragmentHeader& header) const;
  size_t store_batch(std::span<FragmentHeader* const> fragments, std::optional<Duration> run_time,
                     Time now);
  MutableByteView receive_fragment(FragmentHeader* header);
  bool store_fragment(MutableByteView fragment, bool is_in_pool);
  size_t store_withheld_fragments(EventNumber next_event);
  bool is_saving_raw() const { return !is_masked_ && !is_closed_ && !has_source_finished_; }
  bool discard_fragment(ByteView fragment);
  void discard_withheld_fragments();
  EventNumber move_to_raw_queue(EventInterval events, bool may_wait);
  bool is_backlog_awaited(EventNumber missing_end) const;
  void add_unverified_events(EventInterval events);
  bool verify_fragment(ByteView fragment);
  bool store_conflicting_fragment(ByteView fragment);
  void record_newest_fragment(EventNumber event);
  void record_delivery(EventNumber event, bool is_verified);
  ByteView find_intact_fragment(EventNumber event) const;
  void remove_fragments(EventInterval events, bool are_released = false);
  uint64_t count_expected_fragments(EventNumber first, EventNumber end) const;
  void start_timeouts(EventNumber end_event, Time now);
  void find_overtaken_events();
  void resolve_final_events();
  bool has_stamp_expired(EventNumber event) const;
  bool is_stamp_awaited() const;
  void free_memory_for_request(Time now);
  void expire_below(EventNumber event);
  void resolve_below(EventNumber event);

  BufferSettings settings_;
  FragmentSource& source_;
  SourceProperties properties_;
  ChunkPool& pool_;
  const ReleasedEvents& released_;
  RawFragmentQueue& raw_;
  RunNumber run_;
  FragmentIndex index_;
  RecoveredFragments recovered_;
  ConflictingFragments conflicts_{pool_.get_conflict_area()};
  FragmentTimeouts timeouts_;
  CreditLimits limits_;
  ExpectedGaps gaps_;
  MovingAverage mean_size_;
  SourcePosition position_;
  FragmentSampler sampler_;
  std::optional<EventNumber> final_event_;  // The last trigger, while no further one fires.
  bool has_trigger_stopped_ = false;
  std::optional<FragmentStamp> previous_trigger_;

  EventNumber resolved_below_;
  EventNumber delivered_end_ = resolved_below_;  // Follows the highest plausible fragment.
  EventNumber received_end_ = 0;                 // Likewise, but 0 until this buffer has read one.
  Duration received_clock_{};                    // Of `timeouts_`, when `received_end_` last rose.
  std::optional<Duration> first_pending_clock_;  // Of `timeouts_`, when an event first was pending.
  std::optional<EventNumber> expired_end_;  // Follows the last event whose fragment has timed out.
  size_t early_count_ = 0;                  // Of the held fragments from `resolved_below_` on.
  EventNumber requested_end_ = 0;
  EventNumber stamp_requested_end_ = 0;
  EventNumber stamp_expired_end_ = 0;  // The wait for a lower stamp timed out in a full buffer.
  bool is_gap_expected_ = false;       // As of the current read.
  bool is_excluded_ = false;
  bool is_masked_ = false;
  std::optional<EventInterval> tail_;  // The events that move_raw_tail has yet to pass.
  bool has_source_finished_ = false;   // The count is final, and no further fragment is awaited.
  bool is_awaited_ = true;
  bool is_closed_ = run_ == 0;
  bool is_full_ = false;
  std::optional<Time> blocked_time_;  // Since then it is full, and a request waits.
  bool is_source_silent_ = false;
  bool has_delivery_ = false;  // In the current batch.

  AnnouncedTriggers announced_;
  std::vector<EventInterval> unverified_events_;  // A set. No announcement will verify them.
  std::optional<talvik_trigger> last_answered_trigger_;
  // The latest fragments that agreed with their triggers, or if negative those that did not.
  int64_t verified_count_ = 0;

  // The event numbers of the latest fragments. One wild number does not raise their minimum.
  std::array<EventNumber, 3> recent_events_{};
  EventNumber highest_released_fragment_ = 0;
};

}  // namespace talvik
