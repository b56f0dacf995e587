// The boundary between the filter and its selection.
#pragma once

#include <functional>

#include "format/fragment.h"

namespace talvik {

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
  /// Another filter selects the same events and does the retries, so none is started twice here.
  bool is_speculative = false;
};

struct Verdict {
  uint64_t paths = 0;  ///< After prescales; 0 means reject.
  bool error = false;  ///< The selection failed, threw, crashed or exceeded its timeout.
};

struct SelectionResult {
  std::vector<Verdict> verdicts;  ///< One for each of SelectionJob::event_indices.
  Duration busy_time{};           ///< The sum over the events, divided by the slot count.
  bool is_abandoned = false;      ///< A speculative job needed a retry; `verdicts` are invalid.
};

/// Runs the selection on events in memory that it shares with the filter.
class SelectionPool {
 public:
  using Callback = std::function<void(SelectionResult, Time now)>;

  virtual ~SelectionPool() = default;
  /// The filter's event memory: page-aligned, and constant for the life of the pool.
  virtual MutableByteView get_event_memory() = 0;
  /// Starts jobs in order. The job's memory stays unchanged until `callback`, which runs exactly
  /// once, later, on the filter's thread, whatever the selection does.
  virtual void submit(SelectionJob job, Callback callback) = 0;
};

}  // namespace talvik
