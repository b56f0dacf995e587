#include "service/control/data_quality.h"

#include <cmath>

#include "service/control/status_summary.h"

namespace talvik {
namespace {

constexpr double kBaselineTimeConstantSeconds = 600;
/// A Poisson count with this mean is 0 with a probability of 1e-13.
constexpr double kSignificantCount = 30;
/// Added to the firings of a baseline, to get an upper bound of its mean.
constexpr double kBaselineMargin = 3;

}  // namespace

double FaultCounts::get_fraction(uint64_t count) const {
  return static_cast<double>(count) /
         static_cast<double>(std::max({count, decided_events, uint64_t{1}}));
}

FaultCounts FaultWindow::add_status(const ClusterStatus& status) {
  FaultCounts counts{count_decided_events(status)};
  for (const auto& readout : status.readouts) counts.missing_fragments.push_back(readout.missing);
  for (const auto& filter : status.filters) {
    counts.selection_errors.push_back(filter.selection_errors);
  }
  totals_.push_back(counts);
  if (totals_.size() > kIntervalCount + 1) totals_.pop_front();

  FaultCounts& first = totals_.front();
  first.missing_fragments.resize(counts.missing_fragments.size());
  first.selection_errors.resize(counts.selection_errors.size());
  counts.decided_events = get_increase(first.decided_events, counts.decided_events);
  std::ranges::transform(first.missing_fragments, counts.missing_fragments,
                         counts.missing_fragments.begin(), [](auto before, auto after) {
                           return MissingFragments{
                               get_increase(before.lost, after.lost),
                               get_increase(before.corrupt, after.corrupt),
                               get_increase(before.desynchronized, after.desynchronized)};
                         });
  std::ranges::transform(first.selection_errors, counts.selection_errors,
                         counts.selection_errors.begin(), get_increase);
  return counts;
}

std::vector<PathActivity> PathHistory::add_interval(const ClusterStatus& previous,
                                                    const ClusterStatus& current,
                                                    double interval_s) {
  const auto selected =
      static_cast<double>(get_increase(previous.selected_events, current.selected_events));
  baselines_.resize(current.paths.size());
  std::vector<PathActivity> paths;
  for (size_t index = 0; index < current.paths.size(); ++index) {
    const PathReport& after = current.paths[index];
    const PathReport before = index < previous.paths.size() ? previous.paths[index] : PathReport{};
    const auto fired = static_cast<double>(get_increase(before.fired, after.fired));
    const auto kept = static_cast<double>(get_increase(before.kept, after.kept));
    const PathActivity::Anomaly anomaly = baselines_[index].add_counts(fired, selected, interval_s);
    paths.push_back({after.name, fired / interval_s, kept / interval_s,
                     is_run_in_progress(current) ? anomaly : PathActivity::kNone});
  }
  return paths;
}

bool PathHistory::Baseline::is_overdue() const {
  return fired_count >= kSignificantCount &&
         fired_count * selected_since_firing >= kSignificantCount * selected_count;
}

PathActivity::Anomaly PathHistory::Baseline::add_counts(double fired, double selected,
                                                        double interval_s) {
  if (fired == 0) {
    selected_since_firing += selected;
    return is_overdue() ? PathActivity::kSilent : PathActivity::kNone;
  }
  const double earlier_count = selected_count + selected_since_firing;
  if (earlier_count > selected) {
    const double expected = (fired_count + kBaselineMargin) * selected /
                            (fired_count >= kSignificantCount ? selected_count : earlier_count);
    if (fired > kFloodFactor * expected + kSignificantCount) return PathActivity::kFlooding;
  }
  const bool was_silent = is_overdue();
  const double decay = std::exp(-interval_s / kBaselineTimeConstantSeconds);
  fired_count = fired_count * decay + fired;
  selected_count = (was_silent ? selected_count : earlier_count) * decay + selected;
  selected_since_firing = 0;
  return PathActivity::kNone;
}

}  // namespace talvik
