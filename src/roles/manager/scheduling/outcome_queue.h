#pragma once

#include <deque>

#include "ledger/ledger_state.h"
#include "roles/manager/leadership/entry_size_limit.h"
#include "roles/manager/menus/menu_schedule.h"
#include "wire/farm_statistics.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Holds the winning outcomes until an entry takes them, and checks each against the committed
/// state at that moment.
class OutcomeQueue {
 public:
  OutcomeQueue(const LedgerState& ledger, MenuSchedule& menus, Duration failover_timeout)
      : ledger_(ledger), menus_(menus), size_limit_(failover_timeout) {}

  /// Adds `event` of `report`. No other outcome of it may be queued or committed.
  void add_rejected(const ProgressReport& report, const RejectedEvent& event, uint16_t filter,
                    uint16_t assignment_count, Time now);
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
    RejectedRange range;
    uint64_t payload_bytes = 0;
    Time report_time;
    bool starts_block = false;
    std::vector<std::pair<EventNumber, PathList>> fired_paths;  // Of the events that have any.
  };
  // The outcomes that can share a record.
  struct RejectedGroup {
    uint64_t trigger_incarnation = 0;
    std::vector<SourceId> masked_sources;
    uint64_t menu_id = 0;
    std::vector<SourceId> exempt_sources;
    std::deque<Rejected> outcomes;
    ptrdiff_t sorted_count = 0;  // The first outcomes, which earlier entries had no room for.
  };
  struct Stored {
    OutcomeReport report;
    Time report_time;
  };

  size_t get_max_rejected_bytes() const;
  bool has_room(size_t max_bytes) const;
  void collect_rejected(RejectedGroup& group, std::vector<LedgerRecord>& records,
                        EventNumber durable_end, size_t max_bytes);
  void collect_stored(std::vector<LedgerRecord>& records, EventNumber durable_end);
  bool collect_gaps(const OutcomeReport& report, std::vector<LedgerRecord>& records) const;
  bool is_current(EventInterval events, uint64_t trigger_incarnation,
                  const std::vector<SourceId>& masked_sources, uint64_t menu_id) const;
  bool is_committable(const OutcomeReport& report) const;
  void count_collected(EventInterval events, Time report_time);

  const LedgerState& ledger_;
  MenuSchedule& menus_;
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
