// The rated rate: its criteria, and the order of the probes that search for it.
#pragma once

#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace talvik {

/// The consecutive runs that confirm a rate, and how many of them must pass.
inline constexpr size_t kConfirmationRunCount = 3;
inline constexpr size_t kRequiredPassCount = 2;

/// Returns the criteria of the rated rate that the run of `report` misses, with their values. If it
/// accepted under 3,000 events, the latency of accepted events is judged on all of `pool`, the
/// reports of the consecutive runs to which it belongs. With an empty `pool` it is then not judged.
std::vector<std::string> find_missed_criteria(const nlohmann::json& report,
                                              const std::vector<nlohmann::json>& pool);

/// Returns the events decided per second in the last two thirds of the run of `report`. Unlike the
/// trigger count, it excludes the events that only fill the readout buffers.
double measure_throughput(const nlohmann::json& report);

/// Raises the rate until a probe fails. The throughput of an overloaded probe is the first guess;
/// from there the steps double until the limit is bracketed, and then bisect it.
class RateSearch {
 public:
  RateSearch(double start_rate, double precision) : next_rate_(start_rate), precision_(precision) {}

  /// Returns `std::nullopt` once the search has ended.
  std::optional<double> get_next_rate() const;
  /// Records the probe at `get_next_rate()`.
  void record_probe(bool passed, double throughput);
  /// The highest rate that passed, or 0.
  double get_passed_rate() const { return passed_rate_; }

 private:
  double next_rate_;
  double precision_;
  double passed_rate_ = 0;
  double failed_rate_ = std::numeric_limits<double>::infinity();
  double step_ = 0;
};

}  // namespace talvik
