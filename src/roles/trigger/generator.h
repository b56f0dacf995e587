#pragma once

#include <functional>

#include "format/trigger_record.h"
#include "roles/trigger/schedule.h"

namespace talvik {

/// Offers the scheduled triggers of one run, vetoes those without credit, and cuts the result into
/// the chunks of the trigger record.
class Generator {
 public:
  struct Conditions {
    bool paused = false;
    EventNumber credit_limit = 0;
    NodeId busy_cause;  ///< Charged with the time during which the credit is used up.
  };

  /// Continues at the end of `previous`, in the luminosity block that it names. A `duration` of 0
  /// means until `finish`.
  Generator(const Config& config, RunNumber run, Duration duration, const TriggerInterval& previous,
            std::function<void(TriggerChunk)> on_chunk);

  EventNumber get_next_event() const { return chunk_.interval.end_event; }
  Duration get_end_time() const { return chunk_.interval.end_time; }
  bool is_finished() const { return finished_; }

  void offer_until(Duration time, const Conditions& conditions);
  /// Records that the events below `end_event` were issued, at times that are no longer known.
  /// After `finish`, they form a further luminosity block, which ends the run again.
  void recover_events(EventNumber end_event);
  void finish();
  /// For a run whose record has already ended.
  void set_finished() { finished_ = true; }

 private:
  void offer_segment(Duration end_time, const Conditions& conditions);
  void close_chunk(bool ends_luminosity_block);

  Duration luminosity_block_;
  Duration duration_;
  TriggerSchedule schedule_;
  Duration next_time_;
  std::function<void(TriggerChunk)> on_chunk_;
  TriggerChunk chunk_;
  bool finished_ = false;
};

}  // namespace talvik
