#pragma once

#include <map>
#include <set>

#include "base/moving_average.h"
#include "roles/filter/attempt.h"
#include "roles/filter/event_sampler.h"
#include "roles/filter/filter_settings.h"
#include "roles/filter/histogram_accumulator.h"
#include "roles/filter/pool/slot_borrower.h"
#include "roles/filter/replication/batch_writer.h"
#include "roles/filter/report_sender.h"

namespace talvik {

/// Takes each event of a built block through the selection and, if it is kept, through storage,
/// and passes its outcome to the ReportSender. It sets Attempt::kEnded once nothing uses the
/// block's memory.
class BlockSelector {
 public:
  /// The slots count as stalled after at least `hedge_timeout` without a verdict. The references
  /// must outlive the selector.
  BlockSelector(const FilterSettings& settings, SlotBorrower& pool, EventMemory& memory,
                BatchWriter& writer, ReportSender& sender, EventSampler& sampler,
                HistogramAccumulator& histograms);

  /// The builder of `attempt` must be complete.
  void add_block(const std::shared_ptr<Attempt>& attempt, Time now);
  /// Returns false if it has no such block.
  bool cancel_block(AttemptId id);
  /// Returns the stages of the block's events, or null if it has no such block.
  const std::vector<EventStage>* find_stages(AttemptId id) const;

  /// Writes kept events, and ends blocks. Returns the time by which it must be called again.
  Time advance(Time now);

  /// True while every slot is in an unusually long event. Waiting events are then returned.
  bool is_stalled() const { return is_stalled_; }
  /// Returns the share of the filter's memory that is left for fragments, if further blocks bring
  /// as many products as the present ones. The manager counts only fragments.
  uint64_t estimate_byte_credits() const;

 private:
  struct UnwrittenEvent : KeptEvent {
    Verdict verdict;
    SlotTimes times;
    std::optional<SlotOwner> owner;   // Unset if it is not selected.
    std::vector<ByteView> fragments;  // Those to store.
    uint64_t size_bytes = 0;          // Of `fragments` and the products.
  };
  struct Block {
    std::shared_ptr<Attempt> attempt;
    Time build_end_time;
    AttemptTimes times;
    std::vector<MissingRange> missing;
    std::vector<std::vector<SourceId>> exempt_sources;  // By event; see ProgressReport.
    std::vector<uint32_t> payload_sizes;                // By event.
    std::vector<uint32_t> product_sizes;                // By event; empty until one has products.
    std::vector<EventStage> stages;                     // By event.
    uint32_t held_count = 0;                            // The events that have not ended.
    SelectionJob unsubmitted;  // Its events wait for memory for their products.
    SlotBorrower::JobId job = 0;
    uint32_t pool_count = 0;  // The events that the pool has not returned.
    std::vector<UnwrittenEvent> unwritten_events;
    uint64_t unwritten_bytes = 0;
    Time write_time = kNever;  // The deadline of `unwritten_events`.
    std::vector<uint32_t> abandoned_indices;
    bool has_histograms = false;

    std::vector<SourceId> get_exempt_sources(uint32_t index) const {
      return exempt_sources.empty() ? std::vector<SourceId>() : exempt_sources[index];
    }
  };

  void submit_events(Block& block, Time now);
  void cancel_waiting_events();
  void limit_products(Time now);
  void handle_results(Block& block, std::span<const EventResult> results, SlotOwner owner,
                      Time now);
  void add_selection_time(const Block& block, Duration selection_time, Time now);
  void sample_event(Block& block, uint32_t index, uint16_t flags, const PathList& paths, Time now);
  void keep_event(Block& block, UnwrittenEvent event, Time now);
  void end_event(Block& block, uint32_t index);
  void schedule_write(Block& block, Time write_time);
  void write_batches(Block& block, Time now);
  void return_events(Block& block);
  void change_pool_count(int64_t change, Time now);
  Time check_stall(Time now);

  Duration stall_timeout_;
  Duration latency_limit_;
  SlotBorrower& pool_;
  EventMemory& memory_;
  BatchWriter& writer_;
  ReportSender& sender_;
  EventSampler& sampler_;
  HistogramAccumulator& histograms_;
  std::map<AttemptId, Block> blocks_;
  std::vector<AttemptId> changed_blocks_;             // Since the last `advance`.
  std::set<std::pair<Time, AttemptId>> write_times_;  // Each Block::write_time but kNever.

  int64_t pool_count_ = 0;
  Time pool_change_time_;
  Duration busy_time_{};  // Of the slots, since the last verdict.
  Time verdict_time_;     // Of the last verdict, or when a slot was last free.
  MovingAverage selection_seconds_;
  bool is_stalled_ = false;
  // While it is set, no event starts. That ends once the products take at most this many bytes.
  std::optional<size_t> resume_product_bytes_;
};

}  // namespace talvik
