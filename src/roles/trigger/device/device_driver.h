#pragma once

#include <memory>

#include "plugin/interface/trigger_device.h"
#include "roles/common/run_time_bound.h"
#include "roles/trigger/accounting/chunk_builder.h"
#include "roles/trigger/device/evidence_collector.h"
#include "roles/trigger/record/record_queue.h"
#include "roles/trigger/trigger_settings.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Takes a TriggerDevice through the rest of one run, for the process that holds the reservation.
class DeviceDriver {
 public:
  /// The end of the trigger record, from which the run continues.
  struct Origin {
    ChunkBuilder builder;
    uint64_t& transition_sequence;  ///< The last one that the device has got, in any run.
    bool is_paused = false;
    bool ends_run = false;
    CounterCorrections corrections;
    Duration unmeasured_time{};  ///< The run's dead time with the cause BusyCause::kUnmeasured.
  };

  struct Conditions {
    const ManagerStatus& status;
    const TriggerControl& control;
    std::optional<EventNumber> credit_limit;  ///< Unset until every required readout has answered.
    BusyCause busy_cause;
    Duration status_age;
    Duration start_time;  ///< Of a run clock that starts now. Above 0, the start is late.
    std::optional<Duration> previous_clock;  ///< The run clock as other nodes have kept it.
    bool is_start_time_measured = false;     ///< Then no earlier run clock is above `start_time`.
    bool is_storage_limited = false;         ///< Not the readouts' buffers have set `credit_limit`.
    bool is_source_hold = false;             ///< Any credit is only for a test trigger.
    bool needs_final_count = false;          ///< The device is to be held, as for a resync.
  };

  virtual ~DeviceDriver() = default;

  /// Brings the device to the state that `conditions` ask for, and reads it. Returns the interval
  /// until the next call.
  virtual Duration poll_device(const Conditions& conditions, Time now) = 0;
  void flush_chunk() { builder_.flush_chunk(); }
  RunPauses find_pauses(const Conditions& conditions, Time now) const;

  /// Unset until the clock has started, and for an interrupted run.
  std::optional<Duration> get_run_time(Time now) const { return clock_.get_run_time(now); }
  const talvik_trigger_counters& get_counters() const { return builder_.get_counters(); }
  EventNumber get_next_event() const { return get_counters().next_event; }
  /// Like get_next_event, but with the readings that have not been checked yet.
  EventNumber get_latest_count() const {
    return std::max(get_next_event(), latest_counters_.next_event);
  }
  /// The resyncs that the device has completed. Unset while it may have fired unknown events.
  std::optional<uint32_t> get_resync_count() const { return resync_count_; }
  /// Set while the device is paused or held: its trigger counter, read after it confirmed that.
  std::optional<EventNumber> get_final_count() const { return final_count_; }
  /// True once the run's last chunk is closed, and the clock is either running or lost.
  bool is_finished() const { return is_finished_; }
  /// True if every counted event has fired, even without a run clock: the device fires no more.
  bool has_stopped_firing() const { return is_finished_ || is_draining_; }
  /// True if hardware is busy for lack of credit, although it may have some left.
  bool needs_credit() const { return needs_credit_; }
  /// The time at which the device last gave new counters.
  Time get_reading_time() const { return reading_time_; }
  const std::string& get_error() const { return error_; }
  /// Sets `start_delay`, `reading_error`, `credit`, `unmask_id` and `unmask_event`.
  void fill_status(TriggerStatus& status, Time now) const;

 protected:
  DeviceDriver(const TriggerSettings& settings, TriggerDevice& device, Origin origin, Time now);

  /// True if the record or the ledger shows that an earlier process started the run clock.
  bool has_run_started(const Conditions& conditions) const;
  /// Begins or repeats the transition `kind`, and returns the device's result.
  int apply_transition(uint32_t kind, const Conditions& conditions,
                       const talvik_trigger_counters& counters, Time now);
  /// Makes the next `apply_transition` a new transition, also if it has the kind of the last.
  void reset_mode();
  uint64_t get_sequence() const { return sequence_; }
  /// Returns the device's result. Its new records then wait for `add_reading`.
  int read_counters(talvik_trigger_counters& counters, Time now);
  void update_credit(const Conditions& conditions);
  void add_reading(const talvik_trigger_counters& counters, std::optional<BusyCause> cause,
                   Time now, const PauseEvidence& pause_evidence = {});
  void finish_run();

  const TriggerSettings& settings_;
  TriggerDevice& device_;
  ChunkBuilder builder_;
  RunTimeBound clock_;
  std::optional<uint32_t> resync_count_;
  uint32_t mode_ = 0;  // RESUME, PAUSE, HOLD or STOP; 0 while it is unknown.
  bool was_paused_;    // At the end of the last reading.
  bool needs_credit_ = false;
  CounterCorrections corrections_;
  bool has_record_ended_;
  bool is_draining_ = false;  // Only fragments that have yet to arrive can add events.
  Time reading_time_;
  talvik_trigger_counters latest_counters_{};  // Accepted or not.
  std::string error_;
  ReadingErrors reading_errors_;
  RecordQueue records_{reading_errors_, settings_.types};
  std::optional<EventNumber> final_count_;
  EventNumber highest_limit_ = 0;  // That this process has written.
  std::optional<uint64_t> credit_;
  uint64_t unmask_id_ = 0;  // See TriggerStatus.
  EventNumber unmask_event_ = 0;

 private:
  bool is_finished_ = false;
  uint32_t pending_kind_ = 0;
  uint64_t& sequence_;
};

/// For a device with a clock and counters of its own, which outlive this process.
/// `is_first_process` means that no other one has held the run's reservation. `evidence` must
/// outlive the driver.
std::unique_ptr<DeviceDriver> create_hardware_driver(const TriggerSettings& settings,
                                                     TriggerDevice& device,
                                                     EvidenceCollector& evidence,
                                                     DeviceDriver::Origin origin,
                                                     bool is_first_process, Time now);
/// For a device that implements TriggerDevice::schedule_triggers.
std::unique_ptr<DeviceDriver> create_software_driver(const TriggerSettings& settings,
                                                     TriggerDevice& device,
                                                     DeviceDriver::Origin origin, Time now);

}  // namespace talvik
