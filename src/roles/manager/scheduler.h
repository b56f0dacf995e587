#pragma once

#include <deque>
#include <map>

#include "ledger/ledger_state.h"
#include "roles/manager/filter_pool.h"
#include "roles/manager/source_monitor.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Cuts the undecided events into disjoint blocks, assigns them, and picks one outcome for each.
/// Its state is soft: a new manager rebuilds it from the ledger and from the filters.
class Scheduler {
 public:
  Scheduler(const Config& config, Transport& transport, const LedgerState& ledger,
            const SourceMonitor& sources, uint64_t epoch);

  void handle_status(uint16_t filter, FilterStatus status, Time now);
  /// `report` must be well-formed and of the current run.
  void handle_report(uint16_t filter, OutcomeReport report, Time now);
  void handle_return(uint16_t filter, const BlockReturn& block_return);
  void handle_disconnect(uint16_t filter, Time now);
  /// Call after `entry` has been applied to the ledger state.
  void handle_commit(const LedgerEntry& entry);

  /// Assigns what it can, and returns the time at which a partial block is due.
  Time assign_blocks(const SourceMonitor::Progress& progress, bool has_backlog, Time now);
  /// Marks for a further attempt each block whose attempts are all stalled.
  void find_stalled_blocks(bool is_storage_congested, Time now);
  /// Moves to `records` the reported outcomes that the committed state permits.
  void collect_outcomes(std::vector<LedgerRecord>& records);

  EventNumber get_next_event() const { return next_event_; }
  /// The end of the highest block; 0 if there is none.
  EventNumber get_end_event() const {
    return blocks_.empty() ? 0 : blocks_.rbegin()->first + blocks_.rbegin()->second.event_count;
  }
  uint64_t get_hedge_count() const { return hedge_count_; }
  const FilterPool& get_filters() const { return filters_; }
  /// The filter that holds the oldest block, if any does.
  std::optional<uint16_t> find_oldest_holder() const;

 private:
  struct Block {
    uint32_t event_count = 0;
    uint16_t assignment_count = 0;
    bool reported = false;
    bool may_speculate = true;  // Cleared by a speculative attempt, until no holder is left.
    bool is_in_gap = false;     // A source has missed its events, so all of them will be stored.
    std::vector<uint16_t> holders;
    std::vector<uint16_t> failed_filters;
    std::optional<Time> failure_time;  // When a holder disconnected or went silent; for the log.
  };
  using BlockMap = std::map<EventNumber, Block>;

  BlockMap::iterator find_or_adopt_block(EventRange events);
  EventInterval find_unassigned(EventNumber event) const;
  void cut_gap_blocks(const SourceMonitor::Progress& progress);
  uint64_t count_assigned_gap_events() const;
  void assign_waiting_blocks(uint64_t event_bytes, Time now);
  void assign_block(BlockMap::value_type& block, uint16_t filter, uint64_t event_bytes, Time now);
  void remove_holder(BlockMap::value_type& block, uint16_t filter, bool has_failed);
  void cancel_attempts(BlockMap::value_type& block);
  void split_block(BlockMap::value_type& block);
  void drop_blocks_after(EventNumber event);
  bool is_stalled(const BlockMap::value_type& block, uint16_t filter, bool is_storage_congested,
                  Time now);
  bool collect_gaps(const OutcomeReport& report, std::vector<LedgerRecord>& records) const;
  bool is_committable(const OutcomeReport& report) const;

  const Config& config_;
  Transport& transport_;
  const LedgerState& ledger_;
  const SourceMonitor& sources_;
  uint64_t epoch_;
  FilterPool filters_;
  BlockMap blocks_;
  std::set<EventNumber> waiting_blocks_;  // They need a first or a further attempt.
  std::deque<OutcomeReport> reports_;
  EventNumber next_event_;  // Each lower event is decided or in a block.
  EventNumber gap_end_ = 0;
  uint32_t gap_block_size_ = kMaxBlockEvents;
  std::deque<std::pair<EventNumber, Time>> available_times_;
  size_t hedged_block_count_ = 0;
  uint64_t hedge_count_ = 0;
};

}  // namespace talvik
