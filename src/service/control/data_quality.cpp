#include "service/control/data_quality.h"

#include <cmath>
#include <utility>

#include "service/control/status_summary.h"

namespace talvik {
namespace {

constexpr double kBaselineTimeConstantSeconds = 600;
/// A Poisson count with this mean is 0 with a probability of 1e-13.
constexpr double kSignificantCount = 30;
/// Added to the firings of a baseline, to get an upper bound of its mean.
constexpr double kBaselineMargin = 3;
/// A flood has ended once it lacks this many firings.
constexpr double kMaxDeficitCount = 10;
/// Rejections commit while kept events wait for storage, so events that commit out of order are a
/// biased sample. Counts stay pending until such events are at most this share of them.
constexpr double kMaxOutOfOrderShare = 0.25;

/// Returns the number of committed events that follow an undecided one.
uint64_t count_out_of_order_events(const ClusterStatus& status) {
  return get_increase(get_increase(status.first_event, status.decided_below),
                      count_decided_events(status));
}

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
  if (std::exchange(run_, current.run) != current.run) {
    paths_.clear();
    pending_ = {};
  }
  // A new manager lists the paths only once it knows the menu.
  paths_.resize(std::max(paths_.size(), current.paths.size()));
  pending_.fired_counts.resize(paths_.size());
  pending_.selected_count +=
      static_cast<double>(get_increase(previous.selected_events, current.selected_events));
  pending_.interval_s += interval_s;
  const bool is_biased = static_cast<double>(count_out_of_order_events(current)) >
                         kMaxOutOfOrderShare * pending_.selected_count;
  std::vector<PathActivity> paths;
  for (size_t index = 0; index < current.paths.size(); ++index) {
    const PathReport& after = current.paths[index];
    const PathReport before = index < previous.paths.size() ? previous.paths[index] : PathReport{};
    const auto fired = static_cast<double>(get_increase(before.fired, after.fired));
    const auto kept = static_cast<double>(get_increase(before.kept, after.kept));
    pending_.fired_counts[index] += fired;
    const PathActivity::Anomaly anomaly =
        is_biased ? paths_[index].add_counts(0, 0, 0)
                  : paths_[index].add_counts(pending_.fired_counts[index], pending_.selected_count,
                                             pending_.interval_s);
    paths.push_back({after.name, fired / interval_s, kept / interval_s,
                     is_run_in_progress(current) ? anomaly : PathActivity::kNone});
  }
  if (!is_biased) pending_ = {};
  return paths;
}

bool PathHistory::Baseline::is_overdue() const {
  return fired_count >= kSignificantCount &&
         fired_count * selected_since_firing >= kSignificantCount * selected_count;
}

double PathHistory::Baseline::get_flood_share() const {
  return kFloodFactor * (fired_count + kBaselineMargin) /
         (selected_count + (fired_count >= kSignificantCount ? 0 : selected_since_firing));
}

void PathHistory::Baseline::add_counts(double fired, double selected, double interval_s) {
  if (fired == 0) {
    selected_since_firing += selected;
    return;
  }
  const double earlier_count = selected_count + (is_overdue() ? 0 : selected_since_firing);
  const double decay = std::exp(-interval_s / kBaselineTimeConstantSeconds);
  fired_count = fired_count * decay + fired;
  selected_count = earlier_count * decay + selected;
  selected_since_firing = 0;
}

void PathHistory::Path::update_flood(double fired, double selected) {
  if (excess_count == 0) *this = {baseline, baseline};
  if (reference.selected_count + reference.selected_since_firing <= selected && !is_flooding) {
    excess_count = 0;
    return;
  }
  flood_fired += fired;
  flood_selected += selected;
  if (!is_flooding) {
    excess_count = std::max(excess_count + fired - reference.get_flood_share() * selected, 0.0);
    is_flooding = excess_count > kSignificantCount;
    if (is_flooding) baseline = reference;
    return;
  }
  // The end of a strong flood shows sooner against its own share.
  const double share =
      std::max(reference.get_flood_share(), flood_fired / std::max(2 * flood_selected, 1.0));
  deficit_count = std::max(deficit_count + share * selected - fired, 0.0);
  if (deficit_count <= kMaxDeficitCount) return;
  // It may only have become weaker.
  *this = {baseline};
  update_flood(fired, selected);
}

PathActivity::Anomaly PathHistory::Path::add_counts(double fired, double selected,
                                                    double interval_s) {
  update_flood(fired, selected);
  if (is_flooding) return PathActivity::kFlooding;
  baseline.add_counts(fired, selected, interval_s);
  return baseline.is_overdue() ? PathActivity::kSilent : PathActivity::kNone;
}

}  // namespace talvik
