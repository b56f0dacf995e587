#pragma once

#include <span>
#include <vector>

#include "config/tables/trigger_config.h"
#include "plugin/interface/trigger_device.h"
#include "roles/trigger/device/reading_errors.h"

namespace talvik {

/// The trigger records that wait for the counters that count them. They ascend strictly in event
/// and time: a record that contradicts its neighbours is discarded, and its event has no record.
/// The counters decide between a new record and several queued ones.
class RecordQueue {
 public:
  /// Unless `types` is empty, a record of any other type but 0 gets kUnknownTriggerType. Both
  /// arguments must outlive the queue.
  explicit RecordQueue(ReadingErrors& errors, std::span<const TriggerTypeConfig> types = {})
      : errors_(errors), types_(types) {}

  /// Appends the new records of `device`, which must follow the counters `previous`. `latest` are
  /// the unchecked counters that the device has just given.
  void read_records(TriggerDevice& device, const talvik_trigger_counters& previous,
                    const talvik_trigger_counters& latest, Time now);
  /// Discards the records below `end_event` that are later than `time_ns`.
  void discard_late_records(EventNumber end_event, int64_t time_ns, Time now);
  /// Removes the records that cannot follow `counters`.
  void release_records(const talvik_trigger_counters& counters, Time now);

  std::span<const talvik_trigger_record> get_records() const { return records_; }
  /// After the last record, or 0 if there is none.
  EventNumber get_end_event() const { return records_.empty() ? 0 : records_.back().event + 1; }
  /// Returns the records from `first_event` on that are not later than `time_ns`.
  std::span<const talvik_trigger_record> find_records(EventNumber first_event,
                                                      int64_t time_ns) const;
  /// Returns the first event from `first_event` on that has no record by `time_ns`.
  EventNumber find_recorded_end(EventNumber first_event, int64_t time_ns) const;
  uint64_t count_records(EventNumber first_event, EventNumber end_event) const;

 private:
  void add_record(const talvik_trigger_record& record, const talvik_trigger_counters& previous,
                  const talvik_trigger_counters& latest, Time now);
  void check_type(talvik_trigger_record& record, Time now);
  void report_record(const talvik_trigger_record& record, Time now);

  ReadingErrors& errors_;
  std::span<const TriggerTypeConfig> types_;
  std::vector<talvik_trigger_record> records_;
  // They contradict several of `records_`, and wait until the counters have reached them.
  std::vector<talvik_trigger_record> contradicted_;
};

}  // namespace talvik
