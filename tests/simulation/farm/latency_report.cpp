#include "simulation/farm/latency_report.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

namespace talvik::simulation {
namespace {

using nlohmann::ordered_json;
using Samples = std::vector<double>;  // Milliseconds.

constexpr std::array kStageNames{"assignment", "build", "slot_wait", "selection", "commit"};
/// No scheduler can decide an event with a longer selection in time. Among fewer accepted events
/// than kMinAcceptedCount, chance decides whether such events exceed 0.1%, so they are not counted.
constexpr Duration kMaxTimelySelection = 200ms;
constexpr size_t kMinAcceptedCount = 3000;
/// A backlog grows if the median latency rises by both this factor and this time during the run.
constexpr double kGrowthFactor = 1.25;
constexpr double kGrowthMs = 25;

double to_milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }

double get_quantile(Samples& samples, double fraction) {
  if (samples.empty()) return 0;
  const auto rank =
      static_cast<ptrdiff_t>(std::ceil(fraction * static_cast<double>(samples.size())));
  std::ranges::nth_element(samples, samples.begin() + rank - 1);
  return samples[rank - 1];
}

ordered_json summarize_samples(Samples& samples) {
  return {{"p50", get_quantile(samples, 0.5)},
          {"p99", get_quantile(samples, 0.99)},
          {"p999", get_quantile(samples, 1 - kMaxLateFraction)},
          {"max", get_quantile(samples, 1)}};
}

/// Finds the periods in which more than kMaxPeriodLateFraction of the triggered events were late.
class LatePeriodFinder {
 public:
  void add_event(Duration trigger_time, bool is_late) {
    Step& step = steps_[trigger_time / kStep];
    ++step.event_count;
    step.late_count += is_late ? 1 : 0;
  }

  /// Each period is its start and its end, in seconds.
  std::vector<std::array<double, 2>> list_periods() const {
    std::vector<std::array<double, 2>> periods;
    for (const auto& [index, step] : steps_) {
      if (step.late_count <= kMaxPeriodLateFraction * step.event_count) continue;
      const double start = to_seconds(index * kStep);
      if (periods.empty() || periods.back()[1] < start) periods.push_back({start, start});
      periods.back()[1] = to_seconds((index + 1) * kStep);
    }
    return periods;
  }

 private:
  static constexpr Duration kStep = 100ms;
  static constexpr double kMaxPeriodLateFraction = 0.01;
  struct Step {
    double event_count = 0;
    double late_count = 0;
  };

  std::map<int64_t, Step> steps_;
};

struct LatencySamples {
  LatePeriodFinder late_periods, late_accepted_periods;  // Without incomplete events.
  Samples all, accepted, timely_accepted, overhead, accepted_commit, first_third, last_third;
  std::array<Samples, kStageNames.size()> stages, late_stages;
  std::vector<uint64_t> late_counts;      // By second of the run.
  std::vector<uint64_t> commit_counts;    // Likewise.
  std::vector<uint64_t> accepted_counts;  // Likewise.
  ordered_json worst_event;               // With the highest latency beyond its selection.
  double worst_overhead = 0;
  uint64_t incomplete_count = 0;
  uint64_t reassigned_count = 0;
  uint64_t steady_commit_count = 0;  // In the last two thirds of the run.

