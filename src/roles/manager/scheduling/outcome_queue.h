#pragma once

#include <deque>

#include "ledger/ledger_state.h"
#include "roles/manager/leadership/entry_size_limit.h"
#include "roles/manager/menus/menu_schedule.h"
#include "roles/manager/scheduling/event_table.h"
#include "roles/manager/scheduling/event_timer.h"
#include "wire/farm_statistics.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Holds the winning outcomes until an entry takes them, and checks each against the committed
/// state at that moment.
class OutcomeQueue {
 public:
  /// The references must outlive the queue. `timer` gets each event that an entry takes.
  OutcomeQueue(const LedgerState& ledger, const RunClock& clock, EventTable& events,
               MenuSchedule& menus, EventTimer& timer, Duration failover_timeout)
      : ledger_(ledger),
        clock_(clock),
        events_(events),
        menus_(menus),
        timer_(timer),
        size_limit_(failover_timeout) {}

  /// Adds `event` of `progress` in `report`. No other outcome of it may be queued or committed.
  void add_rejected(const ProgressReport& report, const AttemptProgress& progress,
                    const RejectedEvent& event, uint16_t filter, uint16_t assignment_count,
                    Time now);
  /// Likewise for every event of `report`.
  void add_stored(OutcomeReport report, Time now) { stored_.push_back({std::move(report), now}); }
  void clear();

  /// Moves the outcomes below `durable_end` to `records`, as far as one entry has room. Returns the
  /// events of those that the committed state refuses, which need another attempt.
  [[nodiscard]] std::vector<EventInterval> collect_records(std::vector<LedgerRecord>& records,
                                                           EventNumber durable_end, Time now);
  /// Adds the wait of the collected outcomes to `statistics`, and returns its mean in seconds.
  std::optional<double> handle_commit(FarmStatistics& statistics, Time now);

 private:
  struct Rejected {
    EventNumber first_event = 0;
    uint64_t payload_bytes = 0;
    Time report_time;
    uint16_t filter = 0;
    uint16_t assignment_count = 0;
    uint16_t event_count = 0;
    bool starts_block = false;

    RejectedRange get_range() const {
      return {{first_event, first_event + event_count}, filter, assignment_count};
    }
  };
  // What the reports of only some rejected events have.
  struct RejectionDetails {
    PathList fired_paths;
    std::optional<ReportedTimes> times;
  };
  // The outcomes that can share a record.
  struct RejectedGroup {
    uint64_t trigger_incarnation = 0;
    std::vector<SourceId> masked_sources;
    uint64_t menu_id = 0;
    std::vector<SourceId> exempt_sources;
    std::vector<Rejected> arrivals;  // Since the last entry.
    std::deque<Rejected> outcomes;   // The earlier ones, sorted.
    std::map<EventNumber, RejectionDetails> details;
  };
  struct Stored {
    OutcomeReport report;
    Time report_time;
  };

  size_t get_max_rejected_bytes() const;
  bool has_room(size_t max_bytes) const;
  void collect_rejected(RejectedGroup& group, std::vector<LedgerRecord>& records,
                        EventNumber durable_end, size_t max_bytes);
  void count_rejected(RejectedGroup& group, const Rejected& outcome);
  void count_stored(const Stored& stored);
  void collect_stored(std::vector<LedgerRecord>& records, EventNumber durable_end);
  bool collect_gaps(const OutcomeReport& report, std::vector<LedgerRecord>& records) const;
  bool is_current(EventInterval events, uint64_t trigger_incarnation,
                  const std::vector<SourceId>& masked_sources, uint64_t menu_id) const;
  bool is_committable(const OutcomeReport& report) const;
  void count_collected(EventInterval events, Time report_time);

  const LedgerState& ledger_;
  const RunClock& clock_;
  EventTable& events_;
  MenuSchedule& menus_;
  EventTimer& timer_;
  EntrySizeLimit size_limit_;
  std::vector<RejectedGroup> rejected_;
  std::deque<Stored> stored_;
  std::vector<EventInterval> refused_events_;
  Time collection_time_;
  size_t collected_bytes_ = 0;
  uint64_t collected_event_count_ = 0;
  std::chrono::duration<double> collected_time_sum_{};  // Of their report times.
};

}  // namespace talvik
