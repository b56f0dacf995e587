#pragma once

#include <array>
#include <vector>

#include "calorimeter.h"

namespace dijet {

/// "dijet": two central jets above the threshold. "single_jet": one above twice the threshold.
inline constexpr std::array<const char*, 2> kPathNames{"dijet", "single_jet"};

class DijetTrigger {
 public:
  explicit DijetTrigger(double min_jet_pt_gev);

  /// Clusters `hits`, in any order, into anti-kt jets. Sets bit i for each passed kPathNames[i].
  uint64_t find_paths(std::vector<Hit> hits) const;

 private:
  double min_jet_pt_gev_;
};

}  // namespace dijet
