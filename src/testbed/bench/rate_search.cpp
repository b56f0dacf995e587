#include "testbed/bench/rate_search.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>

namespace talvik {
namespace {

using nlohmann::json;

constexpr double kMaxDeadTimeFraction = 0.001;
/// At most one in this many events may be late.
constexpr uint64_t kEventsPerLateEvent = 1000;
/// Below this count, a few late events would decide the rule on accepted events.
constexpr uint64_t kMinAcceptedCount = 3000;
/// Occupancy grows if it rises by both this factor and this much trigger time during a run.
constexpr double kGrowthFactor = 1.25;
constexpr double kGrowthSeconds = 0.025;

constexpr double kMinRate = 1;
constexpr double kMaxRate = 1e7;
constexpr double kRaiseFactor = 4;
constexpr double kOverloadShare = 0.9;  // Of the offered rate, decided by an overloaded probe.
constexpr double kEstimateShare = 0.9;  // Of the overload throughput.
constexpr double kFirstStep = 0.1;

/// Returns the samples between two fractions of the time in which the trigger ran.
std::vector<json> select_samples(const json& report, double from_fraction, double to_fraction) {
  const double duration = report.at("duration_s");
  std::vector<json> samples;
  std::ranges::copy_if(report.at("samples"), std::back_inserter(samples), [&](const json& sample) {
    const double time = sample.at("time_s");
    return sample.at("state") == "running" && time >= from_fraction * duration &&
           time < to_fraction * duration;
  });
  return samples;
}

double get_median_readout_bytes(std::vector<json> samples) {
  if (samples.empty()) return 0;
  const auto get_bytes = [](const json& sample) {
    return sample.at("readout_bytes").get<double>();
  };
  std::ranges::sort(samples, {}, get_bytes);
  return get_bytes(samples[samples.size() / 2]);
}

/// Appends to `missed` if too many of the events of all `reports` together are late. The reports
/// count an event of unknown latency as late.
void check_late_share(std::span<const json> reports, const char* late_key, const char* total_key,
                      std::vector<std::string>& missed) {
  uint64_t late_count = 0;
  uint64_t total_count = 0;
  for (const json& report : reports) {
    late_count += report.at(late_key).get<uint64_t>();
    total_count += report.at(total_key).get<uint64_t>();
  }
  if (late_count * kEventsPerLateEvent <= total_count) return;
  missed.push_back(fmt::format("{}={} of {} {}{}", late_key, late_count, total_count, total_key,
                               reports.size() > 1 ? " (pooled)" : ""));
}

}  // namespace

std::vector<std::string> find_missed_criteria(const json& report, const std::vector<json>& pool) {
  std::vector<std::string> missed;
  const auto check_limit = [&](const std::string& pointer, double limit) {
    const json& value = report.at(json::json_pointer(pointer));
    if (value.is_number() && value.get<double>() > limit) {
      missed.push_back(fmt::format("{}={:.4g}", pointer.substr(1), value.get<double>()));
    }
  };
  check_limit("/dead_time_fraction", kMaxDeadTimeFraction);
  check_limit("/incomplete", 0);
  check_late_share({&report, 1}, "late", "triggered", missed);
  const bool is_pooled = report.at("accepted") < kMinAcceptedCount;
  check_late_share(is_pooled ? std::span(pool) : std::span(&report, 1), "accepted_late", "accepted",
                   missed);
  if (report.at("triggered") == 0) missed.emplace_back("no event was triggered");
  if (report.at("audit").at("ok") != true) missed.emplace_back("the audit failed");

  const double early_bytes = get_median_readout_bytes(select_samples(report, 0.1, 0.4));
  const double late_bytes = get_median_readout_bytes(select_samples(report, 0.7, 1));
  const double slack_bytes = report.at("built_gb_per_s").get<double>() * 1e9 * kGrowthSeconds;
  if (late_bytes > std::max(early_bytes * kGrowthFactor, early_bytes + slack_bytes)) {
    missed.push_back(fmt::format("readout occupancy grew from {:.0f} to {:.0f} MB",
                                 early_bytes / 1e6, late_bytes / 1e6));
  }
  return missed;
}

double measure_throughput(const json& report) {
  const std::vector<json> samples = select_samples(report, 1.0 / 3, 1);
  const auto get_change = [&](const char* key) {
    return samples.back().at(key).get<double>() - samples.front().at(key).get<double>();
  };
  if (samples.empty() || get_change("time_s") <= 0) return 0;
  return get_change("decided") / get_change("time_s");
}

std::optional<double> RateSearch::get_next_rate() const {
  if (failed_rate_ <= passed_rate_ * (1 + precision_)) return std::nullopt;
  if (next_rate_ < kMinRate || next_rate_ > kMaxRate) return std::nullopt;
  return next_rate_;
}

void RateSearch::record_probe(bool passed, double throughput) {
  const double rate = next_rate_;
  (passed ? passed_rate_ : failed_rate_) = rate;
  if (std::isinf(failed_rate_)) {
    next_rate_ = rate * kRaiseFactor;
    return;
  }
  const bool is_first_failure = step_ == 0;
  if (is_first_failure && throughput > 0 && throughput < kOverloadShare * rate) {
    step_ = kFirstStep;
    next_rate_ = std::max(kEstimateShare * throughput, passed_rate_ * (1 + precision_));
    return;
  }
  const double factor = 1 + std::max(step_, kFirstStep);
  step_ = 2 * (factor - 1);
  const double middle = std::sqrt(passed_rate_ * failed_rate_);
  next_rate_ = passed ? std::min(middle, rate * factor) : std::max(middle, rate / factor);
}

}  // namespace talvik
