#pragma once

#include <map>

#include "roles/manager/scheduling/filter_table.h"

namespace talvik {

/// What the filters report, summed for the diagnosis. One filter's complaint about a peer may be
/// its own fault, so complaints are counted as votes.
struct FilterSummary {
  /// Some of the filters, and the lowest index among them.
  struct Group {
    size_t count = 0;
    uint16_t first_index = 0;
    void add_filter(uint16_t index) {
      if (count++ == 0) first_index = index;
    }
  };
  struct LagVotes {
    size_t count = 0;
    Duration lag_sum{};
    Duration get_mean_lag() const { return lag_sum / static_cast<int64_t>(count); }
  };

  size_t usable_count = 0;   ///< Connected and not excluded. All other fields are of these.
  size_t builder_count = 0;  ///< Without the members of a pool that only lend their slots.
  Group silent;
  Group stalled;
  /// By the peer whose answer is overdue. Its index is BusyCause::kNoIndex if it is one of many.
  std::map<NodeId, size_t> blocked_counts;
  /// The sources that are late for most of the filters that have decided an event lately.
  std::map<SourceId, LagVotes> lag_votes;
  Duration common_lag{};  ///< Of all sources, by the same vote. It adds to `lag_votes`.
  size_t memory_bound_count = 0;
  size_t storage_bound_count = 0;
  double slot_count = 0;
  double occupied_slot_count = 0;  ///< By built events whose verdict is not yet reported.
  double thread_utilization = 0;   ///< This and the next field are means.
  double link_utilization = 0;
};

/// Takes a FilterSummary, in time proportional to the number of filters.
class FilterSurveyor {
 public:
  /// Events wait for `source_count` sources.
  FilterSummary survey_filters(const FilterTable& filters, size_t source_count, Time now);

 private:
  struct Activity {
    uint64_t decided_events = 0;
    Time end_time;
    Time build_end_time;
  };

  std::vector<Activity> activities_;  // By filter.
};

}  // namespace talvik
