#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "base/latency_histogram.h"
#include "offline/query/menu_summary.h"
#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {

/// The sums over a luminosity block, a run or several runs.
struct Totals {
  uint64_t triggered = 0;
  uint64_t vetoed = 0;
  OutcomeCounts counts;
  Duration active_time{};  ///< Without pauses.
  std::vector<DeadTime> dead_times;
  Duration uncounted_time{};  ///< The dead time without a count of its vetoes; 0 for one block.

  void add_interval(const TriggerInterval& interval);
  void add_totals(const Totals& other);
  nlohmann::json format_json() const;
};

/// Returns the counts and the dead time of one luminosity block.
nlohmann::json format_luminosity_block(const LuminositySummary& block,
                                       const LuminosityBlockQuality& quality);
/// Returns what the ledger alone says about `run`, with its luminosity blocks.
nlohmann::json format_run_index(const RunIndex& run,
                                const LuminosityBlockSelection& selection = {});

/// The figures of the report for one run or several.
struct Statistics {
  Totals totals;
  uint64_t built_bytes = 0;                           ///< Committed while the trigger ran.
  std::optional<uint64_t> masked_rejected_count = 0;  ///< Unset if it is unknown for a run.
  std::set<Duration> latency_limits;                  ///< Of the runs.
  uint64_t late_count = 0;
  uint64_t accepted_late_count = 0;  ///< Includes accepted events of unknown latency.
  uint64_t unknown_latency_count = 0;
  uint64_t selection_error_count = 0;
  uint64_t unconfirmed_count = 0;  ///< Counted as triggered, which they may not have been.
  bool has_retired_run = false;    ///< The figures that need each outcome are then unknown.
  LatencyHistogram latency;
  LatencyHistogram accepted_latency;
  LatencyHistogram overhead;
  std::map<SourceId, uint64_t> missing_sources;

  void add_statistics(const Statistics& other);
  nlohmann::json format_json() const;
};

/// Computes the statistics of one run from its trigger chunks and its outcomes in event order.
class RunStatistics {
 public:
  /// `run` must outlive it.
  explicit RunStatistics(const RunIndex& run);

  void add_chunk(const TriggerChunk& chunk);
  /// `times` has one element for each event of `block`.
  void add_block(const DecidedBlock& block, std::span<const TriggerTime> times);
  void add_overhead(const LatencyHistogram& overhead) {
    statistics_.overhead.add_samples(overhead);
  }
  /// The trigger record of `luminosity_block` is gone, so the latencies of its events are unknown.
  void add_lost_block(uint32_t luminosity_block) { lost_blocks_.insert(luminosity_block); }
  /// Takes the totals from the run's index, instead of from chunks and blocks.
  void add_summary();
  /// Call it after the last chunk and block.
  void finish_run();

  const Statistics& get_statistics() const { return statistics_; }
  nlohmann::json format_json(const LuminosityBlockSelection& selection) const;
  /// Appends one row for each second of the run to the array `series`.
  void append_series(nlohmann::json& series) const;

 private:
  struct Second {
    uint64_t committed_events = 0;
    uint64_t committed_bytes = 0;
    double triggered = 0;
    double vetoed = 0;
    double dead_seconds = 0;
    double active_seconds = 0;
    Quantiles latency{};
  };

  /// Ends the second and the luminosity block, if `time` is in another one.
  void advance_periods(int64_t second, uint32_t luminosity_block);

  const RunIndex& run_;
  Duration latency_limit_;
  Statistics statistics_;
  std::map<int64_t, Second> seconds_;
  std::map<uint32_t, Quantiles> block_latencies_;
  std::set<uint32_t> lost_blocks_;
  int64_t current_second_ = 0;
  uint32_t current_block_ = 0;
  LatencyHistogram second_latency_;
  LatencyHistogram block_latency_;
  LatencyHistogram recent_latency_;  ///< Since the last change of either period.
};

}  // namespace talvik
