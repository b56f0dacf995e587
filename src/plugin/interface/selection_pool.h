// The boundary between the filter and its selection.
#pragma once

#include <functional>
#include <memory>

#include "format/fragment.h"
#include "wire/menu_messages.h"

namespace talvik {

struct HistogramLayout;

/// Locates one fragment in the event memory of a SelectionPool.
struct FragmentLocation {
  static constexpr uint32_t kAbsent = UINT32_MAX;
  uint32_t word_offset = kAbsent;  ///< Of the fragment's header, in units of 8 bytes.
  uint32_t payload_size = 0;
};

struct SelectionJob {
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint32_t event_count = 0;
  uint32_t source_count = 0;
  /// The byte offset in event memory of a FragmentLocation array, indexed by
  /// `source * event_count + event_index`.
  size_t table_offset = 0;
  std::vector<uint32_t> event_indices;  ///< The events to select; not empty.
  /// The SelectionCode to run. If it is not ready, the events are abandoned.
  uint64_t selection_id = kNoSelection;
  static constexpr uint64_t kNoSelection = 0;  ///< Every event gets Verdict::error.
  uint32_t luminosity_block = 0;
  std::vector<TriggerType> trigger_types;  ///< By event index. Empty if all are 0.
  /// By event index; negative or absent if unknown. Only an event without fragments needs it.
  std::vector<Duration> trigger_times;
};

struct Verdict {
  PathList fired_paths;  ///< Before prescales.
  Bytes products;        ///< See parse_products.
  bool error = false;    ///< The selection failed, threw, crashed or exceeded its timeout.
  std::string conditions_version;  ///< Empty if the selection reported none.
  Bytes fills;                     ///< See write_fill. Empty with `error`.
};

/// Every event of the earlier runs, and of the lower luminosity blocks of `run`, has its outcome.
struct alignas(8) RunProgress {
  static constexpr uint32_t kAllBlocks = UINT32_MAX;  ///< The run has stopped.
  RunNumber run = 0;
  uint32_t block_count = 0;
  auto operator<=>(const RunProgress&) const = default;

  bool has_run_ended(RunNumber other) const { return *this >= RunProgress{other, kAllBlocks}; }
};

struct WorkerUsage {
  uint64_t memory_size = 0;        ///< Of all workers, without the event memory.
  uint64_t lost_worker_count = 0;  ///< They crashed, timed out or were killed.
};

/// The end of one event of a job.
struct EventResult {
  uint32_t event_index = 0;  ///< One of SelectionJob::event_indices.
  Verdict verdict;           ///< Invalid if `is_abandoned`.
  /// The event was cancelled before it started, or the selection has no workers left.
  bool is_abandoned = false;
  Duration selection_time{};  ///< For which the event occupied a slot.
};

/// Runs the selection on events in memory that it shares with the filter.
class SelectionPool {
 public:
  using JobId = uint64_t;
  /// `results` is not empty, and is valid during the call. It may call submit and cancel_events.
  using Callback = std::function<void(std::span<const EventResult> results, Time now)>;

  virtual ~SelectionPool() = default;
  /// The filter's event memory: page-aligned, and constant for the life of the pool.
  virtual MutableByteView get_event_memory() = 0;
  virtual void set_selections(const SelectionRequest& request) = 0;
  /// Replaces SelectionStatus::settings_hash.
  virtual void set_settings_hash(uint64_t /*hash*/) {}
  virtual const SelectionStatus& get_status() const = 0;
  /// Has no paths unless the selection has been ready.
  virtual SelectionDescription get_description(uint64_t selection_id) const = 0;
  /// Null unless the selection has been ready, and has booked something.
  virtual std::shared_ptr<const HistogramLayout> get_histogram_layout(
      uint64_t /*selection_id*/) const {
    return nullptr;
  }
  /// Lets the selections hear of the ends of luminosity blocks and runs.
  virtual void set_progress(RunProgress /*progress*/) {}
  virtual WorkerUsage get_usage() const { return {}; }
  /// The slots of the first requested selection, busy ones included; 0 unless it is ready.
  virtual uint32_t get_slot_count() const = 0;
  /// Events start in the order of submission. `callback` runs repeatedly, later, on the filter's
  /// thread, as events are decided. It gets each event exactly once, whatever the selection does.
  /// The job's table, and the fragments of an event, stay unchanged until then.
  virtual JobId submit(SelectionJob job, Callback callback) = 0;
  /// Abandons the events of `job` with an index in [first_index, end_index) that have not started.
  /// They come back through a later callback. Does nothing if the job has ended.
  virtual void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) = 0;
  void cancel_job(JobId job) { cancel_events(job, 0, UINT32_MAX); }
};

}  // namespace talvik