  void add_event(const EventTimes& event, Duration origin, Duration duration) {
    const Duration latency = event.commit_time - origin - event.trigger_time;
    const Duration selection_time = event.selection_end_time - event.selection_start_time;
    all.push_back(to_milliseconds(latency));
    if (event.trigger_time < duration / 3) first_third.push_back(all.back());
    if (event.trigger_time > duration * 2 / 3) last_third.push_back(all.back());
    const Duration commit_time = event.commit_time - origin;
    steady_commit_count += commit_time > duration / 3 && commit_time <= duration ? 1 : 0;
    commit_counts.resize(std::max<size_t>(commit_counts.size(), commit_time / 1s + 1));
    ++commit_counts[commit_time / 1s];
    accepted_counts.resize(commit_counts.size());
    accepted_counts[commit_time / 1s] += event.is_accepted ? 1 : 0;
    reassigned_count += event.assignment_count > 1 ? 1 : 0;
    if (latency > kMaxLatency) {
      late_counts.resize(std::max<size_t>(late_counts.size(), event.trigger_time / 1s + 1));
      ++late_counts[event.trigger_time / 1s];
    }
    incomplete_count += event.is_incomplete ? 1 : 0;
    if (event.selection_end_time == 0ns) return;

    late_periods.add_event(event.trigger_time, latency > kMaxLatency);
    overhead.push_back(to_milliseconds(latency - selection_time));
    const std::array times{origin + event.trigger_time, event.assignment_time,
                           event.build_end_time,        event.selection_start_time,
                           event.selection_end_time,    event.commit_time};
    for (size_t stage = 0; stage < stages.size(); ++stage) {
      stages[stage].push_back(to_milliseconds(times[stage + 1] - times[stage]));
      if (latency > kMaxLatency && selection_time <= kMaxTimelySelection) {
        late_stages[stage].push_back(stages[stage].back());
      }
    }
    if (overhead.back() > worst_overhead) {
      worst_overhead = overhead.back();
      worst_event = {{"trigger_time_s", to_seconds(event.trigger_time)}, {"filter", event.filter}};
      for (size_t stage = 0; stage < stages.size(); ++stage) {
        worst_event[std::string(kStageNames[stage]) + "_ms"] = stages[stage].back();
      }
    }
    if (!event.is_accepted) return;
    late_accepted_periods.add_event(event.trigger_time, latency > kMaxLatency);
    accepted.push_back(all.back());
    accepted_commit.push_back(stages.back().back());
    if (selection_time <= kMaxTimelySelection) timely_accepted.push_back(all.back());
  }
};

/// Returns the highest number of events that had fired and had no outcome.
int64_t count_max_undecided(const EventTimeline& timeline) {
  std::vector<int64_t> changes;  // By millisecond of the run.
  for (const EventTimes& event : timeline.get_events()) {
    if (event.commit_time == 0ns) continue;
    const Duration commit_time =
        std::max(event.commit_time - timeline.run_origin, event.trigger_time);
    changes.resize(std::max<size_t>(changes.size(), commit_time / 1ms + 1));
    ++changes[event.trigger_time / 1ms];
    --changes[commit_time / 1ms];
  }
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  return changes.empty() ? 0 : std::ranges::max(changes);
}

}  // namespace

ordered_json summarize_latencies(const EventTimeline& timeline, Duration duration) {
  LatencySamples samples;
  for (const EventTimes& event : timeline.get_events()) {
    if (event.commit_time > 0ns) samples.add_event(event, timeline.run_origin, duration);
  }
  ordered_json report{
      {"decided", samples.all.size()},
      {"decided_hz",
       static_cast<double>(samples.steady_commit_count) / to_seconds(duration * 2 / 3)},
      {"decided_by_second", samples.commit_counts},
      {"max_undecided", count_max_undecided(timeline)},
      {"accepted", samples.accepted.size()},
      {"accepted_by_second", samples.accepted_counts},
      {"incomplete", samples.incomplete_count},
      {"reassigned", samples.reassigned_count},
      {"reassigned_fraction", static_cast<double>(samples.reassigned_count) /
                                  static_cast<double>(std::max<size_t>(samples.all.size(), 1))},
      {"late", std::reduce(samples.late_counts.begin(), samples.late_counts.end())},
      {"avoidably_late", samples.late_stages[0].size()},
      {"late_by_second", samples.late_counts},
      {"late_periods", samples.late_periods.list_periods()},
      {"late_accepted_periods", samples.late_accepted_periods.list_periods()},
      {"latency_ms", summarize_samples(samples.all)},
      {"accepted_latency_ms", summarize_samples(samples.accepted)},
      {"timely_accepted_latency_ms", summarize_samples(samples.timely_accepted)},
      {"beyond_selection_ms", summarize_samples(samples.overhead)},
      {"worst_event", samples.worst_event},
      {"median_latency_ms",
       {{"first_third", get_quantile(samples.first_third, 0.5)},
        {"last_third", get_quantile(samples.last_third, 0.5)}}}};
  for (size_t stage = 0; stage < kStageNames.size(); ++stage) {
    ordered_json summary = summarize_samples(samples.stages[stage]);
    summary["p50_of_avoidably_late"] = get_quantile(samples.late_stages[stage], 0.5);
    report[std::string("stage_") + kStageNames[stage] + "_ms"] = summary;
  }
  report["stage_commit_of_accepted_ms"] = summarize_samples(samples.accepted_commit);
  return report;
}

std::vector<std::string> find_missed_limits(const ordered_json& report) {
  std::vector<std::string> missed;
  const auto check_limit = [&](const std::string& pointer, double limit) {
    if (report.at(ordered_json::json_pointer("/" + pointer)) > limit) missed.push_back(pointer);
  };
  check_limit("dead_time_fraction", kMaxLateFraction);
  check_limit("incomplete", 0);
  check_limit("latency_ms/p999", to_milliseconds(kMaxLatency));
  check_limit(report.at("accepted") < kMinAcceptedCount ? "timely_accepted_latency_ms/p999"
                                                        : "accepted_latency_ms/p999",
              to_milliseconds(kMaxLatency));
  const double early_ms = report.at("median_latency_ms").at("first_third");
  check_limit("median_latency_ms/last_third",
              std::max(early_ms * kGrowthFactor, early_ms + kGrowthMs));
  if (missed.empty() && report.at("has_stopped") != true) missed.emplace_back("has_stopped");
  return missed;
}

}  // namespace talvik::simulation
