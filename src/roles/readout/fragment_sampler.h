#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/types.h"
#include "format/fragment.h"

namespace talvik {

/// Compares the fragments of a source with the known triggers as they are read, whether or not the
/// buffer keeps them. The latest trigger of each ManagerStatus suffices to suspect a wrong count.
/// Confirming that, and proving the source healthy, need the stamps of all triggers
/// (journal/bugs/07-05-missed-trigger-in-overload.md).
class FragmentSampler {
 public:
  /// A fragment may arrive up to `source_timeout` after its trigger, or while its event is pending.
  explicit FragmentSampler(Duration source_timeout) : source_timeout_(source_timeout) {}

  /// `header` is followed by its payload. `run_time` is the run clock at the time of the read.
  void add_fragment(const FragmentHeader& header, std::optional<Duration> run_time, Time now);
  /// Notes the `stamps` of the consecutive triggers from `first_event` on.
  void add_triggers(EventNumber first_event, std::span<const Duration> stamps);

  /// The known stamps of the events below `event` may be outdated, so another one is no mismatch.
  void ignore_mismatches_below(EventNumber event) {
    outdated_end_ = std::max(outdated_end_, event);
  }
  /// The buffer waits for no event below `event`. A slow source is that far behind.
  void set_pending_event(EventNumber event) { pending_event_ = event; }

  /// Follows the last known trigger.
  EventNumber get_trigger_end() const { return triggers_.empty() ? 0 : triggers_.back().event + 1; }
  /// The fragments that have contradicted a trigger since the last one that agreed with its own.
  uint64_t get_misnumbered_count() const { return misnumbered_count_; }
  /// Follows the last event whose stamp came with another event number, so that it has no fragment.
  EventNumber get_misnumbered_end() const { return misnumbered_end_; }
  /// True if the latest samples were valid, and the source still delivers.
  bool has_proved_healthy() const;
  /// Makes has_proved_healthy ignore the samples so far.
  void restart_proof() { valid_count_ = 0; }
  /// True if a sample has had the right number, stamp and checksum since the last call.
  bool take_valid_sample();
  /// True if all samples of `source_timeout` have had wrong checksums.
  bool is_source_corrupt() const;

 private:
  struct Trigger {
    EventNumber event = 0;
    Duration stamp{};
  };
  struct Fragment {
    EventNumber event = 0;
    Duration stamp{};
    bool is_sample = false;  // Its checksum was verified.
    bool is_stray = false;   // Its stamp is far from the time of its arrival.
  };

  bool verify_checksum(const FragmentHeader& header, Time now);
  bool is_awaited(const Fragment& fragment) const;
  bool precedes_last_trigger(const Fragment& fragment) const;
  void compare_fragment(const Fragment& fragment);
  bool mark_misnumbered(Duration stamp);
  void add_match(const Fragment& fragment);
  void add_mismatch(const Fragment& fragment);
  void add_suspect(const Fragment& fragment);
  void check_overdue_fragments();

  Duration source_timeout_;
  std::deque<Trigger> triggers_;          // Ascending in both fields.
  std::array<Trigger, 2> neighbors_{};    // In `triggers_`, around a recent fragment.
  std::deque<Fragment> early_fragments_;  // They follow the last known trigger.
  std::optional<Duration> sample_stamp_;  // Of the last sample.
  EventNumber pending_event_ = 0;
  EventNumber outdated_end_ = 0;
  Time read_time_;
  Time suspect_time_;  // Of the last suspect fragment that was counted.
  uint64_t misnumbered_count_ = 0;
  EventNumber misnumbered_end_ = 0;
  std::optional<Duration> misnumbered_stamp_;  // Of a fragment that came before its trigger.

  uint64_t valid_count_ = 0;
  bool has_valid_sample_ = false;
  EventNumber matched_event_ = 0;  // Of the last fragment that agreed with its trigger.
  Duration max_delay_{};           // Of such a fragment, since `valid_count_` was 0.

  uint64_t corrupt_count_ = 0;  // Of the samples since the last right checksum.
  Time first_corrupt_time_;
  Time last_corrupt_time_;
};

}  // namespace talvik
