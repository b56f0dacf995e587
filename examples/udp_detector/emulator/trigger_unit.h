#pragma once

#include <deque>
#include <random>

#include "emulator/trigger_line.h"
#include "emulator/trigger_log.h"

namespace udp_detector {

/// Offers triggers at random filled crossings, and fires those that the credit limit allows.
class TriggerUnit {
 public:
  /// Writes a CSV row to `log` for each trigger, veto, command, and interval without credit.
  TriggerUnit(double rate_hz, uint64_t seed, TriggerLine& line, TriggerLog& log);

  /// Offers the triggers up to the monotonic time `now_ns`. Returns true if it fired any.
  bool advance_time(int64_t now_ns);
  /// Executes `command` at the time of the last `advance_time`, unless it is outdated.
  void execute_command(const Command& command);
  /// The status has the records that follow the oldest `skipped_count`.
  Status get_status(size_t skipped_count) const;
  uint64_t get_first_record() const { return status_.first_record; }
  /// In each run, the clock steps forward by `length_ns` when it reaches `time_ns`.
  void set_clock_step(int64_t time_ns, int64_t length_ns);
  /// From `time_ns` of each run, an input of its own keeps the unit busy for `length_ns`.
  void set_busy_period(int64_t time_ns, int64_t length_ns);
  /// Makes a trigger a calibration trigger once in `interval_ns`, or later if that has no credit.
  void set_calibration_interval(int64_t interval_ns) { calibration_interval_ns_ = interval_ns; }

 private:
  struct Acknowledgement {
    uint64_t end_event;
    int64_t host_time_ns;
  };

  void acknowledge_records(uint64_t end_event);
  void start_run(const Command& command);
  void set_mode(Operation mode);
  void reset_front_ends(uint64_t counter);
  int64_t draw_next_crossing();
  void skip_crossings(int64_t time_ns);
  void step_clock();
  void offer_trigger();
  uint16_t choose_type(int64_t time_ns);
  void count_time(int64_t end_ns);
  bool is_live() const;
  void write_row(std::string_view kind, int64_t time_ns, uint64_t value, int type = 0);

  std::mt19937_64 random_;
  std::geometric_distribution<int64_t> bunch_gaps_;
  TriggerLine& line_;
  TriggerLog& log_;
  Status status_{};
  Operation mode_ = Operation::kStop;
  uint64_t credit_limit_ = 0;
  uint64_t calibration_credit_start_ = 0;
  uint64_t calibration_credit_ = 0;
  int64_t calibration_interval_ns_ = INT64_MAX;
  int64_t calibration_time_ns_ = 0;          // Of the last one.
  std::deque<uint64_t> calibration_events_;  // The latest ones.
  int64_t now_ns_ = 0;
  int64_t clock_origin_ns_ = 0;
  int64_t busy_start_ns_ = 0;
  int64_t busy_end_ns_ = 0;
  int64_t step_time_ns_ = INT64_MAX;
  int64_t step_length_ns_ = 0;
  bool has_stepped_ = false;  // In this run.
  int64_t bunch_count_ = 0;   // The filled crossings before `next_crossing_`.
  int64_t next_crossing_ = 0;
  TriggerLine::Pulse next_pulse_;
  std::deque<Record> records_;                    // They end at `status_.next_event`.
  std::deque<Acknowledgement> acknowledgements_;  // Of the records that are still kept.
  int64_t host_time_ns_ = 0;  // A clock that advances only while commands arrive.
  int64_t command_time_ns_ = 0;
};

}  // namespace udp_detector
